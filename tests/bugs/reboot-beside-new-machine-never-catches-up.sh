#!/bin/bash
# Expected to fail: journal/bugs/reboot-beside-new-machine-never-catches-up.md
# Seven machines, m3 is down. m7 is added. m1 says yes to --safe-to-stop, and is rebooted just as m7 starts for the first time.
# operations.md: "A machine that starts gets back what its disk may have lost, however many others stay away, if you stop one at a time when --safe-to-stop says yes."
# Expected: m1 catches up, and gives w1's version as sure.   CONTROL=1: m7 has run for 5 s before that.
source "$(dirname "$0")/common.sh"
safe() { for _ in $(seq $2); do "$H" status -m $1 --safe-to-stop >safe.log 2>&1 && return; sleep .4; done; false; }
stop() { safe $1 40 || exit 99; kill ${AGENT[$1]}; while kill -0 ${AGENT[$1]} 2>/dev/null; do sleep .02; done; rm -rf "${R:?}/$1"; }
init --machines 7 --workers 3 --state-dir "$T/state"; agents 7; sleep 2
"$H" publish --as w1 v1 --timeout 20s >/dev/null || exit 99
stop m3; sleep 3; "$H" fleet add machine m7 127.0.0.1:7907 >/dev/null || exit 99; sleep 2
[ -z "$CONTROL" ] || { agent m7; sleep 5; }
safe m1 40 || exit 99
[ -n "$CONTROL" ] || { agent m7; until grep -qs 'recorded this start' m7.log; do sleep .01; done; }
kill ${AGENT[m1]}; while kill -0 ${AGENT[m1]} 2>/dev/null; do sleep .02; done; rm -rf "${R:?}/m1"; agent m1; sleep 3
for _ in $(seq 20); do "$H" fetch w1 -m m0 >/dev/null 2>&1 && safe m1 1 && { echo "m1 has caught up"; exit 0; }; sleep 1; done
for m in m1 m7 m0; do "$H" status -m $m --safe-to-stop | head -n 2; done; "$H" fetch w1 -m m0 >/dev/null; echo "BUG: 7 of 8 run, m1 has not caught up, and a fetch exits with $?"; exit 1
