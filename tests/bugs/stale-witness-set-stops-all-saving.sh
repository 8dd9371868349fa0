#!/bin/bash
# Expected to fail: journal/bugs/stale-witness-set-stops-all-saving.md
# operations.md: "After several changes, agents are not sure until most of the earlier witnesses have the file"; "After a boot".
# Nine machines. While m8, which is no witness, is down, m5 is made a witness: one change, which all the running machines have for 12 s.
# Later the witness m4 dies. Then all lose power, and all but m4 boot, with the same, newest file.
# Expected: with 8 of 9 machines and 5 of 6 witnesses up, workers save. CONTROL=1: m8 runs during the change.
# MODE=running: no power loss. Three machines grow to nine, and get two more witnesses as `fleet add machine` advises, while m8 is down. Later m0 and m1 die,
# m8 returns, and m2 reboots. Expected: with 7 of 9 machines and 3 of 5 witnesses up, m2 saves.
. "$(dirname "$0")/common.sh"
off() { for m; do kill -9 ${AGENT[$m]}; done; for m; do while kill -0 ${AGENT[$m]} 2>/dev/null; do sleep .05; done; rm -rf "${R:?}/$m"; done; }
on() { for m; do agent $m; done; }
edit() { cp fleet.toml old.toml; "$H" fleet "$@" >/dev/null 2>&1 && "$H" fleet check --after old.toml >/dev/null 2>&1 || exit 99; }
save() { "$H" publish --as $1 $2 --timeout ${3:-20s} >/dev/null 2>>publish.log; }
if [ "$MODE" = running ]; then
  init --machines 3 --workers 3; agents 3; sleep 2
  for i in 3 4 5 6 7 8; do edit add machine m$i 127.0.0.1:799$i; on m$i; done; sleep 8
else init --machines 9 --workers 3; agents 9; sleep 2; fi
for w in w0 w1 w2; do save $w v1 || exit 99; done; sleep 3
[ -n "$CONTROL" ] || off m8; sleep 2
if [ "$MODE" = running ]; then
  edit add witness m3; sleep 12; edit add witness m4; sleep 12; [ -z "$CONTROL" ] || off m8
  sleep 3; off m0; sleep 4; off m1; sleep 4; on m8; sleep 10; off m2; on m2; workers="w2 w2"
else
  edit add witness m5; sleep 12; off m4; sleep 2; save w0 v2 || exit 99
  off m0 m1 m2 m3 m5 m6 m7; [ -z "$CONTROL" ] || off m8
  on m8 m0 m1 m2 m3 m5 m6 m7; workers="w0 w1 w2"
fi
sleep 10; bad=
for w in $workers; do save $w v3 10s || bad+=" $w"; done
[ -z "$bad" ] && { echo "the fleet saves"; exit 0; }
tail -n 1 m2.log; "$H" fetch w2 -m m5 >/dev/null; echo "fetch exits with $?"
off m8; off m2; on m2; save w2 v4 && echo "with m8 switched off, and another reboot of m2, it saves"
echo "m8 missed a change of witnesses, and these cannot save:$bad"; exit 1
