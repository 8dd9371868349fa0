// A fleet on this host that leaves nothing behind. Failures throw std::runtime_error.
#pragma once

#include <functional>
#include <hearsay/worker.hpp>
#include <list>
#include <stdexcept>
#include <thread>

#include "fleet/create.hpp"
#include "fleet/ports.hpp"

namespace hearsay::test {

// The value of a call that the test needs to succeed.
template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// The next message, already confirmed.
inline Message consume(Worker& worker, Deadline deadline) {
  const Message message = must(worker.receive(deadline));
  must(worker.confirm(message.id));
  return message;
}

// Polls until the condition holds. The limit only keeps a failing test from hanging.
template <class Condition>
[[nodiscard]] bool eventually(Condition condition, Duration limit = std::chrono::seconds(30)) {
  const Deadline deadline = Clock::now() + limit;
  while (!condition()) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

class TempFolder {
 public:
  TempFolder();
  TempFolder(const TempFolder&) = delete;
  TempFolder& operator=(const TempFolder&) = delete;
  ~TempFolder();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
  int owner_pid_;  // A forked child that exits must not delete its parent's files.
};

// The files only: start agents with `Agent::start({fleet.file(), "m0"})`, and stop them first.
// Its ports stay reserved while it lives, so tests can run in parallel and restart agents.
class TempFleet {
 public:
  // For example `TempFleet fleet({.machines = 3, .workers = 6})`.
  explicit TempFleet(FleetPlan plan);
  ~TempFleet();

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_.path(); }
  [[nodiscard]] std::filesystem::path file() const { return folder() / "fleet.toml"; }
  [[nodiscard]] const Fleet& fleet() const { return fleet_; }

  // Another loopback address, for a new machine or a proxy.
  std::string reserve_address();
  // Changes the fleet and replaces its file atomically.
  void edit(const std::function<void(Fleet&)>& change);

 private:
  TempFolder folder_;
  std::list<ReservedPort> ports_;
  Fleet fleet_;
  int owner_pid_;
};

}  // namespace hearsay::test
