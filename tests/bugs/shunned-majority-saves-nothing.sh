#!/bin/bash
# Expected to fail: journal/bugs/shunned-majority-saves-nothing.md
# Five machines. m3 and m4 are paused for a while. m1 and m2 crash, and then m3 and m4 wake. Nothing has rebooted, and no disk is lost.
# Expected: three machines with good disks, a majority, can save.   CONTROL=1: m3 and m4 wake before m1 and m2 crash.
source "$(dirname "$0")/common.sh"
init --machines 5 --workers 5 --state-dir "$T/state"
safe() { for _ in $(seq 60); do "$H" status -m $1 --safe-to-stop >/dev/null 2>&1 && return; sleep 0.3; done; exit 99; }
agents 5; for i in 0 1 2 3 4; do safe m$i; done
"$H" publish --as w0 v1 || exit 99
kill -STOP ${AGENT[m3]} ${AGENT[m4]}; sleep 4
[ -z "$CONTROL" ] || { kill -CONT ${AGENT[m3]} ${AGENT[m4]}; sleep 3; }
kill -9 ${AGENT[m1]} ${AGENT[m2]}; sleep 2; kill -CONT ${AGENT[m3]} ${AGENT[m4]}; sleep 3
"$H" status -m m0 | head -1
"$H" publish --as w3 v2 --timeout 15s; a=$?; "$H" publish --as w0 v2 --timeout 15s; b=$?
tail -n 3 m0.log
[[ $a = 0 && $b = 0 ]] && { echo "held: both saved"; exit 0; }
echo "BUG: three of five machines are up with good disks, and nothing is saved (publish exits with $a and $b)"; exit 1
