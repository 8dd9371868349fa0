#!/bin/bash
# Expected to fail: journal/bugs/safe-to-stop-counts-failed-disk.md
# Expected: a reboot on a yes from `--safe-to-stop` does not end saving (S27, U5). Of five machines, m4 is away and m3's disk fails every write, which
# operations.md says "is passed over". Saves work. If m0 says yes and is rebooted, they must work again.      CONTROL=1: m3's disk is sound.
. "$(dirname "$0")/common.sh"
trap '' XFSZ; init --machines 5 --workers 5; agents 5; sleep 3; "$H" publish --as w0 a >/dev/null || exit 99
halt() { kill ${AGENT[$1]}; while kill -0 ${AGENT[$1]} 2>/dev/null; do sleep .05; done; rm -rf "${R:?}/$1"; }
halt m4; [ -n "$CONTROL" ] || prlimit --pid ${AGENT[m3]} --fsize=0: || exit 99      # Every write to a file fails.
sleep 3; for w in w0 w1 w2; do "$H" publish --as $w b >/dev/null || exit 99; done; sleep 3
"$H" status -m m0 --safe-to-stop || { echo "it says no"; exit 0; }
halt m0; sleep 2; agent m0; sleep 8; seen=
for w in w0 w1 w2; do "$H" publish --as $w c --timeout 6s >/dev/null 2>&1 || seen+=" $w"; done
"$H" status -m m0 --safe-to-stop; echo "m0 said yes and was rebooted; then it exits with $?, and these cannot save:${seen:- none}"; [ -z "$seen" ] || exit 1
