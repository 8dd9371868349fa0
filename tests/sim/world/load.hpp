// Open-loop traffic on a rig, with readers that keep up, and what became of it.
#pragma once

#include "sim/world/rig.hpp"

namespace hearsay::sim {

class Load {
 public:
  // Each sender in the first range sends to receivers drawn from the second. Ends are excluded.
  struct Flow {
    std::pair<WorkerId, WorkerId> senders;
    std::pair<WorkerId, WorkerId> receivers;
    std::size_t bytes = 0;
    std::int64_t per_second = 0;  // From each sender; 0 for all that it will take.
  };
  struct Result {
    std::uint64_t sent = 0;
    std::uint64_t refused = 0;
    std::uint64_t received = 0;
    std::uint64_t failed = 0;                  // Outcomes other than `delivered`.
    std::vector<std::uint64_t> received_from;  // By sender.
    std::vector<Time> waits;                   // From send to receive, sorted.
    Time longest_silence = 0;                  // Of any worker, as any other saw it.

    [[nodiscard]] Time wait_at(std::size_t percent) const {
      return waits.empty() ? 0 : waits[(waits.size() - 1) * percent / 100];
    }
  };

  explicit Load(Rig& rig) : rig_(rig) {}

  Result run(const std::vector<Flow>& flows, Time duration, Time stride = kMillisecond);
  // The sum of one figure over the agents that run.
  [[nodiscard]] std::uint64_t total(std::uint64_t Metrics::*figure) const;

 private:
  void send(const Flow& flow, Time stride, Result& result);
  void receive(WorkerId worker, Result& result);
  void listen(Result& result) const;

  Rig& rig_;
  std::vector<std::byte> payload_;
};

}  // namespace hearsay::sim
