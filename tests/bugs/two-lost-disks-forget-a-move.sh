#!/bin/bash
# Expected to fail: journal/bugs/two-lost-disks-forget-a-move.md
# A file of three grows to six. Two of the three boot with empty disks, and hear only each other.
# Their `silent` must not be reliable. CONTROL=1 keeps their disks.
. "$(dirname "$0")/common.sh"
init --machines 3 --workers 2; agents 3
JOINERS=()
for m in a b c; do
  "$H" agent --join "$(grep -om1 '127[0-9.:]*' fleet.toml)" -m $m --run-dir "$R" 2>$m.log & PIDS+=($!); JOINERS+=($!); disown
done
until "$H" status -m m0 2>&1 | grep -q 'hears 6 of 6'; do sleep 0.2; ((SECONDS < 60)) || exit 99; done
sleep 3; kill -STOP "${JOINERS[@]}" "${AGENT[m2]}"; kill -9 "${AGENT[m0]}" "${AGENT[m1]}"; sleep 1
rm -r "${R:?}"/m[01]; [ -n "$CONTROL" ] || rm -r fleet.state/m[01]
agent m0; agent m1; sleep 8; "$H" silent -m m0 --json | tee answer
! grep -q '"reliable":true' answer
