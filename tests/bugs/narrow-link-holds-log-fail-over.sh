#!/bin/bash
# F4, F5, state.md: `fleet move worker --force` "moves the worker at once, heard or not. `resume` then takes most of the witnesses and one member of the replica
# set, and the next save three machines". logs.md: promise 9 covers a log's commits.
#
# Five machines. w0 on m0 commits about 2 MB a second. m0's link falls to 1 Mbit/s, so its saves fall behind. After 15 s the operator moves w0 to m1 with --force.
# The successor calls again after `timed_out`, and is started again after any other error.
# Expected: it saves within 60 s, since two sound machines have every saved commit. Seen: it waits while all that was never saved crawls over the bad link,
# which by the rates takes about 16 s for each second of the fault. CONTROL=1: m0's agent is killed at the move, so that the fleet has strictly less to go by.
#
# Cause (read): as in frozen-disk-blocks-log-fail-over.sh. `Lookups::advance` takes the newest head that any member has, and `SetChanges::on_read` makes it a goal,
# though the other members' answers show that it was never saved. `SetChanges::last_progress` then counts each page as progress.
# Not in CI: it takes a minute or more.
. "$(dirname "$0")/common.sh"
build logger "$HERE/history_kit.hpp"
unshare -n sleep 1d & PIDS+=($!); disown; FAR="nsenter -n -t $!"; sleep 0.3; ip link add near type veth peer name far netns $! || exit 99
for a in 1 2 3 4; do ip addr add 10.8.0.$a/16 dev near; done; ip link set near up; $FAR ip addr add 10.8.1.1/16 dev far; $FAR ip link set far up; $FAR ip link set lo up
init --host 10.8.1.1,10.8.0.1,10.8.0.2,10.8.0.3,10.8.0.4 --workers 1 --state-dir "$T/state"; WRAP=$FAR agent m0; for m in m1 m2 m3 m4; do agent $m; done; sleep 2
ROW=10000 ./logger w0 busy "$R/m0" >old.log 2>&1 & PIDS+=($!); disown
for i in {1..100}; do grep -qs saved old.log && break; sleep 0.2; done; grep -q saved old.log || { cat old.log; exit 99; }; sleep 1
$FAR tc qdisc add dev far root tbf rate 1mbit burst 16k latency 50ms || exit 99; sleep 15
[ -z "$CONTROL" ] || kill -9 ${AGENT[m0]}; "$H" fleet move worker w0 --to m1 --force >/dev/null || exit 99; touch new.log; SECONDS=0
(until ./logger w0 patient "$R/m1" >>new.log; do sleep 0.5; done) & PIDS+=($!); disown
until grep -q saved$ new.log || ((SECONDS > 60)); do sleep 0.5; done
echo "the successor, after $SECONDS s: $(tail -1 new.log)"; grep -q saved$ new.log
