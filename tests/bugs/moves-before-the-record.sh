#!/bin/bash
# Expected to fail: journal/bugs/moves-before-the-record.md
# One witness has never started, so the fleet has no record. w5 is open on m5, whose agent is paused. It is moved, without --force, to m6, which
# then boots. It must not open there. CONTROL=1 starts the last witness too.
. "$(dirname "$0")/common.sh"
init --machines 7 --workers 6; agents 4; agent m5; [ -z "$CONTROL" ] || agent m4; sleep 3
"$H" receive --as w5 >/dev/null 2>&1 & old=$!; PIDS+=("$old"); sleep 2
kill -STOP "${AGENT[m5]}"
"$H" fleet move worker w5 --to m6 >/dev/null || exit 99; agent m6; sleep 5
"$H" publish -f "$R/m6" --as w5 --timeout 5s state >published 2>&1
kill -0 $old || exit 99
grep -q '^Published' published || { echo "w5 waits for its old machine"; exit 0; }
echo "w5 published on m6 while it was open on m5"; exit 1
