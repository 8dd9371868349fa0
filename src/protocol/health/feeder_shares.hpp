// Divides a queue's unread messages among their senders.
//
// A mailbox counts them by column, and a retired worker's may still wait when the column's next
// owner sends. So this remembers where each owner's messages ended.
#pragma once

#include <map>

#include "protocol/residents/resident.hpp"

namespace hearsay {

class FeederShares {
 public:
  // Call one of these every second or so. The first fills in `senders`, `feeders` and `counts`.
  void count(const Context& context, const Resident& reader, BacklogRecord& backlog);
  void note_no_backlog(Time now) {
    ends_.clear();
    looked_at_ = now;
  }

 private:
  // As reuses: messages that may be any owner's.
  static constexpr int kUnnamed = -1;
  // By track, column and its reuses: `Accepted::letters` after that sender's last message.
  using Ends = std::map<std::tuple<Track, WorkerId, int>, std::uint64_t>;

  [[nodiscard]] bool may_have_missed_a_change(const Context& context, WorkerId column,
                                              Time oldest_at) const;
  void divide(const Context& context, const Port& queue, WorkerId column, Time oldest_at,
              Ends& next);
  void credit(WorkerId sender, std::uint64_t unread);

  Ends ends_;
  Time looked_at_ = kLongAgo;
  std::vector<Feeder> shares_;  // Of one column.
};

}  // namespace hearsay
