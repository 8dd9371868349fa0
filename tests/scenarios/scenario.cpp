#include "scenario.hpp"

#include <sys/stat.h>

#include <fstream>

#include "check/verdict.hpp"

namespace hearsay::chaos {

namespace fs = std::filesystem;

bool full_size() { return std::getenv("HEARSAY_FULL_SIZE") != nullptr; }

std::uint64_t allocated_bytes(const fs::path& folder) {
  constexpr std::uint64_t kBlockBytes = 512;
  std::uint64_t bytes = 0;
  for (const fs::path& file : fs::recursive_directory_iterator(folder)) {
    if (struct stat info{}; stat(file.c_str(), &info) == 0) bytes += info.st_blocks * kBlockBytes;
  }
  return bytes;
}

int in_child(const std::function<void()>& body) {
  return Process([&] {
           body();
           std::fflush(stdout);
           return testing::Test::HasFailure() ? 1 : 0;
         })
      .wait();
}

void Scenario::start(LocalFleetOptions options, WorkerId busy) {
  options.recorded.emplace();
  for (std::size_t id = 0; id < options.plan.workers; ++id) {
    if (id < busy) options.recorded->insert(id);
    if (id >= busy) circumstances_.driven_workers.insert(id);
  }
  circumstances_.exempt_workers = circumstances_.driven_workers;
  options.load.receivers = busy;
  options.load.linger = 2;
  fleet_.emplace(std::move(options));
  for (const auto& [machine, host] : fleet().hosts()) {
    fleet().tend();
    const auto observer = observe(machine);
    const bool ready = until([&] {
      const Status status = observer->status();
      const auto is_up = [&](WorkerId id) {
        const Presence presence = observer->presence(id);
        return presence.incarnation != 0 && presence.cause == Cause::none;
      };
      WorkerId up = 0;
      while (up < busy && is_up(up)) ++up;
      // Until then, two machines of three cannot do without the third.
      const bool is_founded =
          status.metric("record_entry") != 0 && status.metric("record_witnesses_in_doubt") == 0;
      return status.state == AgentState::running && status.coverage.reliable && is_founded &&
             status.coverage.machines_heard == status.coverage.machines && up == busy;
    });
    if (!ready) throw std::runtime_error(fmt::format("machine {} never became ready", machine));
  }
}

const std::vector<Life>& Scenario::lives() {
  if (lives_) return *lives_;
  if (calm_from_) {
    constexpr Micros kShortestCalm = 2 * kSecond;
    std::ignore = until([&] { return wall_now() >= *calm_from_ + kShortestCalm; });
    circumstances_.calm = wall_now() - *calm_from_;
  }
  for (const auto& [id, worker] : std::exchange(driven_, {})) {
    std::ignore = worker->close(Clock::now() + 1s);
  }
  return lives_.emplace(fleet().finish());
}

void Scenario::TearDown() {
  if (!fleet_) return;
  const Findings findings = judge(lives(), circumstances_);
  EXPECT_TRUE(findings.violated().empty()) << report(lives(), findings);
  if (!HasFailure()) return;
  for (const fs::path& file : fs::directory_iterator(fleet().record())) {
    if (file.extension() != ".log" || fs::is_empty(file)) continue;
    std::cout << "--- " << file.filename() << '\n' << std::ifstream(file).rdbuf();
  }
}

WorkerOptions Scenario::options_of(WorkerId id) {
  const WorkerEntry& worker = *fleet().fleet().worker(id);
  return {.fleet = fleet().file_of(worker.machine), .name = worker.name, .timeout = 60s};
}

Service& Scenario::service_of(WorkerId id) {
  return fleet().host(fleet().fleet().worker(id)->machine).workers().at(id);
}

std::unique_ptr<Observer> Scenario::observe(MachineId machine) {
  return must(
      Observer::open({fleet().file_of(machine), fleet().fleet().machine(machine)->name, 60s}));
}

RecordedWorker& Scenario::open(WorkerId id) {
  drop(id);
  fleet().tend();
  auto worker = must(RecordedWorker::open(options_of(id), id, fleet().record()));
  return *(driven_[id] = std::move(worker));
}

bool Scenario::until(const std::function<bool()>& condition, Duration limit) {
  return fleet().run_until(
      [&] {
        for (const auto& [id, worker] : driven_) std::ignore = worker->worker().stats();
        return condition();
      },
      limit);
}

void Scenario::wait(Duration duration) {
  std::ignore = until([] { return false; }, duration);
}

void Scenario::exchange(RecordedWorker& sender, RecordedWorker& receiver, std::size_t count,
                        std::size_t bytes) {
  const WorkerId peer = receiver.worker().id();
  std::size_t sent = 0;
  std::uint64_t last_sent = 0;
  std::uint64_t last_delivered = 0;
  for (Deadline stalled = patiently(); sent < count || last_delivered < last_sent;) {
    ASSERT_LT(Clock::now(), stalled) << "stalled after sending " << sent;
    for (; sent < count; ++sent) {
      const Result<MessageId> id = sender.send(peer, bytes);
      if (!id) break;
      last_sent = id->number;
    }
    while (receiver.receive()) stalled = patiently();
    for (const Outcome& outcome : sender.outcomes()) {
      if (outcome.last.receiver != peer ||
          outcome.last.incarnation != sender.worker().incarnation()) {
        continue;
      }
      ASSERT_EQ(name(outcome.fate), name(Fate::delivered)) << "up to " << outcome.last.number;
      last_delivered = outcome.last.number;
    }
    fleet().tend();
    std::this_thread::sleep_for(100us);
  }
}

std::size_t Scenario::fill(RecordedWorker& sender, WorkerId peer, std::size_t bytes) {
  for (std::size_t accepted = 0;; ++accepted) {
    const Result<MessageId> id = sender.send(peer, bytes, Clock::now() + 1s);
    if (id) continue;
    EXPECT_EQ(name(id.error().code), name(Errc::timed_out));
    return accepted;
  }
}

void Scenario::expect_calm(const std::set<Word>& exempt) {
  calm_from_ = wall_now();
  circumstances_.exempt_workers.insert(exempt.begin(), exempt.end());
}

void Scenario::heal_and_expect_calm() {
  fleet().heal();
  wait(5s);
  expect_calm();
}

}  // namespace hearsay::chaos
