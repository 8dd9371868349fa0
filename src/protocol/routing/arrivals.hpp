// Segments for this machine. They wait here, so that relayed ones and all that links carry for
// themselves never wait for them.
//
// While the agent keeps up, a few wait in one batch, in the order in which they came. Otherwise
// each kind of lane has a backlog. Those share the agent's time equally, since a byte of small
// messages costs many of a large one.
#pragma once

#include "protocol/common/context.hpp"
#include "protocol/routing/segment_backlog.hpp"
#include "protocol/sessions/segment.hpp"

namespace hearsay {

class Arrivals {
 public:
  class User {
   public:
    virtual ~User() = default;
    // A hint that `on_segment` will soon be called with this.
    virtual void expect_segment(Reader in) = 0;
    // `has_queued` if it has waited so long here that its source should send less.
    virtual void on_segment(Reader in, bool has_queued) = 0;
  };

  Arrivals(Context& context, User& user) : context_(context), user_(user) {}

  // Of the memory for links' queues, where the plan has too little for a backlog. Those may take
  // twice what they hold, so it is worth twice as much here.
  [[nodiscard]] static std::size_t borrowed_bytes(const MemoryPlan& plan);

  // Of the last that was handed over, or 0 if none waits.
  [[nodiscard]] Time delay() const { return delay_; }
  // As in `SegmentBacklog`, for each lane.
  [[nodiscard]] Credits credits() const;

  // Hands it over at once, if nothing waits and the turn has time.
  bool pass(std::size_t lane, Bytes segment);
  // These return false if there is no room for it. The second may hand others over to make some.
  bool add_to_batch(std::size_t lane, Bytes segment);
  bool add_to_backlog(MachineId source, std::size_t lane, Bytes segment);
  // Hands them over until the turn's slice ends.
  void release();
  void end_turn();

 private:
  struct Kind {
    SegmentBacklog backlog;
    Time served_until = 0;  // On a clock that counts only the time spent on it.
  };

  [[nodiscard]] std::size_t backlog_bytes() const;
  [[nodiscard]] std::size_t most_for(std::size_t lane) const;
  void release_batch();
  void release_backlogs();
  void hand_over(std::size_t lane, Reader segment, Time arrived_at);

  Context& context_;
  User& user_;
  Buffer batch_;  // Each has its time, its lane and its length first.
  std::array<Kind, kLanes> kinds_;
  Time served_from_ = 0;  // The `served_until` with which the last one's turn began.
  Time delay_ = 0;
  bool is_behind_ = false;      // The last turn left some.
  bool has_made_room_ = false;  // In this turn.
};

}  // namespace hearsay
