// Prints the waits between healthy workers of a grid in the simulator, calm and through faults.
// Usage: routing_waits MACHINES CORES RATE [VARIANT...], with the variants that `main` names.
#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim {
namespace {

class Trial {
 public:
  Trial(WorkerId machines, unsigned cores, std::int64_t rate, const Tuning& tuning)
      : rig_(make_fleet(machines, machines)) {
    for (Computer& from : rig_.computers) {
      (rig_.timeline.random.one_in(3) ? faulty_ : healthy_).push_back(from.index());
      from.cores = cores;
      from.tuning = tuning;
      from.busy_cores = cores;
      for (const Computer& to : rig_.computers) {
        rig_.network.path(from.station, to.station).delay =
            rig_.timeline.random.between(500 * kMicrosecond, kMillisecond);
      }
    }
    for (const WorkerId from : healthy_) {
      for (const WorkerId to : healthy_)
        flows_.push_back({{from, from + 1}, {to, to + 1}, 200, rate / std::ssize(healthy_)});
    }
    if (!rig_.boot()) throw std::runtime_error("the fleet did not start");
    rig_.run_for(4 * kSecond);
  }

  // As a busy host does to a virtual machine: four of them run for half of the time.
  void steal_from_some() {
    for (std::size_t index = 0; index < 4; ++index) steal_from(rig_.computers[healthy_[index * 7]]);
  }

  // The healthy also send to the others, and each agent has only this share of a core.
  void add_crossing_load(std::int64_t rate, std::int64_t thousandths) {
    for (Computer& computer : rig_.computers) computer.processor.thousandths = thousandths;
    send_crossing(rate);
  }

  void run() {
    phase("warm");
    phase("calm");
    change_cuts(&Rig::cut);
    for (int count = 0; count < 4; ++count) phase("split");
    change_cuts(&Rig::mend);
    for (int count = 0; count < 3; ++count) phase("healed");
    rig_.computers[faulty_[0]].pause_agent(true);
    phase("frozen");
    rig_.computers[faulty_[0]].pause_agent(false);
    phase("thawed");
    for (const WorkerId index : faulty_) rig_.computers[index].ask_agent_to_stop();
    phase("stopped");
    phase("stopped");
    for (const WorkerId index : faulty_) std::ignore = rig_.computers[index].start_agent();
    for (int count = 0; count < 4; ++count) phase("back");
  }

 private:
  // They bear a time in the future, so that their waits can be left out.
  void send_crossing(std::int64_t rate) {
    const std::array<Time, 25> payload{kEndOfTime / 2};
    const auto send = [&](WorkerId from, WorkerId to) {
      std::ignore = rig_.send(from, to, std::as_bytes(std::span(payload)));
    };
    for (const WorkerId from : healthy_) {
      const WorkerId to = rig_.timeline.random.pick(faulty_);
      send(from, to);
      send(to, from);
    }
    rig_.timeline.after(kSecond / rate, [this, rate] { send_crossing(rate); });
  }

  void steal_from(Computer& computer) {
    computer.pause_agent(!computer.station.paused);
    const Time span = rig_.timeline.random.between(5 * kMillisecond, 50 * kMillisecond);
    if (computer.station.paused) computer.processor.withheld += span * computer.cores;
    rig_.timeline.after(span, [this, &computer] { steal_from(computer); });
  }

  void change_cuts(void (Rig::*change)(const Computer&, const Computer&)) {
    for (const WorkerId near : healthy_) {
      for (const WorkerId far : faulty_) (rig_.*change)(rig_.computers[near], rig_.computers[far]);
    }
  }

  void phase(std::string_view name) {
    const auto totals = [&] {
      std::array<std::uint64_t, 4> sums{};
      for (const WorkerId index : healthy_) {
        const Metrics& metrics = rig_.computers[index].agent()->metrics();
        sums[0] += metrics.frames_sent;
        sums[1] += metrics.segments_rerouted;
        sums[2] += metrics.segments_resent;
        sums[3] += metrics.segments_dropped;
      }
      return sums;
    };
    const auto before = totals();
    Load::Result result = load_.run(flows_, kSecond, 250 * kMicrosecond);
    const auto after = totals();
    const std::size_t all = result.waits.size();
    std::erase_if(result.waits, [](Time wait) { return wait < 0; });
    const auto ms = [&](std::size_t percent) { return 1e3 * seconds_in(result.wait_at(percent)); };
    fmt::print(
        "{:8} {:6} crossed; ms: p50 {:.1f} p90 {:.1f} p99 {:.1f} most {:.1f}; frames a machine {} "
        "rerouted {} "
        "resent {} "
        "dropped {} refused {} failed {}\n",
        name, all - result.waits.size(), ms(50), ms(90), ms(99), ms(100),
        (after[0] - before[0]) / healthy_.size(), after[1] - before[1], after[2] - before[2],
        after[3] - before[3], result.refused, result.failed);
  }

  Rig rig_;
  Load load_{rig_};
  std::vector<WorkerId> healthy_;
  std::vector<WorkerId> faulty_;  // About a third, drawn at random.
  std::vector<Load::Flow> flows_;
};

}  // namespace
}  // namespace hearsay::sim

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() < 3) {
    fmt::print(stderr, "Usage: routing_waits MACHINES CORES RATE [VARIANT...]\n");
    return 2;
  }
  hearsay::Tuning tuning;
  tuning.network.routes.rotate = std::ranges::count(words, "fixed-order") == 0;
  if (std::ranges::count(words, "no-copies") != 0) tuning.network.routes.kept_bytes = 0;
  if (std::ranges::count(words, "no-handicap") != 0) tuning.network.cpu.handicap_share = 2;
  if (std::ranges::count(words, "early-copies") != 0)
    tuning.network.routes.answer_within = 2 * hearsay::kMillisecond;
  hearsay::sim::Trial trial(std::stoi(words[0]), std::stoi(words[1]), std::stoi(words[2]), tuning);
  if (std::ranges::count(words, "stolen") != 0) trial.steal_from_some();
  if (std::ranges::count(words, "crossing") != 0)
    trial.add_crossing_load(std::stoi(words[2]) / 2, 250);
  trial.run();
}
