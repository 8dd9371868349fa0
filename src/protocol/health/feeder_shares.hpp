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
  // Fills in `senders`, `feeders` and `counts`. Call every second or so while there is a backlog.
  void count(const View& view, const Resident& reader, BacklogRecord& backlog);

 private:
  // By track, column and its reuses: `Accepted::letters` after that sender's last message.
  using Ends = std::map<std::tuple<Track, WorkerId, std::uint16_t>, std::uint64_t>;

  void divide(const View& view, const Port& queue, WorkerId column, Ends& next);
  void credit(WorkerId sender, std::uint64_t unread);

  Ends ends_;
  std::vector<Feeder> shares_;  // Of one column.
};

}  // namespace hearsay
