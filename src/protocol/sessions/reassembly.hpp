// Shares the memory for records that come in pieces, in turn among the lanes that want it.
#pragma once

#include <array>
#include <deque>
#include <functional>

#include "base/assert.hpp"
#include "protocol/common/memory_plan.hpp"
#include "protocol/sessions/receive_stream.hpp"

namespace hearsay {

// Most of it is granted, and a grant is never taken back. The rest is spare: it holds what comes
// without a grant, so that little traffic needs none.
//
// A grant is first for the whole of a lane's current record. It reaches further only while that
// leaves room for the largest record, so the lane whose turn it is always gets to finish one.
class Reassembly {
 public:
  using Find = std::function<ReceiveStream&(MachineId machine, std::size_t lane)>;

  Reassembly(const MemoryPlan& plan, Find find) : plan_(plan), find_(std::move(find)) {}

  [[nodiscard]] std::size_t largest_record() const {
    return plan_.geometry.max_message_bytes + (64 << 10) + max_row_bytes(plan_.max_columns);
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
  void account(ReceiveStream& stream, MachineId machine, std::size_t lane, Time now);

  // Grants what has become free, and calls `on_grant` with each machine that must be told.
  template <class OnGrant>
  void serve(Time now, OnGrant on_grant) {
    for (std::size_t lane = 0; lane < queues_.size(); ++lane) {
      for (std::deque<MachineId>& queue = queues_[lane]; !queue.empty(); queue.pop_front()) {
        ReceiveStream& stream = find_(queue.front(), lane);
        release(stream);
        const bool served = try_grant(stream, lane, now);
        charge(stream);
        if (!served) break;
        stream.awaits_grant = false;
        on_grant(queue.front());
      }
    }
  }
  // The machine's session has ended.
  void forget(MachineId machine);
  void trim() { idle_.trim(0); }

 private:
  [[nodiscard]] std::size_t spare_bytes() const;
  bool try_grant(ReceiveStream& stream, std::size_t lane, Time now) const;
  void charge(ReceiveStream& stream);

  const MemoryPlan& plan_;
  Find find_;
  std::size_t granted_ = 0;
  std::size_t ungranted_ = 0;
  std::array<std::deque<MachineId>, 2> queues_;  // For each lane. Small records go first.
  Buffer idle_;
};

}  // namespace hearsay
