// Segments for this machine. They wait here, so that relayed ones and all that links carry for
// themselves never wait for them.
//
// A few wait in one batch, in the order in which they came. The rest are a backlog, in which
// sources take turns by bytes: so their shares do not depend on their windows, and one that sends
// little never waits for another's queue. Each source's segments stay in order.
#pragma once

#include <list>

#include "protocol/common/machine_context.hpp"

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

  Arrivals(MachineContext& context, User& user) : context_(context), user_(user) {}

  // Of the last that was handed over, or 0 if none waits.
  [[nodiscard]] Time delay() const { return delay_; }

  // How many bytes each lane may have on its way here. It keeps the backlog to a few turns' work,
  // and the rest waits at its senders.
  [[nodiscard]] std::size_t allowance() const { return allowance_; }

  // Hands it over at once, if nothing waits and the turn has time.
  bool pass(Bytes segment);
  // These return false if there is no room for it.
  bool add_to_batch(Bytes segment);
  bool add_to_backlog(MachineId source, Bytes segment, std::size_t most_bytes);
  // Hands them over until the turn's slice ends.
  void release();
  void end_turn();

 private:
  static constexpr std::size_t kNoLimit = std::size_t{1} << 30;

  struct Held {
    Time arrived_at = 0;
    std::vector<std::byte> bytes;
  };
  struct Source {
    std::list<Held> held;
    std::size_t bytes = 0;
    std::int64_t credit = 0;  // The bytes that are left of its turn.
  };

  void release_batch();
  void release_backlog();
  void hand_over(Reader segment, Time arrived_at);

  MachineContext& context_;
  User& user_;
  Buffer batch_;                         // Each has its time and its length first.
  std::map<MachineId, Source> backlog_;  // Only those that have any.
  std::size_t backlog_bytes_ = 0;
  MachineId next_ = 0;  // Whose turn it is, or else the next one's.
  Time delay_ = 0;
  std::size_t intake_ = 0;  // Bytes, in this turn.
  std::size_t allowance_ = kNoLimit;
};

}  // namespace hearsay
