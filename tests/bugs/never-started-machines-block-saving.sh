#!/bin/bash
# Expected to fail: journal/bugs/never-started-machines-block-saving.md
# No faults, default settings. A new fleet of five, of which three machines have been started. After a boot, a machine saves once "more than half of the
# other machines have that boot on their disks ... Machines that have never started are left out." Both other machines that count have it, and three disks
# are there, so a publish must be saved. CONTROL=1 starts a fourth machine.
. "$(dirname "$0")/common.sh"
init --machines 5 --workers 5; agents $([ -n "$CONTROL" ] && echo 4 || echo 3); sleep 2
"$H" publish --as w0 --timeout 20s state >published 2>&1 && { echo "it was saved"; exit 0; }
grep -q '^Published' published || exit 99; echo "not saved after 20 s: $(tail -n 1 published)"; exit 1
