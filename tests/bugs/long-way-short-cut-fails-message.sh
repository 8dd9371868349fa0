#!/bin/bash
# Expected: a partition that ends within `delivery_timeout`, which is 5 s, fails no message. Two machines have a round trip of 1.4 s. Three
# times, the wire is cut for about 4.8 s, and a message is sent as that begins. CONTROL=1 has a round trip of 20 ms.
# Not in CI: it takes a minute or more.
. "$(dirname "$(realpath "$0")")/common.sh"
halves 2 "$([ -n "$CONTROL" ] && echo 10 || echo 700)" 0 --workers 2
"$H" receive --as w1 >/dev/null 2>&1 & PIDS+=($!); disown
settle() { for _ in {1..6}; do "$H" send --from w0 --to w1 text >/dev/null 2>&1 && { sleep 5; return; }; done; exit 99; }
failed=0
for _ in 1 2 3; do
  settle
  nft 'add table ip cut; add chain ip cut i { type filter hook input priority 0; }; add rule ip cut i iif ta drop' || exit 99
  $FAR nft 'add table ip cut; add chain ip cut i { type filter hook input priority 0; }; add rule ip cut i iif tb drop' || exit 99
  "$H" send --from w0 --to w1 text & sender=$!
  sleep 4.7; nft delete table ip cut; $FAR nft delete table ip cut
  wait $sender || ((++failed))
done
echo "$failed of 3 messages failed"
((failed == 0))
