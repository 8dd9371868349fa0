// A link's small segments, from when they are queued until its peer says that it has read them. If
// the link stops answering, they can then go another way, long before their sources would notice.
#pragma once

#include <array>

#include "base/assert.hpp"
#include "base/bytes.hpp"

namespace hearsay {

class SegmentQueue {
 public:
  // Records are appended to this.
  [[nodiscard]] Buffer& tail() { return records_; }
  [[nodiscard]] Bytes unsent() const { return records_.bytes().subspan(sent_); }
  [[nodiscard]] Bytes unread() const { return records_.bytes().first(sent_); }
  // Of what is unsent.
  [[nodiscard]] std::size_t size() const { return records_.size() - sent_; }

  // The next `count` bytes have gone, in a frame that ends at `end` of the link's stream.
  void note_sent(std::size_t count, std::uint64_t end, std::size_t most_kept) {
    if (count == 0) return;
    HEARSAY_ASSERT(count <= size());
    if (frame_count_ < frames_.size()) frames_[frame_count_++] = {};
    frames_[frame_count_ - 1].end = end;
    frames_[frame_count_ - 1].bytes += count;
    sent_ += count;
    // A stream would pay for a copy of everything, and its session notices a loss at once.
    if (count > most_kept / 4) note_read(end);
    while (sent_ > most_kept) note_read(frames_[0].end);
  }

  void note_read(std::uint64_t total) {
    std::size_t done = 0;
    for (; done < frame_count_ && frames_[done].end <= total; ++done) {
      records_.drop_front(frames_[done].bytes);
      sent_ -= frames_[done].bytes;
    }
    if (done == 0) return;
    std::copy(frames_.begin() + done, frames_.begin() + frame_count_, frames_.begin());
    frame_count_ -= done;
  }

  void clear() {
    records_.clear();
    sent_ = frame_count_ = 0;
  }
  void trim(std::size_t keep) { records_.trim(keep); }

 private:
  struct Frame {
    std::uint64_t end = 0;
    std::size_t bytes = 0;
  };

  Buffer records_;
  std::size_t sent_ = 0;
  std::size_t frame_count_ = 0;
  std::array<Frame, 4> frames_;  // The last also stands for any later ones.
};

}  // namespace hearsay
