// Shares the memory for records that come in pieces, in turn among the lanes that want it.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <limits>

#include "base/assert.hpp"
#include "protocol/common/memory_plan.hpp"
#include "protocol/sessions/receive_stream.hpp"
#include "protocol/sessions/slow_share.hpp"

namespace hearsay {

// Most of it is granted, and a grant is taken back only with its session. The rest is spare: it
// holds what comes without a grant, so that little traffic needs none.
//
// A grant is first for the whole of a lane's current record. It reaches further only while that
// leaves room for the largest record, so the lane whose turn it is always gets to finish one.
// Slow machines wait while they have their share, and quick ones pass them.
class Reassembly {
 public:
  using Find = std::function<ReceiveStream&(MachineId machine, std::size_t lane)>;

  Reassembly(const MemoryPlan& plan, Find find) : plan_(plan), find_(std::move(find)) {}

  [[nodiscard]] std::size_t largest_record(std::size_t columns) const {
    return plan_.geometry.max_message_bytes + (64 << 10) + max_row_bytes(columns);
  }
  // What a lane may still take without a grant. Half of it is kept from the bulk lanes.
  [[nodiscard]] std::size_t spare(std::size_t lane) const;
  // What to tell the lane's sender.
  [[nodiscard]] std::size_t allowance(const ReceiveStream& stream, std::size_t lane) const;

  // Call the one before a stream changes or ends, and the other after it has changed.
  void release(const ReceiveStream& stream) {
    HEARSAY_ASSERT(granted_ >= stream.granted() && ungranted_ >= stream.ungranted());
    granted_ -= stream.granted();
    ungranted_ -= stream.ungranted();
  }
  void account(ReceiveStream& stream, MachineId machine, std::size_t lane, bool has_finished,
               Time now);

  // Grants what has become free, and calls `on_grant` with each machine that must be told.
  template <class OnGrant>
  void serve(Time now, OnGrant on_grant) {
    for (const std::size_t lane : {kExpressLane, kSmallLane, kBulkLane}) {
      if (queues_[lane].empty()) continue;
      while (const std::optional<MachineId> machine = serve_one(lane, now)) on_grant(*machine);
    }
  }
  // The machine's session has ended.
  void forget(MachineId machine);
  // Whether machines that send nothing for now should give back what they hold.
  [[nodiscard]] bool is_short() const { return waiting() != 0 || spare(kBulkLane) == 0; }
  // Call each tick. Returns a machine whose session must give way to a quicker one.
  std::optional<MachineId> review(Time now);
  void trim() { idle_.trim(0); }

 private:
  [[nodiscard]] std::size_t largest() const { return largest_record(plan_.max_columns); }
  [[nodiscard]] std::size_t waiting() const {
    return queues_[kSmallLane].size() + queues_[kBulkLane].size() + queues_[kExpressLane].size();
  }
  [[nodiscard]] std::size_t spare_bytes() const;
  [[nodiscard]] std::size_t for_grants() const;
  [[nodiscard]] std::size_t share_for(MachineId machine, std::size_t lane) const;
  bool try_grant(ReceiveStream& stream, MachineId machine, std::size_t lane, Time now) const;
  void charge(ReceiveStream& stream, MachineId machine, std::size_t lane, Time now);
  std::optional<MachineId> serve_one(std::size_t lane, Time now);

  const MemoryPlan& plan_;
  Find find_;
  std::size_t granted_ = 0;
  std::size_t ungranted_ = 0;
  std::array<std::deque<MachineId>, kLanes> queues_;
  SlowShare bulk_;
  Buffer idle_;
};

}  // namespace hearsay
