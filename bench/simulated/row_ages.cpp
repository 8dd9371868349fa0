// row_ages: how stale `knows(p, q)` gets in a large simulated fleet, and what its rows cost.
#include <CLI/CLI.hpp>
#include <random>

#include "sim/row_history.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim {
namespace {

constexpr Time kStep = 10 * kMillisecond;
constexpr Time kLookEvery = 100 * kMillisecond;

struct Options {
  std::size_t machines = 40;
  std::size_t workers = 4000;
  std::size_t watched = 40;
  std::size_t asked = 0;
  double rate = 1;
  Time seconds = 15;
  std::uint64_t seed = 1;
};

std::uint64_t total(const Rig& rig, std::uint64_t Metrics::*metric) {
  std::uint64_t sum = 0;
  for (const Computer& computer : rig.computers) sum += computer.agent()->metrics().*metric;
  return sum;
}

// Each worker sends to any other at random times, and reads all that comes.
void talk(Rig& rig, double rate, std::mt19937_64& random) {
  const std::size_t count = rig.workers.size();
  const auto anyone = [&] { return static_cast<WorkerId>(random() % count); };
  std::poisson_distribution<> messages(rate * static_cast<double>(count) * seconds(kStep));
  for (int left = messages(random); left > 0; --left) {
    const WorkerId sender = anyone();
    std::ignore = rig.send(sender, anyone(), {});
  }
  rig.run_for(kStep);
  for (std::size_t id = 0; id < count; ++id) {
    while (rig.receive(static_cast<WorkerId>(id))) {
    }
  }
}

int measure(const Options& options) {
  Fleet fleet = make_fleet(options.machines, options.workers);
  // So many workers to a machine need more agent memory. The room for rows is the default's.
  fleet.settings = {.max_message_bytes = 16 << 10, .agent_memory = 1 << 30};
  Rig rig(fleet);
  if (!rig.boot(20 * kSecond)) return 1;
  rig.run_for(kSecond);

  std::mt19937_64 random(options.seed);
  std::map<WorkerId, RowHistory> histories;
  while (histories.size() < std::min(options.watched, options.workers))
    histories.try_emplace(static_cast<WorkerId>(random() % options.workers));
  const ViewReader observer(*rig.computers.back().view(), nullptr);
  const std::uint64_t bytes_before = total(rig, &Metrics::other_row_bytes);
  Time stalest = 0;
  for (Time done = 0; done < options.seconds * kSecond; done += kStep) {
    talk(rig, options.rate, random);
    if (done % kLookEvery != 0) continue;
    for (WorkerId worker = 0; worker < options.asked; ++worker)
      rig.computers.back().asked_rows.insert(worker);
    if (done == options.seconds * kSecond / 2 / kLookEvery * kLookEvery) stalest = 0;
    for (auto& [worker, history] : histories) {
      rig.computers.back().asked_rows.insert(worker);
      stalest = std::max(stalest, history.staleness(rig, worker, observer));
    }
  }
  fmt::print("stalest row {:.1f} s in the second half; rows take {} KB a second a machine\n",
             seconds(stalest),
             (total(rig, &Metrics::other_row_bytes) - bytes_before) / options.machines /
                 options.seconds / 1000);
  return 0;
}

}  // namespace
}  // namespace hearsay::sim

int main(int argc, char** argv) {
  hearsay::sim::Options options;
  CLI::App app("Measures how stale other workers' rows get. 4,000 workers take up to 10 GB");
  app.option_defaults()->always_capture_default();
  app.add_option("--machines", options.machines)->check(CLI::PositiveNumber);
  app.add_option("--workers", options.workers)->check(CLI::PositiveNumber);
  app.add_option("--watched", options.watched, "How many workers' rows to compare, cell by cell");
  app.add_option("--asked", options.asked, "How many further rows are asked about");
  app.add_option("--rate", options.rate, "Messages a second from each worker")
      ->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "Of simulated time")->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  return hearsay::sim::measure(options);
}
