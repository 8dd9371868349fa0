// Prints the waits between healthy workers of a busy fleet in the simulator, second by second.
// Usage: fleet_waits [OPTION=NUMBER...] PHASE[:SECONDS]..., with the names that `main` gives.
#include <map>

#include "sim/world/agent_process.hpp"
#include "sim/world/busy_fleet.hpp"

namespace hearsay::sim {
namespace {

// The mean and the most, over the healthy machines, by which a figure has risen.
class Rise {
 public:
  using Figure = std::function<std::uint64_t(const Computer&)>;

  Rise(const BusyFleet& fleet, Figure figure) : fleet_(fleet), figure_(std::move(figure)) {
    for (const Computer& computer : fleet.rig.computers) before_.push_back(read(computer));
  }
  Rise(const BusyFleet& fleet, std::uint64_t Metrics::*metric)
      : Rise(fleet, [metric](const Computer& one) { return one.agent()->metrics().*metric; }) {}

  [[nodiscard]] std::string text() const {
    std::uint64_t sum = 0;
    std::uint64_t most = 0;
    for (const Computer& computer : fleet_.rig.computers) {
      const bool is_new = computer.agent_started_at >= since_;
      const std::uint64_t rise = read(computer) - (is_new ? 0 : before_[computer.index()]);
      sum += rise;
      most = std::max(most, rise);
    }
    return fmt::format("{}/{}", sum / std::ranges::count(fleet_.faulty, false), most);
  }

 private:
  [[nodiscard]] std::uint64_t read(const Computer& computer) const {
    return fleet_.faulty[computer.index()] ? 0 : figure_(computer);
  }

  const BusyFleet& fleet_;
  Figure figure_;
  Time since_ = fleet_.rig.timeline.now();
  std::vector<std::uint64_t> before_;
};

void run_second(BusyFleet& fleet, std::string_view name, double factor) {
  const std::vector<std::pair<std::string_view, Rise>> rises{
      {"cpu", {fleet, [](const Computer& one) { return one.processor.used / kMillisecond; }}},
      {"bytes", {fleet, &Metrics::bytes_sent}},
      {"leaving", {fleet, &Metrics::zone_exit_bytes}},
      {"frames", {fleet, &Metrics::frames_sent}},
      {"relayed", {fleet, &Metrics::segments_relayed}},
      {"rerouted", {fleet, &Metrics::segments_rerouted}},
      {"resent", {fleet, &Metrics::segments_resent}},
      {"dropped", {fleet, &Metrics::segments_dropped}},
      {"resets", {fleet, &Metrics::resyncs}},
      {"late", {fleet, &Metrics::links_suspected}},
      {"opened", {fleet, &Metrics::links_opened}}};
  const BusyFleet::Result result = fleet.run(kSecond, factor);
  const auto ms = [&](std::size_t percent) { return 1e3 * seconds_in(result.wait_at(percent)); };
  const std::vector<Time>& others = result.other_waits;
  fmt::print("{:7} p50 {:.1f} p95 {:.0f} p99 {:.0f} most {:.0f} refused {} failed {};", name,
             ms(50), ms(95), ms(99), ms(100), result.refused, result.failed);
  fmt::print(" others: {} p99 {} refused {} failed {};", others.size(),
             others.empty() ? 0 : others[others.size() * 99 / 100] / kMillisecond,
             result.others_refused, result.others_failed);
  fmt::print(" unreliable {:.2f}%;", 100.0 * static_cast<double>(result.unreliable_polls) /
                                         static_cast<double>(result.polls));
  for (const auto& [label, rise] : rises) fmt::print(" {} {}", label, rise.text());
  std::map<std::uint64_t, std::size_t> cycles;
  for (const Computer& computer : fleet.rig.computers) {
    if (computer.agent() != nullptr) ++cycles[computer.agent()->metrics().frame_cycle_microseconds];
  }
  for (const auto& [cycle, count] : cycles) fmt::print(" {}x{}us", count, cycle);
  fmt::print("\n");
  std::fflush(stdout);
}

}  // namespace
}  // namespace hearsay::sim

int main(int argc, char** argv) {
  using namespace hearsay::sim;
  BusyFleet::Options options;
  std::size_t growth = 1;  // The machines that each second of `grow` adds.
  const std::map<std::string, std::size_t*> numbers{
      {"machines", &options.machines},
      {"workers", &options.workers_each},
      {"zones", &options.zones},
      {"cores", &options.cores},
      {"rate", &options.rate},
      {"weight", &options.weight},
      {"slowness", &options.slowness},
      {"measured", &options.measured},
      {"halved", &options.halved},
      {"stalling", &options.stalling},
      {"stall_ms", &options.stall_ms},
      {"start_ms", &options.start_ms},
      {"tunnels", &options.slow_tunnels},
      {"faulty", &options.faulty_percent},
      {"round_trip_us", &options.round_trip_us},
      {"faulty_zones", &options.faulty_zones},
      {"seed", &options.seed},
      {"growth", &growth},
      {"largest_square", &options.tuning.network.shape.largest_square},
      {"largest_cube", &options.tuning.network.shape.largest_cube}};
  double factor = 1;
  const std::map<std::string, std::function<void(BusyFleet&)>> phases{
      {"calm", [&](BusyFleet&) { factor = 1; }},
      {"peak", [&](BusyFleet&) { factor = 1.4; }},
      {"cut", [](BusyFleet& fleet) { fleet.change_cuts(1, 1); }},
      {"heal", [](BusyFleet& fleet) { fleet.change_cuts(-1, -1); }},
      {"mute", [](BusyFleet& fleet) { fleet.change_cuts(0, 1); }},
      {"unmute", [](BusyFleet& fleet) { fleet.change_cuts(0, -1); }},
      {"grow", [](BusyFleet&) {}},
      {"upgrade", &BusyFleet::upgrade_batch},
      {"upgrade_faulty", &BusyFleet::upgrade_faulty},
      {"off", &BusyFleet::cut_power},
      {"on", &BusyFleet::restore_power}};

  std::optional<BusyFleet> fleet;
  for (const std::string& word : std::vector<std::string>(argv + 1, argv + argc)) {
    const std::string name = word.substr(0, word.find_first_of("=:"));
    const std::size_t number = name == word ? 1 : std::stoul(word.substr(name.size() + 1));
    if (name == "shun_ms") {
      options.tuning.network.routes.shun_after =
          static_cast<hearsay::Time>(number) * hearsay::kMillisecond;
    } else if (name == "round_ms") {
      options.tuning.transport.resumption_round =
          static_cast<hearsay::Time>(number) * hearsay::kMillisecond;
    } else if (numbers.contains(name) && !fleet) {
      *numbers.at(name) = number;
    } else if (phases.contains(name)) {
      if (!fleet) fleet.emplace(options);
      phases.at(name)(*fleet);
      for (std::size_t count = 0; count < number; ++count) {
        if (name == "grow") fleet->add_machines(growth);
        run_second(*fleet, name, factor);
      }
    } else {
      fmt::print(stderr, "{} is neither a phase, nor an option before the first phase\n", name);
      return 2;
    }
  }
}
