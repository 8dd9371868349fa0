// whole_job: what knowledge costs in a large simulated fleet whose messages take as long as on real
// machines. The simulator's clocks leave out the work, so the waits are those of slots and links.
#include <CLI/CLI.hpp>

#include "fleet/units.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim {
namespace {

constexpr Time kStride = kMillisecond;

struct Options {
  std::size_t machines = 125;
  std::size_t workers = 4000;
  std::size_t zones = 0;
  std::int64_t rate = 500;
  double tick_rate = 0;
  std::size_t publish = 0;
  double delay_ms = 3;
  std::string resolution;
  double seconds = 0.8;
  unsigned periods = 4;
  std::uint64_t seed = 1;
};

Fleet fleet_of(const Options& options) {
  Fleet fleet = make_fleet(options.machines, options.workers);
  fleet.settings = {.max_message_bytes = 16 << 10, .agent_memory = 1 << 30};
  if (!options.resolution.empty())
    fleet.settings.event_resolution = parse_duration(options.resolution).value();
  for (MachineEntry& machine : fleet.machines) {
    if (options.zones != 0) machine.zone = std::to_string(machine.id % options.zones);
  }
  return fleet;
}

class Job {
 public:
  explicit Job(const Options& options)
      : options_(options), rig_(fleet_of(options)), state_(options.publish) {
    rig_.timeline.random = Random(options.seed);
    const auto delay = static_cast<Time>(options.delay_ms * kMillisecond);
    for (Computer& from : rig_.computers) {
      from.busy_cores = from.cores = 2;
      for (const Computer& to : rig_.computers) {
        rig_.network.path(from.station, to.station).delay =
            rig_.timeline.random.between(delay / 2, delay * 3 / 2);
      }
    }
    if (!rig_.boot(20 * kSecond)) throw std::runtime_error("the fleet did not start");
    rig_.run_for(4 * kSecond);
    make_events();
  }

  void run_period() {
    const auto count = static_cast<WorkerId>(options_.workers);
    const Metrics before = totals();
    const std::clock_t began = std::clock();
    const Load::Result result = load_.run({{{0, count}, {0, count}, 236, options_.rate}},
                                          static_cast<Time>(options_.seconds * kSecond), kStride);
    const double cpu_us = 1e6 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
    const Metrics after = totals();
    const auto rise = [&](std::uint64_t Metrics::*figure) {
      return static_cast<double>(after.*figure - before.*figure);
    };
    const double hops = rise(&Metrics::message_hops);
    const double messages = rise(&Metrics::messages_accepted);
    fmt::print(
        "p50 {:.1f} p99 {:.1f} ms; bytes a hop {:.0f} = differences {:.0f} + bases {:.0f} + "
        "machine rows {:.0f} + "
        "other rows {:.0f} + bulletins {:.0f}, of {:.0f}; exact {:.2f}%; resolution {} ms; "
        "CPU a message {:.1f} us; refused {} failed {} resent {}\n",
        1e3 * seconds_in(result.wait_at(50)), 1e3 * seconds_in(result.wait_at(99)),
        rise(&Metrics::knowledge_bytes) / hops, rise(&Metrics::difference_bytes) / hops,
        rise(&Metrics::base_bytes) / hops, rise(&Metrics::machine_row_bytes) / hops,
        rise(&Metrics::other_row_bytes) / hops, rise(&Metrics::bulletin_bytes) / hops,
        rise(&Metrics::bytes_sent) / hops, 100 * rise(&Metrics::messages_exact) / messages,
        rig_.computers[0].view()->header->event_resolution.load() / kMillisecond, cpu_us / messages,
        result.refused, result.failed, rise(&Metrics::messages_resent));
    if (const double exits = rise(&Metrics::zone_exit_messages); exits != 0) {
      fmt::print(
          "  bytes beyond the payload for each message that leaves its zone {:.0f}\n",
          (rise(&Metrics::zone_exit_bytes) - rise(&Metrics::zone_exit_payload_bytes)) / exits);
    }
    if (!savings_.empty()) {
      std::ranges::sort(savings_);
      fmt::print("  saving a version: p50 {:.1f} p99 {:.1f} ms; {:.1f} versions a sync\n",
                 1e3 * seconds_in(savings_[savings_.size() / 2]),
                 1e3 * seconds_in(savings_[savings_.size() * 99 / 100]),
                 (rise(&Metrics::states_published) + rise(&Metrics::copies_sent)) /
                     rise(&Metrics::copy_syncs));
      savings_.clear();
    }
    std::fflush(stdout);
  }

 private:
  // Each worker publishes once a second at its own moment, and ticks at random.
  void make_events() {
    const auto strides = static_cast<std::size_t>(kSecond / kStride);
    for (std::size_t id = stride_++ % strides; id < options_.workers; id += strides) {
      const auto worker = static_cast<WorkerId>(id);
      if (state_.empty()) continue;
      std::ignore = rig_.endpoint(worker).publish(state_, rig_.computer_of(worker).now());
      unsaved_.emplace_back(worker, rig_.timeline.now());
    }
    std::erase_if(unsaved_, [&](const auto& one) {
      const StateWriter& state = rig_.endpoint(one.first).state();
      if (!state.is_copied(state.published())) return false;
      savings_.push_back(rig_.timeline.now() - one.second);
      return true;
    });
    owed_ticks_ += options_.tick_rate * static_cast<double>(options_.workers) * seconds_in(kStride);
    while (owed_ticks_ >= 1) {
      --owed_ticks_;
      const auto worker = static_cast<WorkerId>(rig_.timeline.random.below(options_.workers));
      rig_.endpoint(worker).tick(rig_.computer_of(worker).now());
    }
    rig_.timeline.after(kStride, [this] { make_events(); });
  }

  [[nodiscard]] Metrics totals() const {
    Metrics sum;
#define HEARSAY_SUM(name, is_counter, help) sum.name = load_.total(&Metrics::name);
    HEARSAY_METRICS(HEARSAY_SUM)
#undef HEARSAY_SUM
    return sum;
  }

  Options options_;
  Rig rig_;
  Load load_{rig_};
  std::vector<std::byte> state_;
  std::vector<std::pair<WorkerId, Time>> unsaved_;  // With when each published.
  std::vector<Time> savings_;
  std::size_t stride_ = 0;
  double owed_ticks_ = 0;
};

}  // namespace
}  // namespace hearsay::sim

int main(int argc, char** argv) {
  hearsay::sim::Options options;
  CLI::App app("Measures the bytes and CPU of knowledge. 4,000 workers take about 12 GB");
  app.option_defaults()->always_capture_default();
  app.add_option("--machines", options.machines)->check(CLI::PositiveNumber);
  app.add_option("--workers", options.workers)->check(CLI::PositiveNumber);
  app.add_option("--zones", options.zones, "Deal the machines in turn to so many zones");
  app.add_option("--rate", options.rate, "Messages a second from each worker")
      ->check(CLI::PositiveNumber);
  app.add_option("--tick-rate", options.tick_rate, "Calls of tick a second by each worker");
  app.add_option("--publish", options.publish, "Bytes that each worker publishes once a second");
  app.add_option("--delay-ms", options.delay_ms, "Of a typical link, one way");
  app.add_option("--event-resolution", options.resolution, "Such as 250ms");
  app.add_option("--seconds", options.seconds, "Of simulated time in each line of figures");
  app.add_option("--periods", options.periods, "How many lines");
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  hearsay::sim::Job job(options);
  for (unsigned period = 0; period < options.periods; ++period) job.run_period();
}
