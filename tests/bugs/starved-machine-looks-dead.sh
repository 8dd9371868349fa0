#!/bin/bash
# Expected to fail: journal/bugs/starved-machine-looks-dead.md
# Promises 1 and 7: an answer about silence "is right, or says that it is not reliable".
# The agents of 8 of 24 machines share a CPU quota of 2% of a core (cgroup v1). All 48 workers send 400 messages a second, and each says when it was sent.
# Expected: a reliable silent(1 s), by life or by state, lists no worker of which a message that was sent under 0.5 s ago has been read. CONTROL=1: no quota.
. "$(dirname "$0")/common.sh"
build p <<'E'
#include <hearsay/hearsay.hpp>
#include <cstring>
#include <thread>
using namespace hearsay; using namespace std;
int main(int, char** v) { const int n = 48; vector<unique_ptr<Worker>> w;
  for (int i = 0; i < n; ++i) { auto o = Worker::open({.fleet = "fleet.toml", .name = "w" + to_string(i), .timeout = 30s}); if (!o) return 99; w.push_back(move(*o)); }
  this_thread::sleep_for(1s); if (system(v[1])) return 99; vector<Clock::time_point> sent(n), sent_to_asker(n); int asks = 0, reliable = 0, wrong[2] = {}, own = 0, blamed = 0; long k = 0; const auto start = Clock::now();
  for (auto next = start + 2s; Clock::now() < start + 15s; this_thread::sleep_for(2ms)) { ++k;
    for (int i = 0; i < n; ++i) { auto at = Clock::now(); (void)w[i]->try_send((i + 1 + k % (n - 1)) % n, as_bytes(string_view((char*)&at, sizeof at))); (void)w[i]->outcomes();
      while (auto m = w[i]->try_receive()) { (void)w[i]->confirm(m->id); memcpy(&at, m->payload.data(), sizeof at); sent[m->sender] = max(sent[m->sender], at); if (i == 0) sent_to_asker[m->sender] = at; } }
    if (Clock::now() < next) continue;
    next += 50ms, ++asks;
    for (auto kind : {Silence::life, Silence::state}) { const auto s = w[0]->silent(1s, kind); if (!s.coverage.reliable) continue;
      const auto lists = [&](auto& times) { return any_of(s.workers.begin(), s.workers.end(), [&](auto& p) { return Clock::now() - times[p.worker] < 500ms; }); };
      wrong[int(kind)] += lists(sent); if (kind == Silence::life) { reliable++, own += lists(sent_to_asker); for (auto& p : s.workers) blamed += p.cause != Cause::machine_unheard; } } }
  printf("%d asks, %d reliable; %d by life and %d by state listed a worker with a fresh message read (%d: read by the asker itself); %d entries other than machine_unheard\n", asks, reliable, wrong[0], wrong[1], own, blamed);
  return wrong[0] || wrong[1]; }
E
G=/sys/fs/cgroup/cpu/hearsay-$(basename "$T"); mkdir $G || exit 99; AT_EXIT="sleep 1; rmdir $G"
init --machines 24 --workers 48; agents 24; for i in {16..23}; do echo ${AGENT[m$i]} > $G/cgroup.procs; done
timeout 50 ./p "echo $([ -n "$CONTROL" ] && echo -1 || echo 2000) > $G/cpu.cfs_quota_us"; rc=$?; echo -1 > $G/cpu.cfs_quota_us; exit $rc
