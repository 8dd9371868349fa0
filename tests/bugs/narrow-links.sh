#!/bin/bash
# Expected: with too little network every sender gets a share, and no message to a running receiver fails. Eight workers stream 4 KB messages to
# another machine for 30 s, over a link of 50 kbit/s, or of KBIT. An even share is then five messages, and each must get two. CONTROL=1 has 10 Mbit/s.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from logs_kit import *
ms = found(3); reader = ms[1].worker("reader"); senders = [ms[0].worker(f"s{i}") for i in range(8)]; until(lambda: senders[0].find("reader"))
for where, device in ("", "v0"), (ms[0].inside, "e"):
    sh(f"{where} tc qdisc replace dev {device} root tbf rate {10000 if CONTROL else os.environ.get('KBIT', 50)}kbit burst 4k latency 400ms")
got, failed, stop = {one.id: 0 for one in senders}, 0, time.time() + 30
while time.time() < stop:
    for one in senders:
        try: one.try_send(reader.id, bytes(4000))
        except hearsay.NoRoom: pass
        failed += sum(o.last.number - o.first.number + 1 for o in one.outcomes() if o.fate != hearsay.Fate.DELIVERED)
    while message := reader.try_receive(): got[message.id.sender] += 1; reader.confirm(message)
    time.sleep(0.05)
end(int(failed > 0 or min(got.values()) < 2), f"in 30 s, {failed} messages failed, and each sender got through {list(got.values())}")
EOF
