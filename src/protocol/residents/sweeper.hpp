// Voids the letters of one queue that have expired or are purged, without the worker's help.
//
// A channel's outcomes come in order, so only the front of each channel matters. A sweep goes
// through the queue, on disk too, until every channel has shown a letter that must stay.
#pragma once

#include "protocol/common/worker_set.hpp"
#include "protocol/residents/inbox.hpp"

namespace hearsay {

class Sweeper {
 public:
  Sweeper(const Context& context, const Mailbox& mailbox, Inbox& inbox);

  // Call for each letter that is queued with a lifetime.
  void note_expiring(Time expires_at);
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
    std::uint64_t freed = 0;  // Of those, the bytes that no later sweep will see.
  };

  void begin_if_due();
  bool judge(Sweep& sweep, const Letterhead& letter, std::byte* in_ring,
             std::vector<WorkerId>& voided);
  void count_open_channels(Sweep& sweep) const;
  bool sweep_some(Sweep& sweep, std::vector<WorkerId>& voided);
  void count_void_letters();

  const Context& context_;
  Mailbox mailbox_;
  Drops& drops_;
  Inbox& inbox_;
  std::optional<Sweep> sweep_;
  Time due_at_ = 0;  // When a letter that could be voided first expires.
  Time rests_until_ = 0;
  Time counted_at_ = 0;
  std::uint64_t taken_seen_ = 0;  // At the start of the last sweep.
  bool can_advance_ = false;
};

}  // namespace hearsay
