#include "protocol/routing/segment_backlog.hpp"

#include "base/assert.hpp"
#include "protocol/sessions/segment.hpp"

namespace hearsay {
namespace {

// A byte is unacknowledged for two turns if it meets no queue, and a third keeps the agent fed.
constexpr std::size_t kTurnsOfCredit = 3;
// It grows when its sources have used it once, or have had this long to.
constexpr Time kGrowthGap = 50 * kMillisecond;
constexpr std::size_t kAmpleCredit = 256 << 10;

}  // namespace

SegmentBacklog::~SegmentBacklog() {
  while (!turns_.empty()) choose();
}

std::size_t SegmentBacklog::bytes_of(MachineId source) const {
  return source < sources_.size() ? sources_[source].bytes : 0;
}

void SegmentBacklog::add(MachineId source, Bytes segment, Time now) {
  if (source >= sources_.size()) sources_.resize(source + std::size_t{1});
  Source& own = sources_[source];
  Held* held = new (::operator new(sizeof(Held) + segment.size()))
      Held{.arrived_at = now, .size = static_cast<std::uint32_t>(segment.size()), .source = source};
  copy_bytes(segment, reinterpret_cast<std::byte*>(held + 1));
  if (own.first == nullptr) turns_.push_back(source);
  own.last = (own.first == nullptr ? own.first : own.last->next) = held;
  if (own.bytes == 0) ++waiting_sources_;
  own.bytes += bytes_for(segment);
  bytes_ += bytes_for(segment);
  peak_ = std::max(peak_, bytes_);
}

const SegmentBacklog::Held& SegmentBacklog::choose() {
  for (; sources_[turns_.front()].left < 0; turns_.pop_front()) {
    sources_[turns_.front()].left += kBytesOfATurn;
    turns_.push_back(turns_.front());
  }
  Source& source = sources_[turns_.front()];
  const Held& held = *chosen_.emplace_back(std::exchange(source.first, source.first->next));
  chosen_bytes_ += held.size;
  source.left -= static_cast<std::int32_t>(bytes_for(held.bytes()));
  if (source.first == nullptr) {
    source.left = 0;
    turns_.pop_front();
  }
  const Held* own_next = source.first;
  const Held* next = turns_.size() > 1 ? sources_[turns_[1]].first : nullptr;
  for (const Held* soon : {own_next, next}) {
    if (soon != nullptr) prefetch_to_read(reinterpret_cast<const std::byte*>(soon), 6 * kCacheLine);
  }
  return held;
}

SegmentBacklog::Taken SegmentBacklog::take_chosen() {
  HEARSAY_ASSERT(!chosen_.empty());
  Taken held = std::move(chosen_.front());
  chosen_.pop_front();
  chosen_bytes_ -= held->size;
  bytes_ -= bytes_for(held->bytes());
  Source& source = sources_[held->source];
  source.bytes -= bytes_for(held->bytes());
  if (source.bytes == 0) --waiting_sources_;
  return held;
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
  sharers_ = waiting_sources_;
  const std::size_t share = std::min(kTurnsOfCredit * usual_intake_, most_bytes) / sharers_;
  credit_ = credit_ != 0 ? std::min(share, credit_) : share;
  if (peak > most_bytes / 4 * 3) credit_ -= credit_ / 3;
  credit_ = std::max(credit_, Segment::kLeastCredit);
}

}  // namespace hearsay
