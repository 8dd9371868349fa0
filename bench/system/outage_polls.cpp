// Usage: outage_polls [MACHINES [SEED]]
// The share of polls of `silent` and `freshest` that are usable on real agents while three in five
// machines are off, and as they boot again. A usable answer is reliable in view, agrees with what
// the workers record, and calls no machine in reach unheard. Exits with 1 if one was wrong.
#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <hearsay/agent.hpp>
#include <hearsay/worker.hpp>
#include <numeric>
#include <random>

#include "ipc/latch.hpp"
#include "spawn/process.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay {
namespace {

using namespace std::chrono_literals;
using test::must;

constexpr std::size_t kWorkersEach = 8;
constexpr Duration kThreshold = 1s;
constexpr Duration kMostLag = 2s;  // Of a reliable `freshest`, besides its `feed_age`.

// What one machine's process records, in memory that it shares with the asker.
struct Truth {
  std::atomic<Deadline> open_since;
  std::array<Latch<Stamp>, kMaxWorkers> best;  // By subject, among its other workers.
};

// An agent and its workers, each of which sends to a random other ten times a second.
int run_machine(const test::TempFleet& fleet, const MachineEntry& machine, Truth& truth) {
  [[maybe_unused]] const auto agent = must(Agent::start({fleet.file(), machine.name}));
  const std::vector<WorkerEntry>& all = fleet.fleet().workers;
  std::vector<std::unique_ptr<Worker>> workers;
  for (const WorkerEntry& entry : all) {
    if (entry.machine == machine.id)
      workers.push_back(
          must(Worker::open({.fleet = fleet.file(), .name = entry.name, .timeout = 60s})));
  }
  truth.open_since = Clock::now();
  for (std::minstd_rand random(machine.id + 1);; std::this_thread::sleep_for(100ms)) {
    for (const auto& worker : workers) {
      while (const auto message = worker->try_receive()) std::ignore = worker->confirm(message->id);
      std::ignore = worker->outcomes();
      std::ignore = worker->try_send(all[random() % all.size()].id, as_bytes("hello"));
      for (const WorkerEntry& subject : all) {
        const Stamp known = worker->knows(subject.id);
        if (subject.id != worker->id() && known > truth.best[subject.id].live())
          truth.best[subject.id].store(known);
      }
    }
  }
}

struct Score {
  std::size_t polls = 0;
  std::size_t reliable = 0;
  std::size_t usable = 0;
  std::size_t wrong = 0;

  void add(const Coverage& coverage, bool is_right, bool hears_all_in_reach = true) {
    ++polls;
    reliable += coverage.reliable ? 1 : 0;
    usable += coverage.reliable_in_view && is_right && hears_all_in_reach ? 1 : 0;
    wrong += coverage.reliable_in_view && !is_right ? 1 : 0;
  }
  void print(std::string_view phase, std::string_view query) const {
    const auto share = [&](std::size_t count) { return 100.0 * count / polls; };
    fmt::print("| {} | `{}` | {} | {:.2f}% | {:.2f}% | {} |\n", phase, query, polls,
               share(reliable), share(usable), wrong);
  }
};

class Outage {
 public:
  Outage(std::size_t machines, unsigned seed)
      : fleet_({.machines = machines, .workers = kWorkersEach * machines}),
        truths_(static_cast<Truth*>(mmap(nullptr, machines * sizeof(Truth), PROT_READ | PROT_WRITE,
                                         MAP_SHARED | MAP_ANONYMOUS, -1, 0))),
        hosts_(machines),
        random_(seed) {
    if (truths_ == MAP_FAILED) throw std::bad_alloc();
    for (std::size_t id = 0; id < machines; ++id) boot(id);
    asker_ = must(Observer::open({.fleet = fleet_.file(), .machine = "m0", .timeout = 60s}));
    const auto is_up = [&] {
      const Silent answer = asker_->silent(kThreshold);
      return answer.coverage.reliable && answer.workers.empty();
    };
    if (!test::eventually(is_up, 120s)) throw std::runtime_error("the fleet did not start");
  }

  // Returns how many answers were wrong.
  std::size_t run() {
    std::vector<std::size_t> lost(hosts_.size() - 1);
    std::iota(lost.begin(), lost.end(), 1);
    std::ranges::shuffle(lost, random_);
    lost.resize(3 * hosts_.size() / 5);
    for (const std::size_t id : lost) hosts_[id].is_doomed = true;
    fmt::print(
        "| Phase | Query | Polls | Reliable | Usable | Wrong |\n|---|---|---|---|---|---|\n");
    poll_for(10s);
    end_phase("Calm");
    // As with a loss of power, no connection is closed.
    for (const std::size_t id : lost) {
      hosts_[id].process->signal(SIGSTOP);
      hosts_[id].off_since = Clock::now();
      truths_[id].open_since = kNever;
    }
    poll_for(5s);
    end_phase("The first 5 s off");
    poll_for(25s);
    end_phase("The next 25 s");
    for (const std::size_t id : lost) {
      boot(id);
      poll_for(Duration(5s) / lost.size());
    }
    poll_for(10s);
    end_phase("Booting over 5 s, and 10 s on");
    return wrong_;
  }

 private:
  struct Host {
    std::optional<Process> process;
    Deadline off_since = kNever;
    bool is_doomed = false;  // No answer need have what only its workers know.
  };
  // The best that any worker in reach knew of each subject.
  struct Moment {
    Deadline at;
    std::vector<Stamp> best;
  };

  void boot(std::size_t id) {
    const MachineEntry& machine = fleet_.fleet().machines[id];
    hosts_[id].process.reset();
    hosts_[id].off_since = kNever;
    hosts_[id].is_doomed = false;
    std::filesystem::remove_all(fleet_.fleet().run_dir_of(machine));
    Truth& truth = *new (truths_ + id) Truth{kNever, {}};
    hosts_[id].process.emplace([&] { return run_machine(fleet_, machine, truth); },
                               ProcessOptions{.log = fleet_.folder() / "log"});
  }

  [[nodiscard]] MachineId home_of(WorkerId worker) const {
    return fleet_.fleet().workers[worker].machine;
  }
  [[nodiscard]] bool is_off(MachineId id, Deadline now) const {
    return hosts_[id].off_since < now - kThreshold;
  }
  [[nodiscard]] bool is_in_reach(MachineId id, Deadline now) const {
    return truths_[id].open_since.load() < now - kThreshold;
  }

  void note_truth() {
    if (!past_.empty() && Clock::now() - past_.back().at < 100ms) return;
    std::vector<Stamp> best(fleet_.fleet().workers.size());
    for (const MachineEntry& machine : fleet_.fleet().machines) {
      if (hosts_[machine.id].is_doomed || !is_in_reach(machine.id, Clock::now())) continue;
      for (std::size_t q = 0; q < best.size(); ++q)
        best[q] = std::max(best[q], truths_[machine.id].best[q].load());
    }
    past_.push_back({Clock::now(), std::move(best)});
  }

  // Returns whether it calls no machine in reach unheard.
  bool ask_silent() {
    const Deadline asked = Clock::now();
    const Silent answer = asker_->silent(kThreshold);
    std::vector<Cause> causes(fleet_.fleet().workers.size());
    for (const Presence& entry : answer.workers) causes[entry.worker] = entry.cause;
    bool is_right = true;
    bool hears_all = true;
    for (const WorkerEntry& worker : fleet_.fleet().workers) {
      const Cause cause = causes[worker.id];
      if (is_off(worker.machine, asked)) is_right &= cause == Cause::machine_unheard;
      if (!is_in_reach(worker.machine, asked)) continue;
      is_right &= cause == Cause::none || cause == Cause::machine_unheard;
      hears_all &= cause != Cause::machine_unheard;
    }
    silent_.add(answer.coverage, is_right, hears_all);
    return hears_all;
  }

  void ask_freshest(bool hears_all) {
    const auto q = static_cast<WorkerId>(random_() % fleet_.fleet().workers.size());
    const Deadline asked = Clock::now();
    const Freshest answer = asker_->freshest(q);
    const Holder& winner = answer.holders[0];
    const Deadline due = asked - kMostLag - std::min<Duration>(winner.feed_age, 1h);
    const auto later = std::ranges::upper_bound(past_, due, {}, &Moment::at);
    const bool has_best = later == past_.begin() || winner.stamp >= std::prev(later)->best[q];
    // A holder counts as alive for a round trip longer than `silent` has it.
    const bool names_the_dead = std::ranges::any_of(answer.holders, [&](const Holder& one) {
      return is_off(home_of(one.worker), asked - 200ms);
    });
    const bool is_right = !names_the_dead && (has_best || !hears_all);
    freshest_.add(answer.coverage, is_right, hears_all);
    if (is_right || !answer.coverage.reliable_in_view) return;
    fmt::print(stderr, "The answer about w{} {}. It has w{} at event {}, by a feed {} ms old.\n", q,
               names_the_dead ? "names a dead holder" : "lacks the best holder", winner.worker,
               winner.stamp.event, winner.feed_age / 1ms);
  }

  void poll_for(Duration span) {
    for (const Deadline end = Clock::now() + span; Clock::now() < end;
         std::this_thread::sleep_for(10ms)) {
      note_truth();
      const bool hears_all = ask_silent();
      for (int question = 0; question < 10; ++question) ask_freshest(hears_all);
    }
  }

  void end_phase(std::string_view phase) {
    wrong_ += silent_.wrong + freshest_.wrong;
    std::exchange(silent_, {}).print(phase, "silent");
    std::exchange(freshest_, {}).print(phase, "freshest");
    std::fflush(stdout);
  }

  test::TempFleet fleet_;
  Truth* truths_;
  std::vector<Host> hosts_;
  std::mt19937 random_;
  std::unique_ptr<Observer> asker_;
  std::deque<Moment> past_;
  Score silent_;
  Score freshest_;
  std::size_t wrong_ = 0;
};

}  // namespace
}  // namespace hearsay

int main(int argc, char** argv) try {
  hearsay::Outage outage(argc > 1 ? std::stoul(argv[1]) : 50, argc > 2 ? std::stoul(argv[2]) : 1);
  return outage.run() == 0 ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
