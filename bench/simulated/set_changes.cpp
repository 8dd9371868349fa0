// set_changes: how long a simulated fleet's sets take to settle when one of its three zones loses
// power and returns, and what messages and saves between the other machines notice of that.
#include <CLI/CLI.hpp>

#include "protocol/record/record_service.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim {
namespace {

constexpr Time kStride = 5 * kMillisecond;

class Trial {
 public:
  Trial(const Fleet& fleet, std::size_t state_bytes) : rig_(fleet), state_(state_bytes) {
    for (Computer& computer : rig_.computers) computer.busy_cores = computer.cores = 2;
    for (const WorkerEntry& worker : fleet.workers) {
      if (!goes(worker.machine) && probes_.size() < 64) probes_.push_back({worker.id});
    }
  }

  void run() {
    if (!rig_.boot(20 * kSecond)) throw std::runtime_error("the fleet did not start");
    rig_.run_for(3 * kSecond);
    for (std::size_t id = 0; id < rig_.workers.size(); ++id) publish(static_cast<WorkerId>(id));
    watch("first saves", 0);
    watch("calm", 2 * kSecond);
    for (std::size_t id = 0; id < rig_.workers.size(); ++id) {
      if (goes(id % rig_.computers.size())) rig_.workers[id].reset();
    }
    for (Computer& computer : rig_.computers) {
      if (goes(computer.index())) computer.power_off();
    }
    watch("zone lost", 3 * kSecond);
    for (Computer& computer : rig_.computers) {
      if (!goes(computer.index())) continue;
      computer.power_on();
      if (!computer.start_agent()) throw std::runtime_error("an agent did not start");
    }
    watch("zone back", 4 * kSecond);
  }

 private:
  // A worker that sends, receives and saves throughout.
  struct Probe {
    WorkerId id = 0;
    std::optional<Time> published_at = {};
  };

  static bool goes(std::size_t machine) { return machine % 3 == 0; }

  void publish(WorkerId id) {
    if (state_.empty()) return;
    rig_.endpoint(id).publish(state_, rig_.computer_of(id).now()).value();
    rig_.workers[id]->ring_if_needed();
  }

  // Whether every set has three named members that run, in as many zones as there are.
  [[nodiscard]] bool is_settled() const {
    const FleetRecord& record = rig_.computers[1].agent()->record().current();
    return state_.empty() || std::ranges::all_of(record.workers, [&](const RecordedWorker& worker) {
             unsigned zones = 0;
             for (const MachineId member : worker.set.members()) {
               const AgentProcess* agent = rig_.computers[member].agent();
               if (agent == nullptr || !record.is_named(worker.set, member, agent->record().life()))
                 return false;
               zones |= 1U << member % 3;
             }
             return std::popcount(zones) == (rig_.computers[0].station.powered ? 3 : 2);
           });
  }

  void work(Probe& probe) {
    const Time now = rig_.timeline.now();
    Random& random = rig_.timeline.random;
    while (const Result<Message> message = rig_.receive(probe.id)) {
      message_waits_.push_back(now - Reader(message->payload).fixed<Time>());
    }
    if (random.one_in(20))
      rig_.send(probe.id, random.pick(probes_).id, std::as_bytes(std::span(&now, 1))).value();
    const StateWriter& state = rig_.endpoint(probe.id).state();
    if (probe.published_at) longest_save_ = std::max(longest_save_, now - *probe.published_at);
    if (probe.published_at && state.is_copied(state.published())) probe.published_at.reset();
    if (probe.published_at || state_.empty() || !random.one_in(40)) return;
    publish(probe.id);
    probe.published_at = now;
  }

  [[nodiscard]] std::uint64_t sum(std::uint64_t Metrics::*metric) const {
    std::uint64_t total = 0;
    for (const Computer& computer : rig_.computers) {
      if (computer.agent() != nullptr) total += computer.agent()->metrics().*metric;
    }
    return total;
  }

  void watch(std::string_view phase, Time least) {
    const Time began_at = rig_.timeline.now();
    const FleetRecord& record = rig_.computers[1].agent()->record().current();
    const EntryNumber entry = record.entry;
    const std::uint64_t changes = sum(&Metrics::sets_changed);
    Time unsettled_for = 0;
    message_waits_.clear();
    longest_save_ = 0;
    const auto step = [&] {
      for (Probe& probe : probes_) work(probe);
      const Time passed = rig_.timeline.now() - began_at;
      if (is_settled()) return passed >= least;
      unsettled_for = passed;
      return false;
    };
    const bool has_settled = rig_.run_until(step, 15 * kSecond, kStride);
    std::ranges::sort(message_waits_);
    message_waits_.resize(std::max<std::size_t>(1, message_waits_.size()));
    fmt::print(
        "{}: {} after {:.2f} s, with {} changes in {} entries. Messages: p99 {} ms, worst {}. "
        "Saves: worst {} ms\n",
        phase, has_settled ? "settled" : "NOT SETTLED", seconds(unsettled_for),
        sum(&Metrics::sets_changed) - changes, record.entry - entry,
        message_waits_[message_waits_.size() * 99 / 100] / kMillisecond,
        message_waits_.back() / kMillisecond, longest_save_ / kMillisecond);
    std::fflush(stdout);
  }

  Rig rig_;
  std::vector<std::byte> state_;
  std::vector<Probe> probes_;
  std::vector<Time> message_waits_;
  Time longest_save_ = 0;
};

}  // namespace
}  // namespace hearsay::sim

int main(int argc, char** argv) {
  using namespace hearsay;
  std::size_t machines = 125;
  std::size_t workers = 1000;
  std::size_t state_bytes = 2000;
  CLI::App app("Measures the changes of set while a zone of a simulated fleet goes and returns");
  app.add_option("--machines", machines)->check(CLI::Range(6, 4096));
  app.add_option("--workers", workers)->check(CLI::Range(2, 32768));
  app.add_option("--state-bytes", state_bytes, "0 for a fleet that saves nothing")
      ->check(CLI::Range(0, 65536));
  CLI11_PARSE(app, argc, argv);

  Fleet fleet = sim::make_fleet(machines, workers);
  for (MachineEntry& machine : fleet.machines) machine.zone = std::to_string(machine.id % 3);
  fleet.settings = {.max_message_bytes = 16 << 10, .agent_memory = 1 << 30};
  sim::Trial(fleet, state_bytes).run();
}
