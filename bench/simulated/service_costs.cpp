// service_costs: who writes what on the links of a simulated fleet that does the whole job, and
// then has no messages. It reads the links, so it sees what no counter of an agent does.
#include <CLI/CLI.hpp>

#include "fleet/units.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"
#include "sim/world/wire_census.hpp"

namespace hearsay::sim {
namespace {

constexpr Time kStride = 2 * kMillisecond;
constexpr std::size_t kStateBytes = 4096;

struct Options {
  std::size_t machines = 125;
  std::size_t workers_each = 8;
  std::int64_t rate = 500;
  double row_asks = 6;
  std::size_t starved = 0;
  bool nobody_asks = false;
  double warm_up = 3;
  double seconds = 2;
  std::string resolution = "1600ms";
  std::uint64_t seed = 1;
};

Fleet fleet_of(const Options& options) {
  Fleet fleet = make_fleet(options.machines, options.machines * options.workers_each);
  fleet.settings = {.max_message_bytes = 16 << 10, .agent_memory = 1 << 30};
  fleet.settings.event_resolution = parse_duration(options.resolution).value();
  for (MachineEntry& machine : fleet.machines) machine.zone = std::to_string(machine.id % 3);
  return fleet;
}

class Job {
 public:
  explicit Job(const Options& options) : options_(options), rig_(fleet_of(options)) {
    rig_.timeline.random = Random(options.seed);
    for (Computer& from : rig_.computers) {
      from.busy_cores = from.cores = 2;
      for (const Computer& to : rig_.computers) {
        rig_.network.path(from.station, to.station).delay =
            rig_.timeline.random.between(600, 1200) * kMicrosecond;
      }
    }
    if (!rig_.boot(20 * kSecond)) throw std::runtime_error("the fleet did not start");
    rig_.run_for(4 * kSecond);
    for (std::size_t index = 0; index < options.starved; ++index)
      rig_.starve(rig_.computers[index * options.machines / options.starved], 50);
  }

  void run() {
    measure("Nothing has happened yet", 0, 0);
    is_busy_ = is_asking_ = true;
    // As many rows as are kept fresh once the questions have gone on for long.
    const auto lasts = seconds_in(AnswerTuning{}.interest_lasts);
    ask_about_rows(options_.row_asks * lasts);
    make_events();
    measure("The job", options_.rate, options_.warm_up);
    is_busy_ = false;
    measure("No messages, while the coordinator asks", 0, options_.warm_up);
    is_asking_ = false;
    measure("Once questions have lapsed", 0, lasts + 2);
  }

 private:
  void carry(std::int64_t rate, double seconds) {
    const auto count = static_cast<WorkerId>(rig_.workers.size());
    const auto duration = static_cast<Time>(seconds * kSecond);
    std::vector<Load::Flow> flows;
    if (rate != 0) flows.push_back({{0, count}, {0, count}, 236, rate});
    load_.run(flows, duration, rate != 0 ? kStride : 10 * kStride);
  }

  void measure(std::string_view title, std::int64_t rate, double warm_up) {
    if (warm_up != 0) carry(rate, warm_up);
    const WireCensus census(rig_.network);
    const std::clock_t began = std::clock();
    carry(rate, options_.seconds);
    const double each = options_.seconds * static_cast<double>(options_.machines);
    fmt::print("\n{}: {:.1f} ms of simulation for each machine's second\n{}", title,
               1e3 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC / each,
               census.table(each));
    std::fflush(stdout);
  }

  void ask_about_rows(double times) {
    Random& random = rig_.timeline.random;
    const std::size_t count = rig_.workers.size();
    owed_asks_ += times * static_cast<double>(count);
    while (owed_asks_ >= 1) {
      --owed_asks_;
      rig_.computers[random.below(rig_.computers.size())].asked_rows.insert(
          static_cast<WorkerId>(random.below(count)));
    }
  }

  // Each worker publishes once a second, at its own moment. The last machine asks about all.
  void make_events() {
    const auto strides = static_cast<std::size_t>(kSecond / kStride);
    const std::size_t stride = stride_++ % strides;
    for (std::size_t id = stride; is_busy_ && id < rig_.workers.size(); id += strides) {
      const auto worker = static_cast<WorkerId>(id);
      std::ignore = rig_.endpoint(worker).publish(state_, rig_.computer_of(worker).now());
    }
    if (is_busy_) ask_about_rows(options_.row_asks * seconds_in(kStride));
    if (is_asking_ && !options_.nobody_asks && stride == 0)
      rig_.computers.back().asked_rows.insert(kAskedAboutHolders);
    rig_.timeline.after(kStride, [this] { make_events(); });
  }

  Options options_;
  Rig rig_;
  Load load_{rig_};
  std::vector<std::byte> state_{kStateBytes};
  bool is_busy_ = false;
  bool is_asking_ = false;
  std::size_t stride_ = 0;
  double owed_asks_ = 0;
};

}  // namespace
}  // namespace hearsay::sim

int main(int argc, char** argv) {
  hearsay::sim::Options options;
  CLI::App app("Counts records, segments and bytes by kind. 4,000 workers take about 12 GB");
  app.option_defaults()->always_capture_default();
  app.add_option("--machines", options.machines)->check(CLI::PositiveNumber);
  app.add_option("--workers-each", options.workers_each)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate, "Messages a second from each worker")
      ->check(CLI::PositiveNumber);
  app.add_option("--row-asks", options.row_asks, "Calls of knows(p, q) a second by each worker");
  app.add_option("--starved", options.starved, "So many agents are stalled half of the time");
  app.add_flag("--nobody-asks", options.nobody_asks, "No coordinator calls freshest");
  app.add_option("--warm-up", options.warm_up, "Seconds of simulated time before a count");
  app.add_option("--seconds", options.seconds, "Of each count")->check(CLI::PositiveNumber);
  app.add_option("--event-resolution", options.resolution, "Such as 250ms");
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  hearsay::sim::Job(options).run();
}
