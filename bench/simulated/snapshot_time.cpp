// snapshot_time: how long a whole snapshot takes in a busy simulated fleet, beside its messages.
#include <CLI/CLI.hpp>
#include <numeric>

#include "sim/world/busy_fleet.hpp"
#include "sim/world/fetch_process.hpp"

namespace hearsay::sim {
namespace {

double milliseconds(Time time) { return static_cast<double>(time) / kMillisecond; }

void measure(const BusyFleet::Options& options, std::size_t state_bytes, std::size_t states) {
  BusyFleet fleet(options);
  Rig& rig = fleet.rig;
  std::vector<WorkerId> all(rig.workers.size());
  std::iota(all.begin(), all.end(), 0);
  const std::vector<std::byte> state(state_bytes);
  for (const WorkerId q : all) {
    rig.endpoint(q).publish(state, rig.computer_of(q).now()).value();
    rig.workers[q]->ring_if_needed();
  }
  fleet.run(kSecond);
  // A small fleet stands in for a large one by giving each of its states several times.
  while (all.size() < states) all.push_back(all[all.size() - rig.workers.size()]);

  for (std::size_t asker = 0; asker < 3; ++asker) {
    FetchProcess snapshot(rig.computers[asker], all);
    const Time began = rig.timeline.now();
    Time ended = 0;
    const std::function<void()> read = [&] {
      while (snapshot.poll()) continue;
      if (snapshot.is_done()) ended = rig.timeline.now();
      if (ended == 0) rig.timeline.after(kMillisecond, read);
    };
    read();
    std::vector<Time> waits;
    while (ended == 0) std::ranges::copy(fleet.run(100 * kMillisecond).waits, back_inserter(waits));
    std::ranges::sort(waits);
    fmt::print("snapshot {:.0f} ms; messages meanwhile: p50 {:.1f} ms, p99 {:.1f} ms\n",
               milliseconds(ended - began), milliseconds(waits.at(waits.size() / 2)),
               milliseconds(waits.at(waits.size() * 99 / 100)));
  }
}

}  // namespace
}  // namespace hearsay::sim

int main(int argc, char** argv) try {
  hearsay::sim::BusyFleet::Options options{.machines = 125,
                                           .workers_each = 2,
                                           .rate = 500,
                                           .slow_tunnels = 3,
                                           .faulty_percent = 0,
                                           .round_trip_us = 12000};
  std::size_t state_bytes = 4096;
  std::size_t states = 4000;
  CLI::App app("Times snapshots of a busy simulated fleet");
  app.option_defaults()->always_capture_default();
  app.add_option("--machines", options.machines)->check(CLI::Range(3, 1000));
  app.add_option("--workers-each", options.workers_each);
  app.add_option("--round-trip-us", options.round_trip_us);
  app.add_option("--slow-tunnels", options.slow_tunnels);
  app.add_option("--state-bytes", state_bytes);
  app.add_option("--states", states);
  CLI11_PARSE(app, argc, argv);
  hearsay::sim::measure(options, state_bytes, states);
} catch (const std::exception& error) {
  std::fprintf(stderr, "snapshot_time: %s\n", error.what());
  return 1;
}
