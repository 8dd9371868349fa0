// Divides a queue's unread messages among their senders.
//
// A mailbox counts them by column, and a retired worker's may still wait when the column's next
// owner sends. Only the last sender's are counted apart, so this remembers where each earlier
// owner's ended. A new agent cannot name those.
#pragma once

#include <map>

#include "protocol/residents/resident.hpp"

namespace hearsay {

class FeederShares {
 public:
  // Call one of these every second or so. The first returns how many senders it looked at.
  std::size_t count(const Context& context, const Resident& reader);
  void note_no_backlog() {
    ends_.clear();
    counted_ = {};
  }
  // It has only `senders`, `feeders` and `counts`.
  [[nodiscard]] const BacklogRecord& counted() const { return counted_; }

 private:
  // By track, column and its reuses: `Accepted::letters` after that sender's last message.
  using Ends = std::map<std::tuple<Track, WorkerId, int>, std::uint64_t>;

  void divide(const Context& context, const Port& queue, WorkerId column, Ends& next);
  void credit(WorkerId sender, std::uint64_t unread);

  Ends ends_;
  BacklogRecord counted_;
  std::vector<Feeder> shares_;  // Of one column.
};

}  // namespace hearsay
