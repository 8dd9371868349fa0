#!/bin/bash
# Promise 6 (I1): a slow worker "holds up only its own channels". S12, operations.md: a machine that "holds up a save" for a second is replaced in its sets.
# logs.md: "A save costs only what was appended", and a copy goes "at about three quarters of the link's rate".
#
# Four machines. w0 on m0 commits about 2 MB a second. b on m3 has nothing to do with it, and commits 60 MB at once, which takes under a second.
# Then what m0 sends falls to 1 Mbit/s. No worker moves. After 15 s, b commits 60 MB again, twice.
# Expected: each is saved within 10 s and ten times its earlier wait, since three machines are sound. Seen: it is not, and the error blames sound machines.
# Among five machines a change of set mostly saves it, until w0 is moved and more machines pull from m0.
# CONTROL=1: the link is as narrow, but w0 has ended.
#
# Cause (read): `LogGate::pull_for_all` (src/protocol/state/log_gate.cpp) serves the head that lacks least first, and only one that lacks much, however slow
# its source is. The pull from m0 also keeps the machine's stretches for getting. So each member of w0's set takes no other large commit meanwhile.
# Not in CI: it needs idle cores.
. "$(dirname "$0")/common.sh"
build logger "$HERE/history_kit.hpp"; build big <<'C'
#include <hearsay/hearsay.hpp>
#include <iostream>
using namespace hearsay; using namespace std::chrono_literals;
int main(int, char** v) { auto need = [](auto r) { if (!r) { std::cout << r.error().message() << std::endl; _Exit(99); } return r; };
  auto w = *need(Worker::open({.fleet = v[1], .name = "b", .join = true})); auto log = *need(w->open_log(Clock::now() + 20s)); const std::string row(400000, 'x'); Duration calm{};
  for (int round = 0; round < 3; round++) { while (round == 1 && !std::filesystem::exists("go")) (void)w->receive(Clock::now() + 50ms);
    const auto began = Clock::now(); for (int i = 0; i < 150; i++) need(log->append(as_bytes(row), began + 60s));
    const Result<> saved = w->wait_for_copies(*need(log->commit()), began + 10s + 10 * calm); if (!round) need(saved), calm = Clock::now() - began;
    std::cout << (round ? "beside the narrow link: " : "calm: ") << (saved ? "saved" : saved.error().message()) << ", after " << (Clock::now() - began) / 1ms << " ms" << std::endl; if (!saved) return 1; } }
C
unshare -n sleep 1d & PIDS+=($!); disown; FAR="nsenter -n -t $!"; sleep 0.3; ip link add near type veth peer name far netns $! || exit 99
for a in 1 2 3; do ip addr add 10.8.0.$a/16 dev near; done; ip link set near up; $FAR ip addr add 10.8.1.1/16 dev far; $FAR ip link set far up; $FAR ip link set lo up
init --host 10.8.1.1,10.8.0.1,10.8.0.2,10.8.0.3 --workers 1 --state-dir "$T/state"; WRAP=$FAR agent m0; for m in m1 m2 m3; do agent $m; done; sleep 2
ROW=10000 ./logger w0 busy "$R/m0" >old.log 2>&1 & PIDS+=($!); w0=$!; disown; ./big "$R/m3" >big.log & big=$!; PIDS+=($!)
for i in {1..100}; do grep -qs saved old.log && grep -qs saved big.log && break; sleep 0.2; done; grep -q saved old.log && grep -q saved big.log || { cat old.log big.log; exit 99; }
[ -z "$CONTROL" ] || kill -9 $w0; sleep 1; $FAR tc qdisc add dev far root tbf rate 1mbit burst 16k latency 50ms || exit 99; sleep 15
touch go; wait $big; code=$?; cat big.log; exit $code
