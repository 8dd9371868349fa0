#!/usr/bin/env python3
"""A relayed fleet on one host, of which some machines are stalled as a busy hypervisor would.

usage: scale_kit.py PREFIX [key=value...]     in an empty folder, in private network and PID namespaces
   or: import scale_kit; result = scale_kit.run(PREFIX, key=value...)

The last `starved` machines have the last core to themselves. All of their processes, agent and workers
alike, are stopped together in stalls of `least_ms` to `most_ms`, and keep `share` percent of the time.
Every load is an open loop, and every outcome is read. Nothing closes before `drain` is over.

  machines= each= zones= starved= starved_each=    The fleet, and the workers that run on each machine
  idle_ids=   Workers that are listed and never start, on the healthy machines
  rate=       Messages a second from each healthy machine to healthy ones
  into= out=  Messages a second to and from a starved machine;  hot=  the percentage of `into` for one reader
  large=      One message in so many has `large_kb`;  work_us=  a starved reader's CPU for each message
  publish=    Bytes that each worker publishes a second. On a starved machine and on m0, each save is timed
  probes=1    There, one more worker commits to a log and another calls `resume`, over and over
  calm= seconds= drain=   Seconds with the load but no stalls; with both; then at most so many with stalls alone
  verbose=1   Print every second; `show=a,b` adds those metrics (h.a for the healthy machines' sum)
  agent=      Another build's `hearsay` for the agents;  profile=FILE  `perf record` the last agent
"""
import collections
import json
import math
import os
import random
import signal
import struct
import subprocess
import sys
import threading
import time

DEFAULTS = dict(
    machines=27,
    each=4,
    zones=3,
    starved=1,
    starved_each=8,
    idle_ids=0,
    rate=200,
    into=4000,
    out=1000,
    hot=0,
    large=0,
    large_kb=200,
    work_us=0,
    publish=0,
    probes=0,
    share=30,
    least_ms=10,
    most_ms=300,
    calm=3,
    seconds=20,
    drain=20,
    memory="256MiB",
    resolution="1600ms",
    verbose=0,
    show="",
    agent="",
    profile="",
    seed=1,
    init="",
)
WAYS = ("others", "in", "out")
SLOTS = 240

LOAD = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <hearsay/hearsay.hpp>
#include <map>
#include <random>
#include <thread>
using namespace hearsay;
using I = std::int64_t;
using Count = std::atomic<I>;
constexpr I kMs = 1'000'000, kSecond = 1000 * kMs;
constexpr int kSlots = 240, kBuckets = 128;
enum Way { kOthers, kIn, kOut, kWays };
struct Board {
  I machines, each, starved, starved_each, rate, into, out, hot, large, large_bytes, work_ns, publish, probes, load_s, most_s;
  Count start, ready, done, open;
  struct { Count sent, refused, not_delivered, unknown, arrived, over_1s, longest, waits[kBuckets]; } tally[kSlots][kWays];
}* board;
I now() { return Clock::now().time_since_epoch().count(); }
I cpu_time() { timespec t{}; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec * kSecond + t.tv_nsec; }
Deadline at(I time) { return Deadline(Duration(time)); }
int slot_of(I time) { return std::clamp<I>((time - board->start) / kSecond, 0, kSlots - 1); }
I healthy() { return board->machines - board->starved; }
// Ids: the healthy machines' workers, dealt out in turn, and then each starved machine's.
WorkerId id_of(I machine, I index) {
  return machine < healthy() ? machine + index * healthy()
                             : healthy() * board->each + (machine - healthy()) * board->starved_each + index;
}
bool is_starved(WorkerId id) { return id >= healthy() * board->each; }
Way way_of(WorkerId from, WorkerId to) { return is_starved(to) ? kIn : is_starved(from) ? kOut : kOthers; }
[[noreturn]] void die(const std::string& why) { std::fprintf(stderr, "load: %s\n", why.c_str()); std::_Exit(1); }
void tell(const char* what, I machine, I began, const char* how = "ok") {
  char line[1000];
  write(1, line, std::snprintf(line, sizeof line, "{\"event\":\"%s\",\"machine\":%ld,\"began\":%.2f,\"took\":%.3f,\"how\":\"%s\"}\n",
                               what, machine, (began - board->start) / 1e9, (now() - began) / 1e9, how));
}
Worker* open_worker(const std::string& name) {
  auto worker = Worker::open({.fleet = "fleet.toml", .name = name, .timeout = std::chrono::seconds(90)});
  if (!worker) die(name + ": " + worker.error().message());
  return worker->release();
}

class Load {
 public:
  Load(std::vector<Worker*> workers, I machine) : workers_(workers), machine_(machine), random_(workers[0]->id() + 1), saves_(workers.size()) {
    const bool starved = machine >= healthy();
    const double hot = starved ? 0 : 1.0 * board->into * board->starved / healthy();
    rate_ = starved ? 1.0 * board->out / board->starved_each : hot + board->rate;
    hot_share_ = hot / std::max(rate_, 1e-9);
    due_ = board->start;
    advance();
    for (auto& save : saves_) save.next = board->start + random_() % kSecond;
  }
  I due() const { return due_; }
  void send(I until, int most) {
    for (int count = 0; due_ <= until && count < most; ++count, advance()) {
      const WorkerId to = std::uniform_real_distribution()(random_) < hot_share_
          ? id_of(healthy() + random_() % board->starved, I(random_() % 100) < board->hot ? 0 : random_() % board->starved_each)
          : id_of(random_() % healthy(), random_() % board->each);
      Worker& from = *workers_[random_() % workers_.size()];
      const bool large = board->large != 0 && random_() % board->large == 0;
      std::memcpy(payload_.data(), &due_, sizeof due_);
      auto& tally = board->tally[slot_of(due_)][way_of(from.id(), to)];
      ++tally.sent;
      ++board->open;
      if (!from.try_send(to, std::span(payload_).first(large ? board->large_bytes : 32 + random_() % 409))) ++tally.refused, --board->open;
    }
    if (until >= chores_at_) chores(until);
  }
  void take(Worker& worker, const Message& message) const {
    I intended = 0;
    std::memcpy(&intended, message.payload.data(), sizeof intended);
    const I time = now(), wait = time - intended;
    const Way way = way_of(message.sender, worker.id());
    auto& tally = board->tally[slot_of(intended)][way];
    ++tally.waits[std::min<int>(4 * std::log2(std::max(1.0, wait / 1e3)), kBuckets - 1)];
    if (wait > tally.longest) tally.longest = wait;
    if (wait > kSecond) ++tally.over_1s;
    ++board->tally[slot_of(time)][way].arrived;
    if (way == kIn && board->work_ns != 0) for (const I end = cpu_time() + board->work_ns; cpu_time() < end;) {}
    std::ignore = worker.confirm(message.id);
  }
  void finish() { for (auto& save : saves_) if (save.awaited.known()) tell("save", machine_, save.began, "never"); }

 private:
  struct Save { I next = 0, began = 0; Stamp awaited; };
  void chores(I time) {
    chores_at_ = time + 50 * kMs;
    for (std::size_t index = 0; index < workers_.size(); ++index) {
      Worker& worker = *workers_[index];
      for (const Outcome& outcome : worker.outcomes()) {
        const I count = outcome.last.number - outcome.first.number + 1;
        board->open -= count;
        if (outcome.fate == Fate::delivered) continue;
        auto& tally = board->tally[slot_of(time)][way_of(worker.id(), outcome.first.receiver)];
        (outcome.fate == Fate::unknown ? tally.unknown : tally.not_delivered) += count;
        std::ignore = worker.dismiss(outcome);
      }
      Save& save = saves_[index];
      if (save.awaited.known() && worker.wait_for_copies(save.awaited, {})) tell("save", machine_, save.began), save.awaited = {};
      if (board->publish == 0 || time < save.next || slot_of(time) >= board->load_s) continue;
      save.next = time + kSecond;
      const auto version = worker.publish(std::span(payload_).first(board->publish));
      if (version && !save.awaited.known() && (machine_ == 0 || machine_ >= healthy())) save.awaited = *version, save.began = now();
    }
  }
  void advance() {
    due_ += rate_ == 0 ? kSlots * kSecond : I(std::exponential_distribution(rate_)(random_) * 1e9);
    if (slot_of(due_) >= board->load_s) due_ = INT64_MAX / 2;
  }
  std::vector<Worker*> workers_;
  I machine_, due_ = 0, chores_at_ = 0;
  double rate_ = 0, hot_share_ = 0;
  std::mt19937_64 random_;
  std::vector<Save> saves_;
  std::vector<std::byte> payload_ = std::vector<std::byte>(1 << 20);
};

// Waits in short steps, so that the run can end. Returns whether it succeeded.
template <class Try> bool persist(Try attempt) { while (board->done == 0) if (attempt(at(now() + 100 * kMs))) return true; return false; }
bool is_loaded() { return board->done == 0 && slot_of(now()) < board->load_s; }
void commit_to_log(Worker* worker, StateLog* log, I machine) {
  for (const std::vector<std::byte> record(4096); is_loaded(); usleep(200'000)) {
    const I began = now();
    if (!persist([&](Deadline by) { return log->append(record, by).has_value(); })) return tell("log", machine, began, "never");
    const Stamp stamp = log->commit().value();
    tell("log", machine, began, persist([&](Deadline by) { return worker->wait_for_copies(stamp, by).has_value(); }) ? "ok" : "never");
  }
}
void resume_again(Worker* worker, I machine) {
  for (; is_loaded(); usleep(200'000)) {
    const I began = now();
    const auto state = worker->resume(at(board->start + (board->load_s + 2) * kSecond));
    tell("resume", machine, began, state ? "ok" : state.error().detail.c_str());
  }
}

void run_machine(I machine) {
  std::vector<Worker*> workers;
  for (I index = 0; index < (machine < healthy() ? board->each : board->starved_each); ++index)
    workers.push_back(open_worker("w" + std::to_string(id_of(machine, index))));
  Worker *logger = nullptr, *resumer = nullptr;
  std::unique_ptr<StateLog> log;
  const auto soon = [] { return at(now() + 60 * kSecond); };
  if (board->probes != 0 && (machine == 0 || machine >= healthy())) {
    logger = open_worker("log" + std::to_string(machine));
    resumer = open_worker("resume" + std::to_string(machine));
    auto opened = logger->open_log(soon());
    if (!opened) die(opened.error().message());
    log = std::move(*opened);
    if (!log->append(as_bytes("x"), soon()) || !logger->wait_for_copies(log->commit().value(), soon()) ||
        !resumer->wait_for_copies(resumer->publish(as_bytes("state")).value(), soon())) die("no first save");
  }
  for (auto* worker : workers) if (board->publish != 0) std::ignore = worker->publish(as_bytes("first"));
  ++board->ready;
  for (; board->start == 0 || now() < board->start; usleep(50'000)) for (auto* worker : workers) std::ignore = worker->try_receive();
  std::vector<std::jthread> threads;
  if (logger) threads.emplace_back(commit_to_log, logger, log.get(), machine), threads.emplace_back(resume_again, resumer, machine);
  if (machine >= healthy()) {
    for (auto* worker : workers) threads.emplace_back([=] {
      Load load({worker}, machine);
      while (board->done == 0) {
        const I time = now();
        load.send(time, 4);
        if (auto message = worker->receive(at(std::min(load.due(), time + 50 * kMs)))) load.take(*worker, *message);
      }
      load.finish();
    });
    return;
  }
  Load load(workers, machine);
  for (; board->done == 0; usleep(8000)) {
    load.send(now(), 4096);
    for (auto* worker : workers) while (auto message = worker->try_receive()) load.take(*worker, *message);
  }
  load.finish();
}

void run_watch() {
  std::vector<std::unique_ptr<Observer>> observers;
  while (board->ready < board->machines) usleep(20'000);
  for (I machine = 0; machine < board->machines; ++machine) {
    auto observer = Observer::open({.fleet = "fleet.toml", .machine = "m" + std::to_string(machine), .awaits_holders = false});
    if (!observer) die(observer.error().message());
    observers.push_back(std::move(*observer));
  }
  for (auto& observer : observers)
    for (Silent s; s = observer->silent(std::chrono::seconds(1)), s.coverage.machines_heard < s.coverage.machines;) usleep(50'000);
  board->start = now() + 3 * kSecond;  // New agents relay only as a last resort for so long.
  std::printf("{\"start\":%ld}\n", board->start.load());
  std::fflush(stdout);
  std::vector<std::map<std::string, I>> last(board->machines);
  int slot = 0;
  for (; slot < board->most_s && (slot < board->load_s + 3 || board->open != 0); ++slot) {
    std::this_thread::sleep_until(at(board->start + (slot + 1) * kSecond));
    std::map<std::string, I> sums[2];
    for (I machine = 0; machine < board->machines; ++machine) {
      const Status status = observers[machine]->status();
      for (const auto& metric : status.metrics) if (metric.value != 0) last[machine][std::string(metric.name)] = metric.value;
      for (const auto& [name, value] : last[machine]) sums[machine >= healthy()][name] += value;
      for (const auto& queue : status.queues) sums[machine >= healthy()]["unread"] += queue.unread;
    }
    std::string line = "{\"slot\":" + std::to_string(slot) + ",\"open\":" + std::to_string(board->open);
    for (int side = 0; side < 2; ++side) {
      line += side ? ",\"starved\":{\"\":0" : ",\"healthy\":{\"\":0";
      for (const auto& [name, value] : sums[side]) line += ",\"" + name + "\":" + std::to_string(value);
      line += "}";
    }
    std::puts((line + "}").c_str());
    std::fflush(stdout);
  }
  board->done = 1;
  for (int one = 0; one < slot; ++one) for (int way = 0; way < kWays; ++way) {
    const auto& t = board->tally[one][way];
    std::printf("{\"slot\":%d,\"way\":%d,\"sent\":%ld,\"refused\":%ld,\"not_delivered\":%ld,\"unknown\":%ld,\"arrived\":%ld,\"over_1s\":%ld,\"longest\":%ld,\"waits\":[",
                one, way, t.sent.load(), t.refused.load(), t.not_delivered.load(), t.unknown.load(), t.arrived.load(), t.over_1s.load(), t.longest / kMs);
    for (int bucket = 0; bucket < kBuckets; ++bucket) std::printf("%s%ld", bucket ? "," : "", t.waits[bucket].load());
    std::printf("]}\n");
  }
}

int main(int count, char** arguments) {
  const int file = open("board", O_RDWR);
  if (file < 0 || ftruncate(file, sizeof(Board)) != 0) die("cannot open the board");
  board = static_cast<Board*>(mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  count > 1 ? run_machine(std::atoi(arguments[1])) : run_watch();
  std::fflush(stdout);
  std::_Exit(0);
}
"""


def give_up(why):
    print("set-up failed:", why, flush=True)
    os._exit(99)


def build(prefix):
    path = os.path.join(os.environ.get("CACHE") or os.getcwd(), "scale_load")
    if (
        not os.path.exists(path)
        and subprocess.run(
            f"g++ -std=c++20 -O2 -w -x c++ - -I{prefix}/include -L{prefix}/lib -lhearsay-client -Wl,-rpath,{prefix}/lib -pthread -o {path}",
            shell=True,
            input=LOAD.encode(),
        ).returncode
    ):
        give_up("the load does not compile")
    return path


def stall(processes, o, begin, is_over, seed):
    """Stops them all together. Returns when `is_over()`."""
    chance = random.Random(seed)
    time.sleep(max(0, begin - time.monotonic()))
    while not is_over():
        length = chance.uniform(o.least_ms, o.most_ms) / 1000
        for kind, span in (
            (signal.SIGSTOP, length),
            (signal.SIGCONT, length * o.share / (100 - o.share)),
        ):
            for process in processes:
                process.send_signal(kind)
            time.sleep(span)


class Result:
    def total(self, way, key, slots=None):
        return sum(
            self.tallies[slot, WAYS.index(way)][key] for slot in slots or range(len(self.samples))
        )

    def wait(self, way, slots, share=0.99):
        """In ms, of those that were accepted."""
        left = share * (self.total(way, "sent", slots) - self.total(way, "refused", slots))
        for bucket in range(128):
            left -= sum(self.tallies[slot, WAYS.index(way)]["waits"][bucket] for slot in slots)
            if left <= 0:
                return round(2 ** ((bucket + 1) / 4) / 1000)
        return math.inf

    def longest(self, way, slots):
        return max(self.tallies[slot, WAYS.index(way)]["longest"] for slot in slots)

    def rise(self, name, slots):
        side, name = ("healthy", name[2:]) if name.startswith("h.") else ("starved", name)
        return self.samples[slots[-1]][side].get(name, 0) - (
            self.samples[slots[0] - 1][side].get(name, 0) if slots[0] else 0
        )

    def times(self, event, starved=True):
        """Of those that began or went on during the stalls."""
        return [
            one
            for one in self.events
            if one["event"] == event
            and (one["machine"] != 0) == starved
            and one["began"] + one["took"] >= self.stalled[0]
        ]

    def failed(self):
        return sum(self.total(way, key) for way in WAYS for key in ("unknown", "not_delivered"))

    def summary(self):
        slots, seconds = self.stalled, len(self.stalled)
        words = [
            f"{way}: {self.total(way, 'arrived', slots) // seconds}/s p50={self.wait(way, slots, .5)} p99={self.wait(way, slots)} "
            f"most={self.longest(way, slots)} over_1s={self.total(way, 'over_1s', slots)} refused={self.total(way, 'refused')} "
            f"unknown={self.total(way, 'unknown')} not_delivered={self.total(way, 'not_delivered')}"
            for way in WAYS
        ]
        for starved in (True, False):
            for event in ("save", "log", "resume"):
                if took := sorted(one["took"] for one in self.times(event, starved)):
                    bad = collections.Counter(
                        one["how"] for one in self.times(event, starved) if one["how"] != "ok"
                    )
                    words.append(
                        f"{'starved' if starved else 'm0'} {event}: n={len(took)} median={took[len(took) // 2]} most={took[-1]} {dict(bad) or ''}"
                    )
        names = "sets_changed bases_missed segments_dropped segments_relayed turns_cut_short resyncs links_opened h.sets_changed h.messages_resent h.segments_resent h.segments_dropped"
        words.append(" ".join(f"{name}={self.rise(name, slots)}" for name in names.split()))
        words.append(
            f"agent_cores={self.cpu[0] / seconds:.2f} workers_cores={self.cpu[1] / seconds:.2f} healthy_cores={self.cpu[2] / seconds:.1f} "
            f"seconds={len(self.samples)} still_open={self.samples[-1]['open']}"
        )
        return "\n".join(words)


def run(prefix, **options):
    o = type(
        "Options",
        (),
        {**DEFAULTS, **{key: type(DEFAULTS[key])(value) for key, value in options.items()}},
    )
    load, home = build(prefix), os.getcwd()
    folder = f"/dev/shm/scale.{os.urandom(4).hex()}"
    os.mkdir(folder)
    os.chdir(folder)
    healthy, load_s = o.machines - o.starved, o.calm + o.seconds
    with open("board", "wb") as board:
        board.write(
            struct.pack(
                "15q",
                o.machines,
                o.each,
                o.starved,
                o.starved_each,
                o.rate,
                o.into,
                o.out,
                o.hot,
                o.large,
                o.large_kb * 1000,
                o.work_us * 1000,
                o.publish,
                o.probes,
                load_s,
                min(load_s + max(o.drain, 3), SLOTS),
            )
        )
    with open("hosts", "w") as hosts:
        for m in range(o.machines):
            print(f"127.0.0.1:{7400 + m} name=m{m} zone=z{m % o.zones}", file=hosts)
    if subprocess.run(
        f"{prefix}/bin/hearsay init --hosts hosts --workers 1 --agent-memory {o.memory} --state-dir {folder}/state "
        f"--run-dir {folder}/run --event-resolution {o.resolution} {o.init}",
        shell=True,
        stdout=subprocess.DEVNULL,
    ).returncode:
        give_up("init")
    homes = [m for _ in range(o.each) for m in range(healthy)] + [
        m for m in range(healthy, o.machines) for _ in range(o.starved_each)
    ]
    listed = [(f"w{id}", m) for id, m in enumerate(homes)]
    listed += [
        (f"{kind}{m}", m)
        for m in [0, *range(healthy, o.machines)]
        for kind in ("log", "resume")
        if o.probes
    ]
    listed += [(f"idle{n}", n % healthy) for n in range(o.idle_ids)]
    write_workers("fleet.toml", listed)

    cores = sorted(os.sched_getaffinity(0))
    rest = cores[:-1] or cores
    cores_of = lambda m: [rest[m % len(rest)]] if m < healthy else cores[-1:]
    start = lambda command, on, **more: subprocess.Popen(
        command.split(), preexec_fn=lambda: os.sched_setaffinity(0, on), **more
    )
    log, events = open("agents.log", "a"), open("events", "a")
    agents = [
        start(
            f"{o.agent or prefix + '/bin/hearsay'} agent -f fleet.toml -m m{m}",
            cores_of(m),
            stderr=log,
        )
        for m in range(o.machines)
    ]
    workers = [
        start(f"{load} {m}", cores_of(m), stdout=events, stderr=log) for m in range(o.machines)
    ]
    watch = start(load, rest, stdout=subprocess.PIPE, stderr=log)
    signal.signal(
        signal.SIGALRM,
        lambda *_: give_up("the run did not end in time: " + open("agents.log").read()[-1500:]),
    )
    signal.alarm(60 + load_s + o.drain)
    cpu_of = (
        lambda processes: sum(
            sum(map(int, open(f"/proc/{p.pid}/stat").read().split()[13:15])) for p in processes
        )
        / 100
    )
    cpus = lambda: [
        cpu_of(agents[healthy:]),
        cpu_of(workers[healthy:]),
        cpu_of(agents[:healthy] + workers[:healthy]),
    ]
    result = Result()
    result.samples, result.tallies, result.stalled, stallers, is_over = (
        [],
        {},
        range(o.calm, load_s),
        [],
        False,
    )
    for line in watch.stdout:
        row = json.loads(line)
        if "start" in row:

            def staller(m):
                os.sched_setaffinity(0, cores[-1:])
                os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -20)
                stall([agents[m], workers[m]], o, row_start + o.calm, lambda: is_over, o.seed + m)

            row_start = row["start"] / 1e9
            stallers = [
                threading.Thread(target=staller, args=(m,))
                for m in range(healthy, o.machines)
                if o.share < 100
            ]
            for one in stallers:
                one.start()
        elif "way" in row:
            is_over = True
            result.tallies[row["slot"], row["way"]] = row
        else:
            result.samples.append(row)
            if row["slot"] == o.calm - 1:
                before = cpus()
            if row["slot"] == o.calm + 3 and o.profile:
                profiler = start(
                    f"perf record -q -F 3000 -g -o {o.profile} -p {agents[-1].pid} sleep {o.seconds - 5}",
                    rest,
                )
            if row["slot"] == load_s - 1:
                result.cpu = [after - earlier for after, earlier in zip(cpus(), before)]
    is_over = True
    for one in stallers:
        one.join()
    if watch.wait() or any(agent.poll() is not None for agent in agents):
        give_up("a process has ended: " + open("agents.log").read()[-1500:])
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline and any(worker.poll() is None for worker in workers):
        time.sleep(0.1)
    if o.profile:
        profiler.wait()
    for process in agents + workers:
        process.kill()
        process.wait()
    signal.alarm(0)
    result.events = [json.loads(line) for line in open("events")]
    result.log = open("agents.log").read()
    os.chdir(home)
    subprocess.run(["rm", "-rf", folder])
    for slot in range(len(result.samples) if o.verbose else 0):
        one = range(slot, slot + 1)
        print(
            f"t={slot}",
            *(
                f"{way}={result.total(way, 'arrived', one)}/{result.longest(way, one)}ms"
                for way in WAYS
            ),
            f"failed={sum(result.total(way, key, one) for way in WAYS for key in ('unknown', 'not_delivered'))}",
            f"open={result.samples[slot]['open']} unread={result.samples[slot]['starved'].get('unread', 0)}",
            *(f"{name}={result.rise(name, one)}" for name in o.show.split(",") if name),
            *(
                f"{event}={max(took)}"
                for event in ("save", "log", "resume")
                if (
                    took := [
                        e["took"]
                        for e in result.times(event)
                        if int(e["began"] + e["took"]) == slot
                    ]
                )
            ),
        )
    return result


def stall_lone_agent(program, cores, share, arguments, figures):
    """One real machine among 499, of which the rest are scripted. For 14 s of the 16 that are measured, it is stalled."""
    arguments = f"--machines 499 --warmup 6 --seconds 16 --idle 1 --silence 20 --no-profile --json --resolution-ms 1600 --cores {cores[1]} {arguments}"
    lone = subprocess.Popen(
        ["taskset", "-c", f"{cores[0]},{cores[1]}", program, *arguments.split()],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    children = lambda: open(f"/proc/{lone.pid}/task/{lone.pid}/children").read().split()
    while len(children()) < 2 + int(
        arguments.split("--workers-each")[1].split()[0]
    ):  # The script comes first.
        time.sleep(0.1)
        if lone.poll() is not None:
            give_up("hearsay-lone-agent has ended")
    real = [
        type(
            "Child",
            (),
            dict(send_signal=staticmethod(lambda kind, pid=int(pid): os.kill(pid, kind))),
        )
        for pid in children()[1:]
    ]
    os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -20)
    begin = time.monotonic() + 9
    stall(
        real,
        type("Options", (), {**DEFAULTS, "share": share}),
        begin,
        lambda: time.monotonic() > begin + 14,
        1,
    )
    report = json.loads(lone.communicate()[0] or give_up("hearsay-lone-agent gave no figures"))
    figures.update({**report["load"], **report["setbacks"]})


def compare_memory(prefix, workers, rate, share):
    """The same load and stalls in 256 and 512 MiB, side by side. Looks for a share of CPU with which only the second keeps up."""
    places = [
        os.environ.get("LONE_AGENT", ""),
        f"{prefix}/bin/hearsay-lone-agent",
        os.environ.get("SOURCE", os.environ.get("OLDPWD", "")) + "/build/bin/hearsay-lone-agent",
    ]
    program = next(filter(os.path.isfile, places), None) or give_up(
        "set LONE_AGENT to a build's bin/hearsay-lone-agent"
    )
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 4:
        give_up("it needs four cores")
    bounds, enough, too_little = (512 if os.environ.get("CONTROL") else 256, 512), None, None
    has_shown = False
    for attempt in range(5):
        if attempt == 4 and not has_shown:
            break
        cores = (
            cores[2:4] + cores[:2]
        )  # Near its limit a run can tip either way, so a gap must show on both pairs of cores.
        tight, ample = pair = {}, {}
        threads = [
            threading.Thread(
                target=stall_lone_agent,
                args=(
                    program,
                    cores[2 * n : 2 * n + 2],
                    share,
                    f"--workers-each {workers} --rate {rate} --agent-mib {bounds[n]}",
                    pair[n],
                ),
            )
            for n in (0, 1)
        ]
        [thread.start() for thread in threads], [thread.join() for thread in threads]
        if not tight or not ample:
            give_up("a run failed")
        line = f"with {share:.0f}% of a core, of {workers * rate} a second: " + "; ".join(
            f"{mib} MiB took in {one['received_per_s']:.0f}, mean wait {one['mean_wait_in_us'] / 1000:.0f} ms, {one['resent_in']:.0f} resent, {one['refused_out']:.0f} refused"
            for mib, one in zip(bounds, pair)
        )
        print(line, flush=True)
        if ample["received_per_s"] < 0.98 * workers * rate or ample["mean_wait_in_us"] > 250_000:
            too_little = share
        elif tight["mean_wait_in_us"] > 3 * ample["mean_wait_in_us"]:
            if has_shown:
                return 1
            has_shown = True
            continue
        else:
            enough = share
        has_shown = False
        share = (
            (enough + too_little) / 2
            if enough and too_little
            else share * (0.8 if enough else 1.25)
        )
    return 0 if enough else 99


def write_workers(path, listed):
    head = open(path).read().partition("\n[workers]\n")[0]
    open(path, "w").write(
        head
        + "\n[workers]\n"
        + "".join(
            f'{name} = {{ id = {id}, machine = "m{m}" }}\n' for id, (name, m) in enumerate(listed)
        )
    )


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    result = run(os.path.abspath(sys.argv[1]), **dict(word.split("=", 1) for word in sys.argv[2:]))
    print(result.summary())
    if os.environ.get("KEEP"):
        open(os.environ["KEEP"], "w").write(result.log)
