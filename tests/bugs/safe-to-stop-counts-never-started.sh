#!/bin/bash
# Expected to fail: journal/bugs/safe-to-stop-counts-never-started.md
# Expected: `--safe-to-stop` says no only for the reasons in operations.md, and after a boot "machines that have never started are left out".
# Five healthy machines; four more are listed but not yet started. m0 must be safe to stop.      CONTROL=1: three more.
. "$(dirname "$0")/common.sh"
init --machines 5 --workers 5; agents 5; sleep 3; "$H" publish --as w0 a >/dev/null || exit 99
last=8; [ -z "$CONTROL" ] || last=7
for ((i = 5; i <= last; i++)); do "$H" fleet add machine m$i 127.0.0.1:$((31000 + i)) >/dev/null || exit 99; done; sleep 12
"$H" status -m m0 --safe-to-stop; code=$?
kill ${AGENT[m0]}; sleep 2; rm -rf "${R:?}/m0"; agent m0; sleep 3; "$H" publish --as w0 b >/dev/null || exit 99
echo "--safe-to-stop exits with $code, and m0 saves at once after a reboot"; [ $code = 0 ] || exit 1
