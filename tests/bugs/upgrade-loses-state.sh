#!/bin/bash
# Expected to fail: journal/bugs/upgrade-loses-state.md
# CHANGELOG.md: the upgrade moves 0.2's published state to disk. Here a 0.2 fleet ($OLD_PREFIX) runs under `hearsay up`, a worker publishes, and the copies are
# confirmed. The fleet is stopped for the upgrade (HOW=up), or its agents are stopped and its machines reboot (HOW=reboot).
# Expected: the new version fetches that state, or says that it may be out of reach. It must not say that there is none.
# CONTROL=1: the agents are stopped singly, and steps 5 and 6 are followed.
. "$(dirname "$0")/common.sh"; NEW=$H; H=${OLD_PREFIX:?}/bin/hearsay
init --machines 3 --workers 3; HOW=${HOW:-up}; [ -z "$CONTROL" ] || HOW=steps
if [ $HOW = up ]; then "$H" up >up.log 2>&1 & stop=$!; PIDS+=($stop); else agents 3; stop=${AGENT[@]}; fi
sleep 1.5; "$H" publish --as w0 precious >/dev/null && [ "$("$H" fetch w0 -m m1 2>/dev/null)" = precious ] || exit 99
kill $stop; for i in {1..100}; do kill -0 $stop 2>/dev/null && sleep 0.05; done; sleep 0.5; [ $HOW != reboot ] || rm -rf "${R:?}"/*
H=$NEW; for m in m0 m1 m2; do timeout 2 "$H" agent -m $m >>first.log 2>&1 & first+=" $!"; done; wait $first; rm -rf "${R:?}"/*; agents 3; sleep 4
got=$("$H" fetch w0 2>&1); rc=$?; echo "after the upgrade ($HOW), fetch exits with $rc: $got"; [ $rc = 4 ] || [[ $got = *precious* ]]
