#!/bin/bash
# Promise (1, A4, A20; faults.md, "Paused machines"): no age is too short. A paused machine's are short only "until it hears one that
# was not paused with it". This stages the known issue of this name.
# Steps: three machines. A worker of m2 crashes. A hypervisor pauses m1 from 0 to 1.5 s, and m2 from 1 to 3 s. (Here: SIGSTOP, and a
# preloaded library that holds the clocks back.) m0 is never paused, but its agent is stalled from 1.7 to 3.4 s. Four seconds later each
# machine asks silent(1 s). There are three rounds.
# Seen: the reliable answers of m1, and of m0 which was never paused, have that worker's silent_for 1.3 s short. With the pauses alone
# (STALL=0) these rounds show nothing, but random overlapping pauses of four machines of five left ages 13 to 62 ms short in most rounds.
# Cause (read): Links::observe_clock in src/protocol/links/links.cpp looks for a pause by the peer's clock LESS its hidden time, but gives the link's
# clock the whole time. m1's own pause thus hides m2's, and m2's link sees times from after a pause that has not been made up for, which
# the comment there forbids. m1 is told that bound, and places m2's earlier instants too late. Roster::update keeps the latest for good.
# How the error reaches m0 was not traced.
# CONTROL=1 has m1's pause 3 s sooner, so that they do not overlap.
# Not in CI: it needs idle cores.
. "$(dirname "$(realpath "$0")")/common.sh"
g++ -O1 -shared -fPIC -x c++ - -o behind.so <<'X' || exit 99
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#define NEXT(f) ((decltype(&f))dlsym(RTLD_NEXT, #f))
static long lag() { static auto* ns = (volatile long*)mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("LAG"), O_RDONLY), 0); return *ns; }
static timespec by(timespec t, long ns) { ns += t.tv_nsec; t.tv_sec += ns / 1000000000 - (ns % 1000000000 < 0); t.tv_nsec = (ns % 1000000000 + 1000000000) % 1000000000; return t; }
extern "C" {
int clock_gettime(clockid_t c, timespec* t) { static auto f = NEXT(clock_gettime); long l; do { l = lag(); f(c, t); } while (l != lag()); if (c != CLOCK_MONOTONIC_RAW && c != 2 && c != 3) *t = by(*t, -l); return 0; }
int clock_nanosleep(clockid_t c, int abs, const timespec* t, timespec* r) { timespec u = abs ? by(*t, lag()) : *t; return NEXT(clock_nanosleep)(c, abs, &u, r); }
int pthread_cond_clockwait(pthread_cond_t* v, pthread_mutex_t* m, clockid_t c, const timespec* t) { timespec u = by(*t, lag()); return NEXT(pthread_cond_clockwait)(v, m, c, &u); }
int timerfd_settime(int d, int abs, const itimerspec* t, itimerspec* o) { itimerspec u = *t; if (abs && u.it_value.tv_sec) u.it_value = by(u.it_value, lag()); return NEXT(timerfd_settime)(d, abs, &u, o); }
long syscall(long n, long a, long b, long c, long d, long e, long g) { timespec u; if (n == SYS_futex && (b & 127) == 9 && d) u = by(*(timespec*)d, lag()), d = (long)&u; return NEXT(syscall)(n, a, b, c, d, e, g); } }
X
export H R PREFIX; PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE python3 - <<'P'
from evidence_kit import *
import threading
build("aged", r'''
#include <hearsay/hearsay.hpp>
#include <iostream>
#include <unistd.h>
using namespace hearsay; using namespace std;
double real() { timespec t; clock_gettime(CLOCK_MONOTONIC_RAW, &t); return t.tv_sec + t.tv_nsec / 1e9; }
// aged MACHINE. "die W": opens W and abandons it. "ask": for each worker, when the answer says that it last showed life.
int main(int, char** v) { auto o = Observer::open({.fleet = "fleet.toml", .machine = v[1], .timeout = 60s, .awaits_holders = false}).value(); cout << fixed;
  for (string op, name; cin >> op; cout << endl) {
    if (op == "die") { cin >> name; auto w = Worker::open({.fleet = "fleet.toml", .name = name}).value(); usleep(100000); (void)w->tick(); w.reset(); cout << real(); continue; }
    const double t = real(); const auto s = o->silent(1s); cout << s.coverage.reliable;
    for (auto& p : s.workers) if (p.cause == Cause::crashed && p.silent_for != kUnknownAge) cout << " " << p.worker << ":" << t - p.silent_for.count() / 1e9; } }
''')
n = 3; fleet = Fleet(n, 3, start=()); lag, eyes = [0] * n, []
for m in range(n):
    open(f"lag{m}", "wb").write(bytes(8)); env = dict(os.environ, LD_PRELOAD=os.path.abspath("behind.so"), LAG=os.path.abspath(f"lag{m}"))
    fleet.agent(m, env=env); eyes.append(spawn("./aged", f"m{m}", env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
def say(m, *words): print(*words, file=eyes[m].stdin, flush=True); return eyes[m].stdout.readline().split()
def is_stopped(pid): return all(open(f"/proc/{pid}/task/{task}/stat").read().rsplit(")")[-1].split()[0] == "T" for task in os.listdir(f"/proc/{pid}/task"))
def pause(m, after, span, stops_clocks=True):
    time.sleep(after); both = fleet.agents[m], eyes[m]
    for one in both: one.send_signal(signal.SIGSTOP)
    while not all(is_stopped(one.pid) for one in both): time.sleep(.001)
    began = now(); time.sleep(span); lag[m] += int((now() - began) * 1e9) * stops_clocks
    with open(f"lag{m}", "r+b") as file: file.write(struct.pack("q", lag[m]))
    for one in both: one.send_signal(signal.SIGCONT)
time.sleep(3); seen = []
for w in 2, 5, 8:
    died = float(say(2, "die", f"w{w}")[0]); time.sleep(1)
    plan = [(1, 0 if CONTROL else 3, 1.5), (2, 4, 2)] + [(0, 4.7, 1.7, False)] * (os.environ.get("STALL") != "0")
    threads = [threading.Thread(target=pause, args=one) for one in plan]
    for one in threads: one.start()
    for one in threads: one.join()
    time.sleep(4); answers = [say(m, "ask") for m in range(n)]; assert all(one[0] == "1" for one in answers), "an answer was not reliable"
    seen.append([max([0] + [float(word.split(":")[1]) - died for word in one[1:] if word.startswith(f"{w}:")]) for one in answers])
end(max(map(max, seen)) > .01, "long after the pauses, reliable ages of a crashed worker were short by (ms, at m0 m1 m2):", "; ".join(" ".join(f"{1000 * t:.0f}" for t in one) for one in seen))
P
