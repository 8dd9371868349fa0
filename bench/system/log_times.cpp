// What a log costs: to write it, to save a small commit, and to read it here and elsewhere.
// Usage: log_times [MIB]
#include <sys/resource.h>

#include <hearsay/agent.hpp>

#include "model.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::model {
namespace {

using test::must;

double seconds_of(const std::function<void()>& work) {
  const auto start = Clock::now();
  work();
  return std::chrono::duration<double>(Clock::now() - start).count();
}

void time_saves(const char* what, Worker& worker, const std::function<Stamp()>& make_version) {
  std::vector<double> times(500);
  for (double& time : times)
    time = seconds_of([&] { must(worker.wait_for_copies(make_version(), kNever)); });
  std::ranges::sort(times);
  std::printf("%s is saved: p50 %.1f ms, p99 %.1f ms\n", what, 1e3 * times[times.size() / 2],
              1e3 * times[times.size() * 99 / 100]);
}

void time_read(const char* what, const std::function<std::unique_ptr<LogStream>()>& open) {
  std::size_t bytes = 0;
  const double seconds = seconds_of([&] {
    const std::unique_ptr<LogStream> log = open();
    while (const auto record = must(log->next(kNever))) bytes += record->size();
  });
  std::printf("%s: %.3f s, %.0f MB/s\n", what, seconds, static_cast<double>(bytes) / 1e6 / seconds);
}

void time_all(std::size_t bytes) {
  const test::TempFleet fleet({.machines = 4, .workers = 4});
  std::vector<std::unique_ptr<Agent>> agents;
  for (const MachineEntry& machine : fleet.fleet().machines)
    agents.push_back(must(Agent::start({fleet.file(), machine.name, [](auto, auto) {}})));
  const std::array<std::byte, 100> row{};
  const auto publisher = must(Worker::open({fleet.file(), "w1"}));
  time_saves("a publish", *publisher, [&] { return must(publisher->publish(row)); });

  auto worker = must(Worker::open({fleet.file(), "w0"}));
  auto log = must(worker->open_log(kNever));
  const double seconds = seconds_of([&] {
    for (std::size_t count = 1; count <= bytes / row.size(); ++count) {
      must(log->append(row, kNever));
      if (count % 10'000 == 0) must(log->commit());
    }
    must(worker->wait_for_copies(must(log->commit()), kNever));
  });
  std::printf("rows of 100 bytes are appended and saved: %.3f s, %.0f MB/s\n", seconds,
              static_cast<double>(bytes) / 1e6 / seconds);
  time_saves("a commit of one row", *worker, [&] {
    must(log->append(row, kNever));
    return must(log->commit());
  });
  log.reset();
  time_read("a restart in place", [&] {
    worker.reset();
    worker = must(Worker::open({fleet.file(), "w0"}));
    return must(worker->open_log(kNever));
  });
  // One of them has no copy.
  for (const MachineEntry& machine : fleet.fleet().machines) {
    const auto observer = must(Observer::open({fleet.file(), machine.name}));
    time_read(("a read on " + machine.name).c_str(),
              [&] { return must(observer->read_log(0, kNever)); });
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  std::printf("the peak memory of all agents and workers: %ld MiB\n", usage.ru_maxrss >> 10);
}

}  // namespace
}  // namespace hearsay::model

int main(int argc, char** argv) {
  hearsay::model::time_all((argc > 1 ? std::stoul(argv[1]) : 256) << 20);
}
