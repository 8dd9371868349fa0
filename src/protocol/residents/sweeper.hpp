// Voids the letters of one queue that have expired or are purged, without the worker's help.
//
// A channel's outcomes come in order, so only the front of each channel matters. A sweep goes
// through the queue, on disk too, until every channel has shown a letter that must stay.
//
// Reading a deep queue is followed by a long rest. So it also remembers where each channel's front
// was, and when that expires it sweeps from there, for those channels alone.
//
// A letter whose sender has given it up stays, and so nothing behind it can be voided. But it holds
// up no outcome, so the sweep looks past it for letters that have expired. The worker reads the
// clock after it has taken a letter, and will skip those.
#pragma once

#include <map>
#include <set>

#include "protocol/common/worker_set.hpp"
#include "protocol/residents/inbox.hpp"

namespace hearsay {

class Sweeper {
 public:
  Sweeper(Context& context, const Mailbox& mailbox, Inbox& inbox);

  // Call for each letter with a lifetime, just before it is queued.
  void note_expiring(const Letterhead& letter);
  // The sender has outcomes for its messages up to there.
  void note_settled(WorkerId sender, Mark settled);
  // For a sender that has: the letters from there to this one have expired, though none is void.
  [[nodiscard]] Mark expired_through(WorkerId sender, Mark settled) const {
    const auto found = given_up_.find(sender);
    const bool applies = found != given_up_.end() && settled >= found->second.through;
    return applies ? found->second.expired : Mark{};
  }
  // Does a bounded amount of work, and adds the senders whose channels it voided further.
  void advance(std::vector<WorkerId>& voided);
  // Whether `advance` has more to do at once.
  [[nodiscard]] bool can_advance() const { return can_advance_; }
  // Call when the queue ends. Its purges are then done.
  void stop();

 private:
  struct Sweep {
    Purges::Orders purges{};
    WorkerSet blocked;                // Senders that have shown a letter which must stay.
    std::optional<std::size_t> open;  // Channels not yet blocked, once the spill is reached.
    std::uint64_t ring_at = 0;
    std::uint64_t spill_at = 0;
    std::uint64_t bytes = 0;
    std::uint64_t freed = 0;          // Of those, the bytes that no later sweep will see.
    std::set<WorkerId> passed = {};   // Senders with a letter that stays, but was given up.
    std::vector<WorkerId> only = {};  // The senders whose fronts were due, unless it is for all.
  };
  // The channel has no letter that is not void in the spill before `position`.
  struct Front {
    std::uint64_t position = 0;
    Time due_at = 0;
  };

  struct GivenUp {
    Mark through;
    Mark expired;
  };

  void note_front(const Letterhead& letter, std::uint64_t position);
  void begin_at_due_fronts();
  void begin_if_due();
  void end_sweep();
  void void_all(std::vector<WorkerId>& voided);
  bool judge(Sweep& sweep, const Letterhead& letter, std::byte* in_ring,
             std::vector<WorkerId>& voided);
  void block(Sweep& sweep, const Letterhead& letter);
  void look_past(Sweep& sweep, const Letterhead& letter, std::vector<WorkerId>& voided);
  void count_open_channels(Sweep& sweep) const;
  bool sweep_some(Sweep& sweep, std::vector<WorkerId>& voided);
  // Returns how many senders it looked at.
  std::size_t count_void_letters();

  Context& context_;
  Mailbox mailbox_;
  Drops& drops_;
  Inbox& inbox_;
  std::optional<Sweep> sweep_;
  Time due_at_ = 0;  // When a letter that could be voided first expires.
  Time rests_until_ = 0;
  std::map<WorkerId, Front> fronts_;  // Only while letters are spilled.
  std::map<WorkerId, GivenUp> given_up_;
  Time fronts_due_at_ = kEndOfTime;
  Time count_at_ = 0;
  std::uint64_t taken_seen_ = 0;  // At the start of the last sweep.
  bool can_advance_ = false;
};

}  // namespace hearsay
