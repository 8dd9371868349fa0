"""Shared by the scripts about answers: a fleet of real agents, plain workers, and observers that log every change of `silent`.
Import it from a script that has sourced common.sh, with H, R and PREFIX exported."""
import os
import re
import signal
import struct
import subprocess
import sys
import time
from collections import namedtuple

H, R, PREFIX, CONTROL = (
    os.environ["H"],
    os.environ["R"],
    os.environ["PREFIX"],
    bool(os.environ.get("CONTROL")),
)
children, groups, now = [], [], time.monotonic


def end(code, *words):
    print(*words, flush=True)
    for child in children:
        child.kill()
    for child in children:
        child.wait()
    for group in groups:
        os.rmdir(group.path)
    os._exit(int(code))


sys.excepthook = lambda *error: (sys.__excepthook__(*error), end(99, "the set-up failed"))
for number in signal.SIGTERM, signal.SIGALRM, signal.SIGINT:
    signal.signal(number, lambda *_: end(99, "timed out"))
signal.alarm(int(os.environ.get("LIMIT", 220)))


def sh(line):
    subprocess.run(line, shell=True, check=True, stdout=subprocess.DEVNULL)


def spawn(*words, **more):
    children.append(subprocess.Popen(list(map(str, words)), **more))
    return children[-1]


def until(condition, seconds=30):
    deadline = now() + seconds
    while not condition():
        assert now() < deadline, "timed out"
        time.sleep(0.05)


def build(name, source):
    cached = os.path.join(os.environ.get("CACHE", "."), name)
    if os.path.exists(cached):
        return sh(f"cp {cached} {name}")
    subprocess.run(
        f"g++ -std=c++20 -O2 -x c++ - -o {name} -I{PREFIX}/include -L{PREFIX}/lib -Wl,-rpath,{PREFIX}/lib -lhearsay-client -pthread -w -fmax-errors=2",
        shell=True,
        check=True,
        input=source,
        text=True,
    )
    if "CACHE" in os.environ:
        sh(f"cp {name} {cached}")


PROBE = r"""
#include <hearsay/hearsay.hpp>
#include <cstdio>
#include <random>
#include <thread>
#include <unistd.h>
using namespace hearsay; using namespace std;
double now() { return chrono::duration<double>(chrono::steady_clock::now().time_since_epoch()).count(); }
vector<int> list(char* text) { vector<int> all; for (char* at = text; *at && *at != '-'; at += *at == ',') all.push_back(strtol(at, &at, 10)); return all; }
// work IDS PEERS RATE BYTES: a thread for each worker. It receives, sends at that rate, and reports any gap of 250 ms between its calls.
int work(char** v) { vector<thread> threads; const auto peers = list(v[3]); const double rate = atof(v[4]); const vector<byte> payload(atoi(v[5]));
  for (int id : list(v[2])) threads.emplace_back([=] { mt19937 r(id);
    auto w = Worker::open({.fleet = "fleet.toml", .name = "w" + to_string(id), .timeout = 60s}).value();
    for (double last = now(), next = last + (rate ? r() % 1000 / 1000. / rate : 1e9);;) { const double t = now();
      if (t - last > .25) printf("%.4f %d %.4f\n", t, id, t - last), fflush(stdout);
      last = t;
      for (next = max(next, t - .05); next <= t; next += 1 / rate) (void)w->try_send(peers[r() % peers.size()], payload);
      (void)w->outcomes();
      if (auto m = w->receive(Clock::now() + chrono::microseconds(int(1e6 * clamp(next - t, .002, .1))))) (void)w->confirm(m->id); } });
  for (auto& one : threads) one.join();
  return 0; }
// ask MACHINE THRESHOLD_MS EVERY_MS: prints each answer of `silent` that differs from the last, and each change from a watch.
int ask(char** v) { auto o = Observer::open({.fleet = "fleet.toml", .machine = v[2], .timeout = 60s, .awaits_holders = false}).value();
  auto watch = o->watch().value();
  for (string last;; usleep(1000 * atof(v[4]))) { const double t = now(); const Silent s = o->silent(chrono::milliseconds(atoi(v[3])));
    string line = to_string(s.coverage.reliable) + " " + string(name(s.coverage.doubt));
    for (auto& p : s.workers) line += " " + to_string(p.worker) + ":" + string(name(p.cause));
    if (line != last) printf("S %.4f %u %ld %s\n", t, s.coverage.machines_heard, s.coverage.agent_age / 1ms, (last = line).c_str());
    while (auto c = watch->try_next()) printf("W %.4f %s %u %s %d\n", now(), string(name(c->kind)).c_str(), c->worker, string(name(c->cause)).c_str(), o->coverage().reliable);
    fflush(stdout); } }
int main(int, char** v) { return v[1] == "work"s ? work(v) : ask(v); }
"""
WIRE = r"""
// wire DELAY_MS: makes the tun devices ta and tb, and carries packets between them after a one-way delay.
#include <bits/stdc++.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
using C = std::chrono::steady_clock;
int main(int, char** v) { const auto delay = std::chrono::microseconds(int(atof(v[1]) * 1000)); pollfd p[2]; struct P { C::time_point at; int to; std::string data; }; std::deque<P> q;
  for (int i = 0; i < 2; ++i) { p[i] = {open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN}; ifreq r{}; r.ifr_flags = IFF_TUN | IFF_NO_PI; strcpy(r.ifr_name, i ? "tb" : "ta"); if (ioctl(p[i].fd, TUNSETIFF, &r)) return 1; }
  for (static char b[65536];;) { timespec t{0, q.empty() ? 100000000 : std::max<long>(0, (q.front().at - C::now()).count())}; ppoll(p, 2, &t, nullptr);
    for (int i = 0; i < 2; ++i) for (ssize_t n, k = 0; k < 64 && (n = read(p[i].fd, b, sizeof b)) > 0; ++k) q.push_back({C::now() + delay, 1 - i, {b, size_t(n)}});
    for (; !q.empty() && q.front().at <= C::now(); q.pop_front()) (void)!write(p[q.front().to].fd, q.front().data.data(), q.front().data.size()); } }
"""
Answer = namedtuple("Answer", "at until heard agent_ms reliable doubt listed")


class Asker:
    "An observer on that machine, which asks `silent` every few milliseconds."

    def __init__(self, machine, threshold_ms=1000, every_ms=2):
        self.file = f"ask{machine}-{threshold_ms}.log"
        self.process = spawn(
            "./probe", "ask", f"m{machine}", threshold_ms, every_ms, stdout=open(self.file, "w")
        )

    def lines(self, kind):
        return [
            line.split()[1:] for line in open(self.file) if line[0] == kind and line[-1] == "\n"
        ]

    def answers(self, since=0, before=1e99):
        "Each with the time for which it stood."
        lines = self.lines("S")
        ends = [float(line[0]) for line in lines[1:]] + [now()]
        return [
            Answer(
                max(float(at), since),
                min(to, before),
                int(heard),
                int(age),
                sure == "1",
                doubt,
                {int(w.split(":")[0]): w.split(":")[1] for w in listed},
            )
            for (at, heard, age, sure, doubt, *listed), to in zip(lines, ends)
            if to > since and float(at) < before
        ]

    def changes(self, since=0):
        return [
            (float(at), kind, int(w), cause, sure == "1")
            for at, kind, w, cause, sure in self.lines("W")
            if float(at) > since
        ]

    def is_calm(self):
        return any(one.reliable and not one.listed for one in self.answers()[-1:])


class Fleet:
    """Machine m has workers m, m + machines, ... With `apart`, each has a network namespace of its own on one bridge.
    Those in `far` are across a wire with that delay each way. The file also lists so many `retired` workers.
    """

    def __init__(
        self,
        machines,
        each=1,
        *options,
        apart=False,
        zones=0,
        start=None,
        retired=0,
        far=(),
        wire_ms=0,
    ):
        self.n, self.each, self.agents, self.loads, self.spaces = machines, each, {}, {}, {}
        build("probe", PROBE)
        if apart:
            sh("for b in 0 1; do ip link add br$b type bridge; ip link set br$b up; done")
            self.spaces = {m: spawn("unshare", "-n", "sleep", "1d").pid for m in range(machines)}
            time.sleep(0.5)
            for m, pid in self.spaces.items():
                sh(
                    f"ip link add v{m} type veth peer name e0 netns {pid}; ip link set v{m} master br0 up;"
                    f"nsenter -n -t {pid} sh -c 'ip link set lo up; ip addr add 10.7.0.{m + 1}/24 dev e0; ip link set e0 up'"
                )
        if far:
            build("wire", WIRE)
            spawn("./wire", wire_ms)
            pid = spawn("unshare", "-n", "sleep", "1d").pid
            time.sleep(0.5)
            self.spaces = dict.fromkeys(far, pid)
            sh(
                f"ip link set tb netns {pid}; ip link set ta up txqueuelen 10000; nsenter -n -t {pid} sh -c 'ip link set lo up; ip link set tb up txqueuelen 10000'"
            )
            for m in range(machines):
                sh(
                    " ".join(map(str, self.inside(m)))
                    + f" ip addr add 10.7.0.{m + 1}/24 dev t{'ab'[m in far]}"
                )
        with open("hosts", "w") as hosts:
            for m in range(machines):
                print(
                    f"10.7.0.{m + 1}" if apart or far else f"127.0.0.1:{7400 + m}",
                    f"name=m{m}",
                    f"zone=z{m % zones}" if zones else "",
                    file=hosts,
                )
        subprocess.run(
            [
                H,
                "init",
                "--run-dir",
                R,
                "--hosts",
                "hosts",
                "--workers",
                str(machines * each),
                *options,
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        text = open("fleet.toml").read()
        assert text.rindex("[workers]") == text.rindex("\n[") + 1
        with open("fleet.toml", "a") as file:
            for w in range(machines * each, machines * each + retired):
                print(
                    f'w{w} = {{ id = {w}, machine = "m{w % machines}", retired = true }}', file=file
                )
        for m in range(machines) if start is None else start:
            self.agent(m)

    def inside(self, m):
        return ["nsenter", "-n", "-t", self.spaces[m]] if m in self.spaces else []

    def agent(self, m, *more, **io):
        self.agents[m] = spawn(
            *self.inside(m), H, "agent", "-m", f"m{m}", *more, stderr=open(f"m{m}.log", "a"), **io
        )
        return self.agents[m]

    def workers(self, *machines):
        return [w for m in machines for w in range(m, self.n * self.each, self.n)]

    def load(self, m, peers=(), rate=0, size=64):
        text = lambda ids: ",".join(map(str, ids)) or "-"
        self.loads[m] = spawn(
            "./probe",
            "work",
            text(self.workers(m)),
            text(peers),
            rate,
            size,
            stdout=open(f"gaps{m}.log", "a"),
        )
        return self.loads[m]

    def gaps(self, m, since=0):
        "The gaps of over 250 ms between two calls of any of its workers: (end, worker, length)."
        return [
            (float(at), int(w), float(span))
            for at, w, span in map(str.split, open(f"gaps{m}.log"))
            if float(at) > since
        ]

    def move(self, machines, bridge):
        subprocess.run(
            ["ip", "-batch", "-"],
            check=True,
            text=True,
            input="".join(f"link set v{m} master br{bridge}\n" for m in machines),
        )

    def cut(self, side):
        self.move(side, 1)

    def heal(self, side):
        self.move(side, 0)

    def cut_wire(self, seconds):
        sh(
            "nft 'add table ip cut; add chain ip cut i { type filter hook input priority 0; }; add chain ip cut o { type filter hook output priority 0; };"
            "add rule ip cut i iif ta drop; add rule ip cut o oif ta drop'"
        )
        time.sleep(seconds)
        healed_at = now()
        sh("nft delete table ip cut")
        return healed_at


class Quota:
    "A control group of the cpu controller, which is removed at the end."

    def __init__(self, *processes):
        self.old = os.path.exists("/sys/fs/cgroup/cpu/cpu.cfs_quota_us")
        self.path = f"/sys/fs/cgroup{'/cpu' * self.old}/{os.path.basename(R)}-{len(groups)}"
        os.mkdir(self.path)
        groups.append(self)
        for process in processes:
            self.write("cgroup.procs", process.pid)

    def write(self, name, value):
        with open(f"{self.path}/{name}", "w") as file:
            file.write(str(value))

    def limit(self, ms=None, of_ms=100):
        if not self.old:
            return self.write("cpu.max", f"{int(ms * 1000) if ms else 'max'} {int(of_ms * 1000)}")
        self.write("cpu.cfs_period_us", int(of_ms * 1000))
        self.write("cpu.cfs_quota_us", int(ms * 1000) if ms else -1)


def wrongly_listed(fleet, asker, witness, hurt, since, before):
    """The asker's reliable answers that list machines which are not `hurt`, each with those machines. A machine counts only if
    the `witness`, another asker, did not list it within a second, and its workers made calls throughout.
    """
    found = []
    for one in asker.answers(since, before):
        machines = {w % fleet.n for w in one.listed} - hurt if one.reliable else ()
        if not machines:
            continue
        machines -= {
            w % fleet.n for seen in witness.answers(one.at - 1, one.until + 1) for w in seen.listed
        }
        machines = sorted(
            m
            for m in machines
            if not any(at - span < one.until for at, _, span in fleet.gaps(m, one.at - 1))
        )
        if machines:
            found.append((one, machines))
    return found
