// The deadlines of the last requests that a worker has received, so that replies need not outlast
// them.
#pragma once

#include <hearsay/types.hpp>
#include <vector>

#include "base/time.hpp"
#include "ipc/mark.hpp"

namespace hearsay {

class RequestDeadlines {
 public:
  // A receive must not allocate.
  explicit RequestDeadlines(Track track) { entries_.reserve(track == Track::urgent ? kKept : 0); }

  void note(const MessageId& request, Time deadline) {
    if (entries_.size() < kKept) entries_.emplace_back();
    entries_[count_++ % kKept] = {{request.incarnation, request.number}, deadline, request.sender};
  }

  // `kEndOfTime` for one that is not kept.
  [[nodiscard]] Time of(const MessageId& request) const {
    for (std::size_t back = 1; back <= entries_.size(); ++back) {
      const Entry& entry = entries_[(count_ - back) % kKept];
      if (entry.sender == request.sender && entry.mark == Mark{request.incarnation, request.number})
        return entry.deadline;
    }
    return kEndOfTime;
  }

 private:
  static constexpr std::size_t kKept = 512;

  struct Entry {
    Mark mark;
    Time deadline = 0;
    WorkerId sender = 0;
  };

  std::vector<Entry> entries_;
  std::size_t count_ = 0;
};

}  // namespace hearsay
