#!/bin/bash
# Expected to fail: journal/bugs/recovery-gives-an-id-away.md
# Three witnesses of seven machines add a worker while the rest are off, and then lose power. The rest boot, recover the record, and add another
# worker, which gets the same id. The three must follow the recovery when they return. CONTROL=1 adds no second worker.
. "$(dirname "$0")/common.sh"
init --machines 7 --workers 7; cp fleet.toml first.toml; agents 7; sleep 3
power_off() { for m in "$@"; do kill -9 "${AGENT[$m]}"; done; sleep 0.5; for m in "$@"; do rm -rf "${R:?}/$m"; done; }
power_off m3 m4 m5 m6
"$H" fleet add worker missed --on m1 | grep -q 'has taken it up' || exit 99
sleep 1; power_off m0 m1 m2; cp first.toml fleet.toml
for m in m3 m4 m5 m6; do agent $m; done; sleep 2
"$H" fleet recover -m m3 >/dev/null || exit 99; sleep 5
[ -n "$CONTROL" ] || "$H" fleet add worker later --on m3 | grep -q 'has taken it up' || exit 99
cp first.toml fleet.toml; agents 3; sleep 10
old=$(metric m0 record_entry); new=$(metric m3 record_entry)
echo "m0 has $old, and m3 has $new"; ((${old#*=} > 10 ** 12))
