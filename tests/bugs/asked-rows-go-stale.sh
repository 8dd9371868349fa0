#!/bin/bash
# Expected to fail: journal/bugs/asked-rows-go-stale.md
# api.md: "Asking keeps a row fresh for 10 s: within 1 s under any traffic". answers.hpp: "Keep asking, and it stays under 1 s."
# 1,008 workers on 16 machines each send 30 messages a second. An observer on m0 asks about ASK (48) rows 20 times a second, which is far within the memory and 1 MiB a second.
# m15's agent is then held to a CPU quota of 2% of a core (cgroup v1). Expected: while all machines are heard, no answer's age is over 1 s. CONTROL=1: no quota.
. "$(dirname "$0")/common.sh"; ulimit -n 20000
build p <<'E'
#include <hearsay/hearsay.hpp>
#include <deque>
#include <mutex>
#include <thread>
using namespace hearsay; using namespace std;
double now() { return chrono::duration<double>(Clock::now().time_since_epoch()).count(); }
int main(int, char** v) { const int N = 1008, asked = atoi(v[1]); vector<unique_ptr<Worker>> w; mutex lock; vector<deque<pair<Stamp, double>>> made(N);
  for (int i = 0; i < N; i++) { auto o = Worker::open({.fleet = "fleet.toml", .name = "w" + to_string(i), .timeout = 30s}); if (!o) return 99; w.push_back(move(*o)); }
  auto asker = Observer::open({.fleet = "fleet.toml", .machine = "m0"}); if (!asker) return 99;
  thread([&] { long k = 0; for (double start = now();; this_thread::sleep_for(1ms)) for (double t = now(); k < (t - start) * 30 * N; k++) { auto& s = w[k % N];
    while (auto m = s->try_receive()) (void)s->confirm(m->id); (void)s->try_send(random() % N, as_bytes("x")); (void)s->outcomes(); const Stamp own = s->knows(k % N);
    lock_guard l(lock); if (auto& m = made[k % N]; m.empty() || m.back().first < own) m.push_back({own, now()}); } }).detach();
  int answers = 0, old = 0, stale = 0; double oldest = 0, stalest = 0; bool held = false;
  for (double start = now(), t; (t = now() - start) < 28; this_thread::sleep_for(50ms)) { if (t > 8 && !exchange(held, true) && system(v[2])) _Exit(99);
    const Coverage view = (*asker)->coverage();
    for (int p = N - asked; p < N; p++) { const double at = now(); const Claim c = (*asker)->knows(p, p); if (t < 8 || !view.reliable || view.machines_heard != 16) continue;
      const double age = chrono::duration<double>(c.age).count(); answers++, old += age > 1, oldest = max(oldest, age);
      lock_guard l(lock); for (auto [stamp, when] : made[p]) if (stamp > c.stamp) { stale += at - when > 1, stalest = max(stalest, at - when); break; } } }
  printf("%d answers with all machines heard: %d had an age over 1 s (up to %.2f), and %d truly lacked an event that old (up to %.2f)\n", answers, old, oldest, stale, stalest); fflush(stdout); _Exit(old != 0); }
E
init --machines 16 --workers 1008 --max-message-bytes 4KiB --max-state-bytes 1KiB; agents 16
G=/sys/fs/cgroup/cpu/hearsay-$(basename "$T"); mkdir $G || exit 99; AT_EXIT="sleep 1; rmdir $G"; echo ${AGENT[m15]} > $G/cgroup.procs
timeout 60 ./p ${ASK:-48} "echo $([ -n "$CONTROL" ] && echo -1 || echo ${QUOTA:-2000}) > $G/cpu.cfs_quota_us"; rc=$?; echo -1 > $G/cpu.cfs_quota_us; exit $rc
