#include "protocol/routing/segment_backlog.hpp"

#include "base/assert.hpp"
#include "protocol/sessions/segment.hpp"

namespace hearsay {
namespace {

constexpr std::int64_t kBytesOfATurn = 4 << 10;
// A byte is unacknowledged for two turns if it meets no queue, and a third keeps the agent fed.
constexpr std::size_t kTurnsOfCredit = 3;
// It grows when its sources have used it once, or have had this long to.
constexpr Time kGrowthGap = 50 * kMillisecond;
constexpr std::size_t kAmpleCredit = 256 << 10;

}  // namespace

std::size_t SegmentBacklog::bytes_of(MachineId source) const {
  const auto found = sources_.find(source);
  return found != sources_.end() ? found->second.bytes : 0;
}

void SegmentBacklog::add(MachineId source, Bytes segment, Time now) {
  Source& own = sources_[source];
  own.held.push_back({now, {segment.begin(), segment.end()}});
  own.bytes += bytes_for(segment);
  bytes_ += bytes_for(segment);
  peak_ = std::max(peak_, bytes_);
}

SegmentBacklog::Held SegmentBacklog::take() {
  HEARSAY_ASSERT(!empty());
  auto place = sources_.lower_bound(next_);
  for (;; ++place) {
    if (place == sources_.end()) place = sources_.begin();
    if (place->second.left >= 0) break;
    place->second.left += kBytesOfATurn;
  }
  next_ = place->first;
  Source& source = place->second;
  Held first = std::move(source.held.front());
  source.held.pop_front();
  const std::size_t bytes = bytes_for(first.bytes);
  source.left -= static_cast<std::int64_t>(bytes);
  source.bytes -= bytes;
  bytes_ -= bytes;
  if (source.held.empty()) {
    sources_.erase(place);
    ++next_;
  }
  return first;
}

// A turn that has lost its core takes in little, which says nothing of the next. So one alone sets
// no credit, and the usual intake falls only slowly.
void SegmentBacklog::end_turn(std::size_t most_bytes, Time now) {
  const std::size_t intake = std::exchange(intake_, 0);
  const std::size_t peak = std::exchange(peak_, bytes_);
  const bool stands = std::exchange(was_behind_, !empty()) && !empty();
  usual_intake_ = std::max((usual_intake_ + intake) / 2, usual_intake_ - usual_intake_ / 8);
  if (credit_ == 0 && !stands) return;
  used_ += intake;
  if (now - grown_at_ >= kGrowthGap || used_ >= credit_ * sharers_) {
    credit_ += credit_ / 4;
    grown_at_ = now;
    used_ = 0;
  }
  if (!stands) {
    if (credit_ > kAmpleCredit) credit_ = 0;
    return;
  }
  sharers_ = sources_.size();
  const std::size_t share = std::min(kTurnsOfCredit * usual_intake_, most_bytes) / sharers_;
  credit_ = credit_ != 0 ? std::min(share, credit_) : share;
  if (peak > most_bytes / 4 * 3) credit_ -= credit_ / 3;
  credit_ = std::max(credit_, Segment::kLeastCredit);
}

}  // namespace hearsay
