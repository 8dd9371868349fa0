#!/bin/bash
# F5, state.md: after `fleet move worker --force`, `resume` "takes most of the witnesses and one member of the replica set, and the next save three
# machines". logs.md: promises 8 and 9 cover a log's commits. J4: `read_log` waits only "until no saved commit can be later".
# operations.md: a machine with "a full or failing disk" is replaced in its sets, with no operator.
#
# Five machines. w0 on m0 commits to its log 200 times a second. m0's disk stops taking writes, as under fsfreeze or a stalled volume, and its agent runs on.
# After 8 s an observer on m1 reads the log. Then the operator moves w0 to m1 with --force, and a supervisor starts it again whenever a call fails or takes 5 s.
# Expected: the read ends, and the successor saves, within 30 s each. Four machines are sound, and two of them have every saved commit.
# Seen: neither, for as long as the disk is frozen: "the machines that keep the log's pages are out of reach, or have lost them".
# CONTROL=1: m0's agent is killed as well, so that the fleet has strictly less to go by. PLAIN=1 moves without --force: m0 then never releases w0.
# Needs libfuse3-dev. The freeze must fall into a sync of the log, which it mostly does; the script tries up to five times.
#
# Cause (read; `hearsay why` shows the version on m0 alone): m0 has synced a commit whose pages no other member has pulled yet, so it was never saved.
# `Store::is_available` (src/protocol/state/store.hpp) is true for its cached head, though `LogStore::is_hung` lets no page be read. So `StateAnswers::read`
# gives that head to every reader, and `SetChanges::on_read` and `on_copied` make it a goal of each change of set, which then always fails.
# `failing_disks` leaves out a hung log store (`StateService::tick`), so m0 is also chosen for each new set.
# Not in CI: it takes a minute or more.
[ -n "$IN_MOUNTS" ] || IN_MOUNTS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/common.sh"
build logger "$HERE/history_kit.hpp"; g++ -std=c++20 -w -DDISK -x c++ "$HERE/history_kit.hpp" -o disk $(pkg-config --cflags --libs fuse3) || exit 99
mkdir -p back state/m0; chmod 700 back state state/m0; ./disk "$T/back" state/m0 20 2>/dev/null & PIDS+=($!); disown; AT_EXIT='umount -l "$T/state/m0"'
for i in {1..50}; do mountpoint -q state/m0 && break; sleep 0.1; done; mountpoint -q state/m0 || exit 99
init --machines 5 --workers 1 --state-dir "$T/state"; agents 5; sleep 2; ./logger w0 busy "$R/m0" >old.log 2>&1 & PIDS+=($!); disown
for i in {1..100}; do grep -qs saved old.log && break; sleep 0.2; done; grep -q saved old.log || { cat old.log; exit 99; }
for try in 1 2 3 4 5; do sleep 1; touch back.frozen; sleep 0.4; "$H" why w0 -m m1 | grep -q 'a log), on m0\.' || ((try == 5)) && break; rm back.frozen; done
[ -z "$CONTROL" ] || kill -9 ${AGENT[m0]}; sleep 8; "$H" why w0 -m m1 | grep newest
SECONDS=0; until "$H" log read w0 -m m1 --timeout 5s >/dev/null 2>read.log || ((SECONDS > 30)); do sleep 0.5; done; read=$(cat read.log)
"$H" fleet move worker w0 --to m1 $([ -n "$PLAIN" ] || echo --force) >/dev/null || exit 99; touch new.log
(until ./logger w0 once "$R/m1" >>new.log; do sleep 0.5; done) & PIDS+=($!); disown
SECONDS=0; until grep -q saved new.log || ((SECONDS > 30)); do sleep 0.5; done
echo "the read: ${read:-ended}; the successor, after $SECONDS s: $(tail -1 new.log)"; [ -z "$read" ] && grep -q saved new.log
