// Shares the memory for what sessions have sent and must keep until it is acknowledged.
//
// It is counted as it is allocated. A lane takes small records while it holds under a quarter of
// what is left. A large record would pass any such share, so sessions take turns at those, and
// leave a part of the pool to the small ones. Express lanes have a floor, which no other can take.
#pragma once

#include <deque>

#include "protocol/common/memory_plan.hpp"
#include "protocol/sessions/session.hpp"
#include "protocol/sessions/slow_share.hpp"

namespace hearsay {

class StreamMemory {
 public:
  explicit StreamMemory(const MemoryPlan& plan) : plan_(plan) {}

  // Tells the session what it may take. Call `note_filled` once it has.
  void offer(Session& session, std::size_t lane_bytes) const;
  void note_filled(Session& session, Time now);
  // Call whenever the lane may have taken or given back memory.
  void count(Session& session, Lane& lane, Time now);
  // The session is about to end.
  void release(Session& session);
  void stop_waiting(MachineId machine);

  // The first of those that wait whose record now has room.
  [[nodiscard]] std::optional<MachineId> next_served() const;
  // Whether machines that take nothing for now should give back what they hold.
  [[nodiscard]] bool is_short() const {
    return !waiting_.empty() || left() < plan_.stream_bytes / 4;
  }
  // Call each tick. Returns a machine whose session must give way to a quicker one.
  std::optional<MachineId> review(Time now);

 private:
  // Half of it is more than the largest urgent message, by default.
  static constexpr std::size_t kExpressFloor = 144 << 10;

  struct Waiter {
    MachineId machine = 0;
    std::size_t bytes = 0;
    Time asked_at = 0;
  };

  [[nodiscard]] std::size_t left() const {
    return plan_.stream_bytes - std::min(plan_.stream_bytes, held_ + left_for_express());
  }
  [[nodiscard]] std::size_t left_for_express() const {
    return kExpressFloor - std::min(kExpressFloor, express_);
  }
  [[nodiscard]] std::size_t largest() const;
  [[nodiscard]] std::size_t for_large() const;
  [[nodiscard]] std::size_t for_slow() const;
  [[nodiscard]] std::size_t room_for(MachineId machine) const;
  // The waiters whose turn it is: the first, and the first quick one if the slow have their share.
  [[nodiscard]] const Waiter* first_waiter(bool is_slow) const;

  const MemoryPlan& plan_;
  std::size_t held_ = 0;
  std::size_t express_ = 0;  // Of that.
  std::size_t spare_ = 0;    // Allocated beyond that, so that busy lanes need not allocate again.
  SlowShare large_;
  std::deque<Waiter> waiting_;
};

}  // namespace hearsay
