// The replies whose askers may have no deadline, until they are known to have arrived. An asker
// must be told of one that was lost, or it would wait for ever.
#pragma once

#include <hearsay/worker.hpp>
#include <map>

#include "base/worker_ids.hpp"

namespace hearsay {

class AwaitedReplies {
 public:
  [[nodiscard]] bool empty() const { return sent_.empty() && lost_.empty(); }
  // An asker that has none on its way is never refused.
  [[nodiscard]] bool has_room_for(WorkerId peer) const {
    return sent_.size() + lost_.size() < kMost ||
           sent_.lower_bound({peer, 0}) == sent_.lower_bound({peer + 1, 0});
  }
  void add(const MessageId& reply, const MessageId& request) {
    sent_[{column_of(reply.receiver), reply.number}] = request;
  }
  // Of the replies to that column up to this number, but for those that have had a fate.
  void note_fate(WorkerId peer, std::uint64_t last, Fate fate) {
    const auto end = sent_.upper_bound({peer, last});
    for (auto next = sent_.lower_bound({peer, 0}); next != end;) {
      auto reply = sent_.extract(next++);
      if (fate != Fate::delivered) lost_.insert(std::move(reply));
    }
  }
  // Calls `tell(request)` for each that was lost, and keeps those for which that returns false.
  template <class Tell>
  void tell_of_lost(Tell tell) {
    std::erase_if(lost_, [&](const auto& reply) { return tell(reply.second); });
  }

 private:
  static constexpr std::size_t kMost = 8192;
  // By the reply's column and number.
  using Requests = std::map<std::pair<WorkerId, std::uint64_t>, MessageId>;

  Requests sent_;
  Requests lost_;
};

}  // namespace hearsay
