#include "protocol/sessions/receive_stream.hpp"

namespace hearsay {
namespace {

// Every acknowledgement lists them all.
constexpr std::size_t kMostRanges = 64;
constexpr std::size_t kSmallBuffer = 1 << 10;

}  // namespace

void ReceiveStream::note_arrival(const Piece& piece, Time now, const SharedTiming& timing) {
  timestamp_ = piece.timestamp;
  arrived_at_ = now;
  wanted_ = std::max(wanted_, piece.wanted);
  const bool at_once = piece.urgency == Urgency::at_once;
  if (at_once && piece.offset + piece.data.size() <= received_) repeated_ = true;
  // The sender waits only a little longer for a piece that it was told is missing.
  const bool was_missed = reported_gap_ && piece.offset <= received_;
  ack_by(at_once || was_missed ? now : now + timing.ack_delay(piece.urgency == Urgency::lazy));
}

bool ReceiveStream::add_range(Range range) {
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::upper_bound(ranges_, range.end, {}, &Range::begin);
  const bool in_order = range.begin == received_;
  if (first != last) {
    range = {std::min(range.begin, first->begin), std::max(range.end, std::prev(last)->end)};
  } else if (!in_order && ranges_.size() == kMostRanges) {
    return false;
  }
  const auto place = ranges_.erase(first, last);
  if (in_order) {
    received_ = range.end;
  } else {
    ranges_.insert(place, range);
  }
  return true;
}

// Returns how many of the bytes it took.
std::size_t ReceiveStream::hold(std::uint64_t offset, Bytes bytes, std::uint64_t limit) {
  const std::uint64_t offered = offset + bytes.size();
  // A record's header always finds room, since it tells how much to grant.
  std::uint64_t end = std::min(offered, std::max(limit, start_ + kRecordHeaderBytes));
  // What follows this record can then be read in place.
  if (const std::size_t size = record_bytes(); size != 0 && offset == received_ && ranges_.empty())
    end = std::min(end, start_ + size);
  if (end <= offset || !add_range({offset, end})) return 0;
  if (const std::size_t size = end - start_; size > held_.size()) {
    held_.prepare(size - held_.size());
    held_.commit(size - held_.size());
  }
  copy_bytes(bytes.first(end - offset), held_.data() + (offset - start_));
  return end - offset;
}

Acknowledgement ReceiveStream::take_ack(Time now, std::size_t allowance, Buffer& scratch) {
  scratch.clear();
  std::uint64_t last = received_;
  for (const Range& range : ranges_) {
    scratch.varint(range.begin - last);
    scratch.varint(range.end - range.begin);
    last = range.end;
  }
  Acknowledgement ack{received_, granted_, allowance, std::nullopt, scratch.bytes()};
  if (arrived_at_ != kEndOfTime)
    ack.echo = {timestamp_, now - arrived_at_, std::exchange(met_queue_, false)};
  arrived_at_ = ack_due_ = kEndOfTime;
  repeated_ = false;
  reported_gap_ = !ranges_.empty();
  return ack;
}

void ReceiveStream::grant(std::size_t bytes, Time now) {
  // A sender that has not asked may still have been told to stop.
  if (wanted() != 0 || awaits_grant) ack_by(now);
  granted_ = std::max(granted_, start_) + bytes;
}

void ReceiveStream::fit_memory(Buffer& idle) {
  const std::size_t ample = 2 * (granted() + ungranted()) + kSmallBuffer;
  const std::size_t size = std::max(held_.size(), std::min(record_bytes(), granted()));
  if (held_.capacity() >= size && held_.capacity() <= ample) return;
  Buffer fitting;
  if (idle.capacity() >= size && idle.capacity() <= ample) std::swap(fitting, idle);
  if (size != 0) fitting.prepare(size);
  fitting.append(held_.bytes());
  std::swap(held_, fitting);
  fitting.clear();
  if (fitting.capacity() > idle.capacity()) idle = std::move(fitting);
}

}  // namespace hearsay
