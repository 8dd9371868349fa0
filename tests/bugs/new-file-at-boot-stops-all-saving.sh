#!/bin/bash
# Expected to fail: journal/bugs/new-file-at-boot-stops-all-saving.md
# operations.md, "After a boot": machines that boot together each need "one more" than half of the others, and while a file that changes the machines is going out,
# a witness "needs three of the other four". Nine machines are all off. One machine is added to the file, and all start with that file, except the witness m4.
# Expected: with 9 of 10 machines and 4 of 5 witnesses up, workers save. CONTROL=1: the file is not changed.   N=20: a larger fleet.
# MODE=retire: instead of adding one, the last machine is dead too, and is retired and written off.
. "$(dirname "$0")/common.sh"
off() { for m; do kill -9 ${AGENT[$m]}; done; for m; do while kill -0 ${AGENT[$m]} 2>/dev/null; do sleep .05; done; rm -rf "${R:?}/$m"; done; }
on() { for m; do agent $m; done; }
edit() { cp fleet.toml old.toml; "$H" fleet "$@" >/dev/null 2>&1 && "$H" fleet check --after old.toml >/dev/null 2>&1 || exit 99; }
save() { "$H" publish --as $1 $2 --timeout ${3:-20s} >/dev/null 2>>publish.log; }
N=${N:-9}; init --machines $N --workers 3; agents $N; sleep 2
for w in w0 w1 w2; do save $w v1 || exit 99; done; sleep 3
off "${!AGENT[@]}"
if [ -n "$CONTROL" ]; then :
elif [ "$MODE" = retire ]; then ((N--)); edit retire machine m$N; edit write-off m$N
else edit add machine m$N 127.0.0.1:7999; ((N++)); fi
for ((i = 0; i < N; i++)); do ((i == 4)) || on m$i; done
sleep 10; bad=
for w in w0 w1 w2; do save $w v2 10s || bad+=" $w"; done
[ -z "$bad" ] && { echo "the fleet saves without m4"; exit 0; }
tail -n 1 m0.log; "$H" fetch w0 -m m1 >/dev/null; echo "fetch exits with $?"
on m4; save w0 v3 && echo "it saves once m4 is back"
echo "of $N machines only m4 is down, and 40 s after the boot these cannot save:$bad"; exit 1
