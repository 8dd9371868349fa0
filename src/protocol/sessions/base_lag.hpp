// Finds out whether a lane's records take longer than the bases that they would name are kept.
#pragma once

#include "knowledge/bases.hpp"
#include "protocol/sessions/send_stream.hpp"

namespace hearsay {

// Bases pass the segments that queue for a machine, so it drops each about when this one does. A
// run that comes later is turned away, and a machine that is behind would get every message twice.
// One record at a time is watched.
class BaseLag {
 public:
  // Call before a record is appended to the stream.
  void review(const SendStream& stream, const Bases& bases) {
    const bool is_outlived = generation_ != 0 && bases.is_outlived(generation_);
    if (generation_ != 0 && stream.acked() <= offset_) {
      is_too_long_ = is_too_long_ || is_outlived;
      return;
    }
    // A lane that has rested may have had its answer long ago, so this only ever ends a lag.
    is_too_long_ = is_too_long_ && is_outlived && stream.kept() != 0;
    offset_ = stream.end();
    generation_ = bases.highest() ? bases.highest()->rank.generation : 0;
  }
  [[nodiscard]] bool is_too_long() const { return is_too_long_; }

 private:
  std::uint64_t offset_ = 0;      // Where the watched record starts,
  std::uint64_t generation_ = 0;  // and the highest base when it was written.
  bool is_too_long_ = false;
};

}  // namespace hearsay
