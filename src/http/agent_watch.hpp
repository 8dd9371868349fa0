// Follows the fleet's waits and its agents' stops, also while no page is open.
#pragma once

#include <condition_variable>
#include <deque>
#include <hearsay/observer.hpp>
#include <set>
#include <thread>

#include "ipc/wait_board.hpp"

namespace hearsay::http {

struct Agents {
  struct Waits {
    Clock::time_point at;
    double p50 = 0;  // In seconds.
    double p99 = 0;
  };

  std::shared_ptr<const FleetWaits> survey;  // Null if the last failed, and then this says why:
  std::string trouble = "the first survey is under way";
  std::deque<Waits> history;  // The oldest first.
  // Those that had been told to stop when they were last heard.
  std::set<MachineId> stopping;
  // When each such machine was last heard, for the latest stops.
  std::deque<std::pair<MachineId, Clock::time_point>> stops;

  // Whether it says that a machine was lost, which had only been stopped.
  [[nodiscard]] bool is_a_stop(const Incident& incident) const;
};

class AgentWatch {
 public:
  // It may wait.
  using Surveyor = std::function<Result<FleetWaits>()>;

  static constexpr auto kHistory = std::chrono::minutes(10);

  // `queries` must outlive it.
  AgentWatch(Queries& queries, Surveyor surveyor);

  [[nodiscard]] Agents latest() const {
    const std::lock_guard lock(mutex_);
    return agents_;
  }

 private:
  void note(const Status& status);
  void note(const Result<FleetWaits>& survey);
  std::jthread repeat(Duration gap, std::function<void()> look);

  mutable std::mutex mutex_;
  Agents agents_;
  // Last, so that they end first.
  std::jthread stops_;
  std::jthread surveys_;
};

}  // namespace hearsay::http
