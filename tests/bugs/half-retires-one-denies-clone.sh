#!/bin/bash
# Expected to fail: journal/bugs/half-retires-one-denies-clone.md
# shellcheck disable=SC2016,SC2103,SC2164
# Promise 8: a fetch returns the saved version, or says that it may be out of reach. Only one machine has a clone, and nothing is written off.
# Four machines are cut in half. The far half starts a replacement for m0, and w0 saves v2 there. The near half retires one far machine, m3.
# MODE=swap: seven machines, cut 3 | 4. The near side retires three far machines, adds two new ones, and makes one of those a witness.
# Expected: no near machine gives v1 as sure. CONTROL=1: the near side changes nothing.
. "$(dirname "$0")/common.sh"
if [ "$MODE" = swap ]; then N=7 NEAR=3; else N=4 NEAR=2; fi
unshare -n sleep 1d & PIDS+=($!); disown; FAR="nsenter -n -t $!"; sleep .3
ip link add va type veth peer name vb netns $!; ip link set va up; $FAR ip link set vb up; $FAR ip link set lo up
for ((i = 0; i < N; i++)); do if ((i < NEAR)); then ip addr add 10.7.0.$((i + 1))/24 dev va; else $FAR ip addr add 10.7.0.$((i + 1))/24 dev vb; fi; echo 10.7.0.$((i + 1)); done > hosts
"$H" init --run-dir run --state-dir state --hosts hosts --workers ${WORKERS:-2} >/dev/null || exit 99
mkdir far; cp -p fleet.toml fleet.key far; mkdir -m 700 $R/a $R/b run far/run; mount --bind $R/a run; mount --bind $R/b far/run; AT_EXIT='umount -l $T/run $T/far/run'
far() { cd far; WRAP=$FAR agent $1; cd ..; }
edit() { cp fleet.toml old.toml; "$H" fleet "$@" >edit.log 2>&1 && "$H" fleet check --after old.toml >edit.log 2>&1 || { cat edit.log; exit 99; }; }
for ((i = 0; i < N; i++)); do if ((i < NEAR)); then agent m$i; else far m$i; fi; done; sleep 2
"$H" publish --as w0 v1 --timeout 20s >/dev/null || exit 99; sleep 3
tc qdisc add dev va root pfifo limit 0 && $FAR tc qdisc add dev vb root pfifo limit 0 || exit 99; sleep 2
$FAR ip addr add 10.7.0.1/24 dev vb; far m0; sleep 2
"$H" publish -f far/fleet.toml --as w0 v2 --timeout 30s >/dev/null || exit 99
if [ -n "$CONTROL" ]; then :
elif [ "$MODE" = swap ]; then
  edit retire witness m3; edit retire machine m3; edit retire machine m5; edit retire machine m6; sleep 8
  for i in 7 8; do ip addr add 10.7.0.$((i + 1))/24 dev va; edit add machine m$i 10.7.0.$((i + 1)); agent m$i; sleep 7; done; edit add witness m7
else edit retire witness m3; edit retire machine m3; fi
for ((k = 0; k < 20; k++)); do sleep 1; for m in m0 m1; do
  got=$("$H" fetch w0 -m $m 2>/dev/null) && [ "$got" != v2 ] && { "$H" fetch w0 -m $m --json; echo "v2 is saved on the far side, and $m gives '$got' as sure, with exit 0"; exit 1; }
done; done
"$H" fetch w0 -m m1 --json; echo "no near machine gives v1 as sure"
