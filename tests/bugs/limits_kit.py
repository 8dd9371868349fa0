"""A lab for loads at the limits: real agents, workers that check what they get, and a board of waits by label and time.

    lab = Lab(prefix, machines=3, workers=6, nets=True, options='--agent-memory 128MiB')
    lab.agents(); lab.worker('w0', 'flow label=bulk to=w1 rate=0 size=200000'); lab.worker('w1'); lab.go()
    lab.until(10); lab.finish(); lab.show('bulk')

A worker's lines:
    flow label= to=a,b,w5-9 rate=(a second; 0 floods) size=N[-M] kind=o|u|r(equest) exp=ms reply=bytes from=s until=s burst=N count=N
    reader work_us= from=s until=s deaf=1        deaf=1 reads no ordinary message in that time, and 2 none
Every receiver checks order, payload and three entries of its sender's knowledge. `finish` checks outcomes against receipts.
It must run as root in network and PID namespaces of its own.
"""
import glob
import json
import mmap
import os
import re
import signal
import struct
import subprocess as sp
import sys
import threading
import time

SOURCE = r"""
#include <hearsay/hearsay.hpp>
#include <hearsay/stepwise.hpp>
#include <atomic>
#include <csignal>
#include <cstring>
#include <fcntl.h>
#include <fstream>
#include <list>
#include <map>
#include <random>
#include <sstream>
#include <sys/mman.h>
#include <thread>
#include <unistd.h>
using namespace hearsay; using namespace std; using U = uint64_t;
enum { SENT, REFUSED, GOT, MAX, SUM, DELIVERED, NOT, UNKNOWN, ARRIVED, ERRORS, FIELDS = 16, SLOTS = 1024 };
static atomic<U>* board; static atomic<int> sig;
static U now() { return Clock::now().time_since_epoch().count(); }
static Deadline at(U t) { return Deadline(Duration(t)); }
static atomic<U>* cell(int label, U t) { U z = board[0]; return board + FIELDS + (label * SLOTS + min<U>(t > z ? (t - z) / 250000000 : 0, SLOTS - 1)) * FIELDS; }
static double secs() { return board[0] ? (double(now()) - double(board[0])) / 1e9 : -1; }
static void waited(int label, U sent) { U t = now(), w = t - sent; auto c = cell(label, sent); c[GOT]++; c[SUM] += w; cell(label, t)[ARRIVED]++; for (U m = c[MAX]; m < w && !c[MAX].compare_exchange_weak(m, w);) {} }
struct Head { U sent; uint32_t label, reply, size, q[3]; Stamp s[3]; };
struct Flow { int label; vector<string> names; vector<WorkerId> to; double rate, from, until, sent = 0; size_t lo, hi, reply, next = 0; char kind; int exp, burst; long left; };
using Key = tuple<uint32_t, int, U>;
struct Node { string name; unique_ptr<Worker> w; vector<Flow> flows; double work = 0, from = 0, until = 1e9; int deaf = 0; vector<WorkerId> ids; mt19937_64 r{now()};
  map<Key, vector<pair<U, U>>> got[2]; map<pair<uint32_t, int>, pair<U, U>> last[2]; map<pair<uint32_t, int>, pair<int, U>> sent; vector<Outcome> told; struct Open { int label; U sent; }; map<MessageId, Open> open; double looked = 0; atomic<uint32_t> heard{0};
  void bad(const string& what) { static atomic<int> n; if (n++ < 20) printf("BAD %.3f %s: %s\n", secs(), name.c_str(), what.c_str()), fflush(stdout); }
  Head head(int label, size_t size, size_t reply, U x) { Head h{0, uint32_t(label), uint32_t(reply), uint32_t(size), {heard, ids[x % ids.size()], ids[(x >> 24) % ids.size()]}}; for (int i = 0; i < 3; i++) h.s[i] = w->knows(h.q[i]); h.sent = now(); return h; }
  Head check(Bytes p, const string& what) { Head h; memcpy(&h, p.data(), sizeof h); if (h.size != p.size() || (p.size() > sizeof h && p.back() != byte(h.sent >> 8))) bad("payload " + what);
    for (int i = 0; i < 3; i++) if (w->knows(h.q[i]) < h.s[i]) bad("knowledge of " + to_string(h.q[i]) + " did not arrive " + what); return h; }
  static Bytes fill(Head h) { static thread_local vector<byte> b; if (b.size() < h.size) b.resize(h.size); b[h.size - 1] = byte(h.sent >> 8); memcpy(b.data(), &h, sizeof h); return Bytes(b).first(h.size); }
  bool read(From f, U wait) { double t = secs(); bool odd = t >= from && t < until; if (odd && deaf > (f == From::urgent)) { if (wait) this_thread::sleep_for(5ms); return false; }
    auto m = wait ? w->receive(at(now() + wait), f) : w->try_receive(f); if (!m) { if (wait && m.error().code != Errc::timed_out) this_thread::sleep_for(5ms); return false; }
    int k = int(m->id.track); Head h = check(m->payload, "from " + to_string(m->sender)); waited(h.label + (m->is_request ? 1 : 0), h.sent); heard = m->sender;
    auto& l = last[k][{m->sender, k}]; pair<U, U> mark{m->id.incarnation, m->id.number}; if (mark <= l) bad("order or duplicate from " + to_string(m->sender) + " number " + to_string(mark.second)); l = max(l, mark);
    auto& g = got[k][{m->sender, k, m->id.incarnation}]; if (!g.empty() && g.back().second + 1 == m->id.number) g.back().second++; else g.push_back({m->id.number, m->id.number});
    if (m->is_request && !w->reply(m->id, fill(head(h.label, max<size_t>(h.reply, sizeof h), 0, h.sent)), at(now() + (wait ? 5000000000 : 20000000)))) return (void)w->reject(m->id), cell(h.label + 1, now())[REFUSED]++, true;
    if (work && odd) work >= 200 ? this_thread::sleep_for(chrono::microseconds(U(work))) : [&] { for (U e = now() + work * 1000; now() < e;) {} }();
    (void)w->confirm(m->id); return true; }
  void outcomes() { for (auto& o : w->outcomes()) { if (o.fate != Fate::delivered) (void)w->dismiss(o); if (o.first.incarnation != w->incarnation()) continue;
      cell(sent[{o.first.receiver, int(o.first.track)}].first, now())[DELIVERED + int(o.fate)] += o.last.number - o.first.number + 1;
      if (!told.empty() && told.back().fate == o.fate && told.back().last.receiver == o.first.receiver && told.back().last.track == o.first.track && told.back().last.number + 1 == o.first.number) told.back().last = o.last; else told.push_back(o); } }
  bool step() { double t = secs(); bool busy = false; if (t < 0) return false;
    for (auto& f : flows) { if (sig || t < f.from || t >= f.until) continue; double due = (t - f.from) * f.rate; if (f.rate && due - f.sent > f.rate + 1) f.sent = due - f.rate - 1;
      for (int n = 0, fails = 0; n < 1024 && (f.rate ? f.sent < due : fails < int(f.to.size())) && f.left-- > 0; n++) { WorkerId to = f.to[f.next++ / f.burst % f.to.size()]; f.sent++;
        Head h = head(f.label, max(sizeof(Head), f.lo + r() % (f.hi - f.lo + 1)), f.reply, r()); Deadline e = f.exp ? at(h.sent + f.exp * 1000000ull) : kNever;
        auto id = f.kind == 'r' ? w->try_request(to, fill(h), e) : w->try_send(to, fill(h), {.expires = e, .urgent = f.kind == 'u'});
        if (!id) { fails++; if (f.rate) cell(f.label, h.sent)[REFUSED]++; continue; }
        busy |= !f.rate; cell(f.label, h.sent)[SENT]++; if (f.kind == 'r') open[*id] = {f.label, h.sent}; else { auto& s = sent[{to, int(id->track)}]; s.first = f.label; s.second++; } } }
    outcomes(); auto take = [&](MessageId id) { auto a = w->try_take_reply(id); if (!a && a.error().code == Errc::empty) return; Open o = open.at(id); open.erase(id);
      if (a) check(a->payload, "in a reply"), waited(o.label, o.sent); else cell(o.label, now())[a.error().code == Errc::undelivered ? NOT : a.error().code == Errc::unanswered ? UNKNOWN : ERRORS]++; };
    if (!open.empty()) while (auto id = w->stepwise().next_finished_request()) take(*id);
    if (t > looked + 0.25) { looked = t; for (auto o = open.begin(); o != open.end();) take(o++->first); }
    return busy; }
  void dump(FILE* f) { U inc = w->incarnation(); uint32_t me = w->id();
    for (auto& g : got) for (auto& [k, v] : g) for (auto [a, b] : v) fprintf(f, "G %u %u %d %lu %lu %lu\n", get<0>(k), me, get<1>(k), get<2>(k), a, b);
    for (auto& o : told) fprintf(f, "%c %u %u %d %lu %lu %lu\n", "DNU"[int(o.fate)], me, o.first.receiver, int(o.first.track), inc, o.first.number, o.last.number);
    for (auto& [k, s] : sent) fprintf(f, "S %u %u %d %lu %lu 0\n", me, k.first, k.second, inc, s.second); fprintf(f, "R %u 0 0 %lu %zu 0\n", me, inc, open.size()); } };
int main(int, char** v) { for (int s : {SIGUSR1, SIGTERM}) signal(s, [](int s) { sig = s; });
  int fd = open("board", O_RDWR); board = (atomic<U>*)mmap(0, lseek(fd, 0, SEEK_END), 3, MAP_SHARED, fd, 0);
  list<Node> nodes; ifstream plan(v[1]); const U nap = atof(v[2]) * 1e6; const bool polls = nap != 0; string fleet = "fleet.toml";
  for (string line; getline(plan, line);) { istringstream in(line); string verb, word; in >> verb; map<string, string> o; while (in >> word) o[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
    auto num = [&](const char* k, double d) { return o.count(k) ? atof(o[k].c_str()) : d; };
    if (verb == "worker") { auto& n = nodes.emplace_back(); n.name = o["name"]; auto w = Worker::open({.fleet = o.count("fleet") ? o["fleet"] : fleet, .name = n.name, .timeout = 40s, .join = o.count("join") != 0});
      if (!w) { printf("FAILED to open %s: %s\n", n.name.c_str(), w.error().message().c_str()); return 3; } n.w = move(*w); }
    if (verb == "reader") { auto& n = nodes.back(); n.work = num("work_us", 0); n.from = num("from", 0); n.until = num("until", 1e9); n.deaf = num("deaf", 0); }
    if (verb == "flow") { Flow f{.label = int(num("label", 0)), .rate = num("rate", 0), .from = num("from", 0), .until = num("until", 1e9), .lo = size_t(num("size", 0)), .reply = size_t(num("reply", 0)), .kind = o.count("kind") ? o["kind"][0] : 'o', .exp = int(num("exp", 0)), .burst = int(num("burst", 1)), .left = long(num("count", 1e18))};
      f.hi = o["size"].find('-') != string::npos ? atol(o["size"].c_str() + o["size"].find('-') + 1) : f.lo; istringstream to(o["to"]); while (getline(to, word, ',')) f.names.push_back(word); f.next = nodes.back().r() % 100000; f.sent = nodes.back().r() % 1000 / 1000.0; nodes.back().flows.push_back(f); } }
  board[1] += nodes.size(); while (!board[0]) { for (auto& n : nodes) (void)n.w->busy_for(2s); this_thread::sleep_for(50ms); }
  map<string, WorkerId> by_name; vector<WorkerId> ids; for (auto& m : nodes.front().w->members()) by_name[string(m.name)] = m.id, ids.push_back(m.id);
  for (auto& n : nodes) { (void)n.w->busy_for(0s); n.ids = ids; if (ids.size() > 200) { shuffle(n.ids.begin(), n.ids.end(), n.r); n.ids.resize(200); } n.heard = n.w->id(); for (auto& f : n.flows) for (auto& s : f.names) f.to.push_back(by_name.at(s)); }
  vector<thread> threads; if (!polls) for (auto& n : nodes) for (From f : {From::ordinary, From::urgent}) if (f == From::ordinary || n.w->max_urgent_bytes()) threads.emplace_back([&n, f] { while (sig != SIGTERM) n.read(f, 100000000); });
  bool any = false; for (auto& n : nodes) any |= !n.flows.empty();
  while (sig != SIGTERM) { bool busy = false; for (auto& n : nodes) { busy |= n.step(); if (polls) for (From f : {From::ordinary, From::urgent}) for (int i = 0; i < 256 && n.read(f, 0); i++) {} }
    if (!busy) this_thread::sleep_for(Duration(polls ? nap : any ? 2000000 : 50000000)); }
  for (auto& t : threads) t.join();
  FILE* f = fopen((string(v[1]) + ".rec").c_str(), "w"); for (auto& n : nodes) n.outcomes(), n.dump(f); fclose(f); if (getenv("CLOSE")) for (auto& n : nodes) (void)n.w->close(at(now() + 1000000000)); _Exit(0); }
"""
FIELDS, SLOTS, LABELS = 16, 1024, 32
NAMES = "sent refused got max sum delivered not_delivered unknown arrived errors".split()


def sh(line, check=False):
    done = sp.run(line, shell=True, capture_output=True, text=True)
    if check and done.returncode:
        print("set-up failed:", line, done.stdout, done.stderr)
        sys.exit(99)
    return done.stdout + done.stderr


def names(text):
    return [
        n
        for part in text.split(",")
        for m in [re.fullmatch(r"(\D+)(\d+)-(\d+)", part)]
        for n in ([f"{m[1]}{i}" for i in range(int(m[2]), int(m[3]) + 1)] if m else [part])
    ]


class Lab:
    def __init__(
        self,
        prefix,
        machines,
        workers,
        nets=False,
        zones=0,
        options="",
        settings={},
        run=None,
        homes=None,
        spare=0,
    ):
        sys.excepthook = lambda *a: (sys.__excepthook__(*a), self.end(), os._exit(99))
        (
            self.prefix,
            self.H,
            self.n,
            self.A,
            self.W,
            self.labels,
            self.count,
            self.ns,
            self.groups,
            self.serial,
        ) = (prefix, prefix + "/bin/hearsay", machines, {}, {}, {}, 0, [], [], 0)
        self.requests = set()
        self.stopping = False
        self.run = run or os.environ.get("R", "/dev/shm/run")
        cached = os.environ.get("NODE")
        if cached and os.path.exists(cached):
            sh(f"cp {cached} node")
        else:
            open("node.cpp", "w").write(SOURCE)
            sh(
                f"g++ -std=c++20 -O2 node.cpp -o node -I{prefix}/include -L{prefix}/lib -Wl,-rpath,{prefix}/lib -lhearsay-client -pthread -w",
                True,
            )
            if cached:
                sh(f"cp node {cached}")
        path = os.path.dirname(self.run) + "/board." + os.path.basename(self.run)
        self.board_path = path
        with open(path, "wb") as f:
            f.truncate(8 * FIELDS * (1 + LABELS * SLOTS))
        os.symlink(path, "board")
        self.board = memoryview(mmap.mmap(os.open(path, os.O_RDWR), 0)).cast("Q")
        sh("ip link set lo up")
        if nets:
            sh("ip link add br0 type bridge; ip link set br0 up", True)
            self.ns = [
                sp.Popen(["unshare", "-n", "sleep", "3000"]) for _ in range(machines + spare)
            ]
            time.sleep(0.3 + machines / 100)
            for m, p in enumerate(self.ns):
                sh(
                    f"ip link add v{m} type veth peer name e netns {p.pid}; ip link set v{m} master br0 up",
                    True,
                )
                self.inside(
                    m, f"ip link set lo up; ip addr add {self.ip(m)}/24 dev e; ip link set e up"
                )
        open("hosts", "w").write(
            "".join(
                f"{self.address(m)} name=m{m}" + (f" zone=z{m % zones}" if zones else "") + "\n"
                for m in range(machines)
            )
        )
        print(
            sh(
                f"{self.H} init --hosts hosts --workers {machines if homes else workers} --run-dir {self.run} {options}",
                True,
            )
            * bool(os.environ.get("V")),
            end="",
        )
        text = open("fleet.toml").read()
        if homes:
            text = (
                text[: text.index("[workers]")]
                + "[workers]\n"
                + "".join(
                    f'w{w} = {{ id = {w}, machine = "m{homes(w)}" }}\n' for w in range(workers)
                )
            )
        if "[settings]" not in text:
            text = text.replace("[machines]", "[settings]\n\n[machines]")
        for key, value in settings.items():
            text = re.sub(f"(?m)^{key} = .*\n", "", text).replace(
                "[settings]", f'[settings]\n{key} = "{value}"'
            )
        open("fleet.toml", "w").write(text)

    def least_bound(self, more_mib=0):
        """Sets agent_memory to the least at which `fleet check` has no warning."""
        mib = int(re.search(r"agent_memory.* (\d+) MiB\n", sh(f"{self.H} fleet check"))[1])

        def put(mib):
            text = open("fleet.toml").read()
            open("fleet.toml", "w").write(
                re.sub(r"(?m)^agent_memory.*", f'agent_memory = "{mib} MiB"', text)
            )

        while put(mib) or "too small" in sh(f"{self.H} fleet check"):
            mib += 1
        put(mib + more_mib)
        return mib + more_mib

    def ip(self, m):
        return f"10.7.0.{m + 1}"

    def address(self, m):
        return f"{self.ip(m)}:7400" if self.ns else f"127.0.0.1:{7400 + m}"

    def inside(self, m, line):
        return sh(f"nsenter -n -t {self.ns[m].pid} sh -c '{line}'")

    def agent(self, m, *more, cpus=None, binary=None):
        self.A[m] = sp.Popen(
            (["nsenter", "-n", "-t", str(self.ns[m].pid)] if self.ns else [])
            + (["taskset", "-c", str(cpus)] if cpus is not None else [])
            + [binary or self.H, "agent", *(more or ["-m", f"m{m}"])],
            stdout=open(f"m{m}.log", "a"),
            stderr=sp.STDOUT,
        )

    def agents(self):
        [self.agent(m) for m in range(self.n)]

    def label(self, name):
        return self.labels.setdefault(name, 2 * len(self.labels))

    def process(self, key, workers, nap_ms=0, cpus=None, env={}):
        """workers: {name: [lines]}. With a nap, one thread polls them all."""
        expand = lambda line: re.sub(
            r"to=(\S+)",
            lambda m: "to=" + ",".join(names(m[1])),
            re.sub(r"label=(\S+)", lambda m: f"label={self.label(m[1])}", line),
        )
        self.requests |= {
            re.search(r"label=(\S+)", l)[1]
            for lines in workers.values()
            for l in lines
            if "kind=r" in l
        }
        self.serial += 1
        plan = f"{key}.{self.serial}.plan"
        open(plan, "w").write(
            "".join(
                f"worker name={n}\n" + "".join(expand(l) + "\n" for l in lines)
                for n, lines in workers.items()
            )
        )
        self.count += len(workers)
        self.W[key] = sp.Popen(
            (["taskset", "-c", str(cpus)] if cpus is not None else [])
            + ["./node", plan, str(nap_ms)],
            stdout=open("workers.log", "a"),
            stderr=sp.STDOUT,
            env={**os.environ, **env},
        )

    def worker(self, name, *lines, **more):
        self.process(name, {name: lines}, **more)

    def go(self, settle=2):
        end = time.time() + 90
        while self.board[1] < self.count:
            if time.time() > end or any(p.poll() is not None for p in self.W.values()):
                print("set-up failed:", sh("tail -n 3 workers.log m0.log"))
                self.end()
                sys.exit(99)
            time.sleep(0.05)
        time.sleep(settle)
        self.board[0] = time.monotonic_ns()

    def now(self):
        return (time.monotonic_ns() - self.board[0]) / 1e9

    def until(self, t):
        time.sleep(max(0, t - self.now()))

    def narrow(self, m, rate, queue="50ms", way="in"):
        line = (
            f"tc qdisc replace dev %s root tbf rate {rate} burst 16k latency {queue}"
            if rate
            else "tc qdisc del dev %s root"
        )
        return sh(line % f"v{m}") if way == "in" else self.inside(m, line % "e")

    def cut(self, m, others=None):
        who = "ip saddr { " + ", ".join(map(self.ip, others)) + " }" if others else "iifname e"
        return self.inside(
            m,
            f"nft add table ip c; nft add chain ip c i {{ type filter hook input priority 0 \\; }}; nft add rule ip c i {who} drop",
        )

    def lossy(self, m, percent):
        return self.inside(
            m,
            f"nft add table ip c; nft add chain ip c i {{ type filter hook input priority 0 \\; }}; nft add rule ip c i numgen random mod 100 \\< {percent} drop",
        )

    def heal(self, m):
        self.inside(m, "nft delete table ip c")

    def starve(self, processes, run_ms, stop_ms, until):
        """Stops and continues the processes by turns."""

        def loop():
            while self.now() < until and not self.stopping:
                [p.send_signal(signal.SIGSTOP) for p in processes]
                time.sleep(stop_ms / 1000)
                [p.send_signal(signal.SIGCONT) for p in processes]
                time.sleep(run_ms / 1000)

        threading.Thread(target=loop, daemon=True).start()

    def metrics(self, m):
        try:
            return json.loads(sh(f"{self.H} status -m m{m} --json"))["metrics"]
        except ValueError:
            return {}

    def total(self, label, field, start=0, end=SLOTS / 4, half=0):
        cells = [
            self.board[
                FIELDS + ((self.labels[label] + half) * SLOTS + s) * FIELDS + NAMES.index(field)
            ]
            for s in range(int(start * 4), min(int(end * 4), SLOTS))
        ]
        return max(cells) / 1e6 if field == "max" else sum(cells)

    def mean(self, label, start, end):
        return (
            self.total(label, "sum", start, end)
            / 1e6
            / max(1, self.total(label, "got", start, end))
        )

    def show(self, *labels, step=1, end=None):
        for label in labels or self.labels:
            spans = [
                (t * step, t * step + step) for t in range(int((end or self.ended) / step) + 1)
            ]
            print(
                f"{label}:",
                *[
                    f"{f}={self.total(label, f)}"
                    for f in "sent refused got delivered not_delivered unknown errors".split()
                    if self.total(label, f)
                ],
            )
            print("   arrived", *[self.total(label, "arrived", *s) for s in spans])
            print("   max ms ", *[round(self.total(label, "max", *s)) for s in spans])
            for f in ("refused", "not_delivered", "unknown", "errors"):
                if self.total(label, f):
                    print("  ", f, *[self.total(label, f, *s) for s in spans])

    def peak(self, p):
        return int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{p.pid}/status").read())[1]) / 1024

    def memory(self, p):
        try:
            text = open(f"/proc/{p.pid}/status").read()
            return [
                round(int(re.search(k + r":\s*(\d+)", text)[1]) / 1024)
                for k in ("VmRSS", "RssAnon", "RssShmem", "RssFile")
            ]
        except (OSError, TypeError):
            return [0] * 4

    def settled(self):
        return (
            sum(
                self.total(l, "sent")
                - sum(self.total(l, f) for f in ("not_delivered", "unknown", "errors"))
                - (self.total(l, "got") if l in self.requests else self.total(l, "delivered"))
                for l in self.labels
            )
            <= 0
        )

    def finish(self, drain=15):
        """Stops the flows, waits for outcomes, and returns what is wrong."""
        self.ended = self.now()
        [p.send_signal(signal.SIGUSR1) for p in self.W.values() if p.poll() is None]
        time.sleep(0.5)
        while self.now() < self.ended + drain and not self.settled():
            time.sleep(0.25)
        self.drained_in = self.now() - self.ended
        wrong = [
            f"agent m{m} ended with {p.returncode}"
            for m, p in self.A.items()
            if p.poll() is not None
        ]
        self.peaks = {m: self.peak(p) for m, p in self.A.items() if p.poll() is None}
        if os.environ.get("WHY") and not self.settled():
            print(sh(f'{self.H} health; {self.H} why {os.environ["WHY"]}'))
        [p.terminate() for p in self.W.values() if p.poll() is None]
        wrong += [f"worker {k} ended with {p.returncode}" for k, p in self.W.items() if p.wait()]
        wrong += [l.strip() for l in open("workers.log")][:10]
        rec = {}
        found = {}
        dumped = set()
        for path in glob.glob("*.rec"):
            for line in open(path):
                kind, *f = line.split()
                f = list(map(int, f))
                rec.setdefault(tuple(f[:4]), {}).setdefault(kind, []).append(f[4:])
                if kind == "R":
                    dumped.add(f[0])

        def common(a, b):
            a, b, i, j, n = sorted(a), sorted(b), 0, 0, 0
            while i < len(a) and j < len(b):
                n += max(0, min(a[i][1], b[j][1]) - max(a[i][0], b[j][0]) + 1)
                if a[i][1] < b[j][1]:
                    i += 1
                else:
                    j += 1
            return n

        size = lambda a: sum(y - x + 1 for x, y in a)
        for key, r in rec.items():
            G, D, N, U = (r.get(k, []) for k in "GDNU")
            told = size(D + N + U)
            sent = sum(x for x, _ in r.get("S", []))
            for what, n in (
                ("delivered but not received", size(D) - common(D, G) if key[1] in dumped else 0),
                ("not_delivered but received", common(N, G)),
                ("no outcome", sent - told),
                ("request still open", sum(x for x, _ in r.get("R", []))),
            ):
                if n > 0:
                    found.setdefault(what, []).append((key[:3], n))
        wrong += [
            f"{what}: {sum(n for _, n in v)} on {len(v)} channels, such as {v[:3]}"
            for what, v in found.items()
        ]
        return wrong

    def end(self):
        self.stopping = True
        for p in [*self.A.values(), *self.W.values(), *self.ns]:
            p.kill()
            p.wait()
        sh(f"rm -f {self.board_path}")
