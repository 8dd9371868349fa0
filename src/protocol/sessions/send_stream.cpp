#include "protocol/sessions/send_stream.hpp"

#include "base/assert.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kPiecesInChunk = 4;
// Past so many entries, neighbours share one.
constexpr std::size_t kManyEntries = 256;
// With this much in flight, acknowledgements cost little beside the data, and free its memory.
constexpr std::size_t kAckAtOnce = 64 << 10;
// Up to here, sending it all again costs about as much as asking whether that is needed.
constexpr std::size_t kAlwaysResent = 1500;
constexpr std::size_t kMostTakenBack = 64;

}  // namespace

Time SendStream::reorder_time(const SharedTiming& timing) const {
  return timing.tuning.reorder_time + std::max(4 * round_trip_.deviation(), timing.queueing());
}

Time SendStream::timeout(const SharedTiming& timing) const {
  const Time answer = std::max(round_trip_.upper(), round_trip_.least() + 3 * timing.queueing());
  const Time first =
      answer + timing.tuning.reorder_time + timing.ack_delay(expedited_until_ <= acked_);
  // The second try may have met the same dead relay, so the third comes as quickly.
  return std::min(first << std::max(timeouts_ - 1, 0),
                  std::max(first, timing.tuning.longest_backoff));
}

std::size_t SendStream::first_lost() const {
  return std::ranges::find(flight_, Sent::State::lost, &Sent::state) - flight_.begin();
}

void SendStream::mark(Sent& sent, Sent::State state) {
  if (sent.state == Sent::State::flying) in_flight_ -= sent.length;
  if (sent.state == Sent::State::lost) lost_ -= sent.length;
  sent.state = state;
  if (state == Sent::State::flying) in_flight_ += sent.length;
  if (state == Sent::State::lost) lost_ += sent.length;
}

MachineId SendStream::way_to_avoid() const {
  if (lost_ != 0) return flight_[first_lost()].via;
  return timeouts_ != 0 ? last_via_ : MachineId{kMaxMachines};
}

// Makes one entry of up to `most` lost bytes, and returns how many.
std::size_t SendStream::resend(std::size_t most, MachineId via) {
  const auto first = flight_.begin() + static_cast<std::ptrdiff_t>(first_lost());
  Sent again{.offset = first->offset, .at = stamped_at_, .via = via};
  auto last = first;
  for (; last != flight_.end() && last->state == Sent::State::lost; ++last) {
    const auto taken = std::min<std::uint32_t>(last->length, most - again.length);
    again.length += taken;
    last->offset += taken;
    last->length -= taken;
    if (last->length != 0) break;
  }
  flight_.insert(flight_.erase(first, last), again);
  lost_ -= again.length;
  resent_until_ = sent_;
  return again.length;
}

void SendStream::send_new(std::size_t length, MachineId via) {
  Sent sent{sent_, stamped_at_, static_cast<std::uint32_t>(length), via};
  sent_ += length;
  if (flight_.size() >= kManyEntries && flight_.back().state == Sent::State::flying &&
      flight_.back().length < kAckAtOnce / 4) {
    sent.offset = flight_.back().offset;
    sent.length += flight_.back().length;
    flight_.pop_back();
  }
  flight_.push_back(sent);
}

// Their loss would be found late, and would hold up what somebody is now waiting for.
void SendStream::take_back_lazy_bytes(const SharedTiming& timing) {
  const std::size_t room = std::min({limit_ - acked_, window() / 2, timing.tuning.largest_piece});
  if (!was_lazy_ || expedited_until_ <= sent_ || sent_ - acked_ > kMostTakenBack ||
      earlier_.size() != 0 || kept() > room || !has_piece())
    return;
  flight_.clear();
  in_flight_ = lost_ = 0;
  sent_ = acked_;
}

Piece SendStream::take_piece(MachineId via, Time now, const SharedTiming& timing) {
  HEARSAY_ASSERT(has_piece());
  const bool probes = std::exchange(owes_probe_, false);
  take_back_lazy_bytes(timing);
  stamped_at_ = std::max(now / kMicrosecond * kMicrosecond, stamped_at_ + kMicrosecond);
  last_via_ = via;
  Piece piece{.timestamp = static_cast<std::uint32_t>(stamped_at_ / kMicrosecond),
              .offset = next_offset()};
  if (has_piece()) {
    const std::size_t skipped = piece.offset - acked_;
    const Bytes rest = skipped < earlier_.size() ? earlier_.from(skipped)
                                                 : out.bytes().subspan(skipped - earlier_.size());
    // A piece holds up its links for as long as it takes, so a small window has small pieces.
    std::size_t length =
        std::min({rest.size(), limit_ - piece.offset, window() / 2, timing.tuning.largest_piece});
    if (lost_ != 0) {
      length = resend(length, via);
    } else {
      send_new(length, via);
    }
    in_flight_ += length;
    window_.note_in_flight(in_flight_);
    if (pace != 0) {
      const Time round = timing.tuning.resumption_round;
      paced_until_ =
          std::max(paced_until_, now - round / 2) + static_cast<Time>(length) * round / pace;
      paused_ = paced_until_ > now;
    }
    piece.data = rest.first(length);
  }
  if (end() > limit_) piece.wanted = asked_for_ = end();
  const bool presses = in_flight_ >= std::min({window_.bytes() / 2, std::size_t{memory} / 2,
                                               std::size_t{credit_} / 2, kAckAtOnce});
  piece.urgency = probes || presses || piece.wanted != 0 || is_resend(piece) ? Urgency::at_once
                  : expedited_until_ > acked_                                ? Urgency::soon
                                                                             : Urgency::lazy;
  was_lazy_ = piece.urgency == Urgency::lazy;
  if (kept() != 0) timeout_at_ = std::min(timeout_at_, now + timeout(timing));
  return piece;
}

void SendStream::drop_before(std::uint64_t offset) {
  out.drop_front(earlier_.drop_front(offset - std::exchange(acked_, offset)));
  // The usual case, which need not bring the entries into the cache.
  if (offset == sent_) {
    in_flight_ = lost_ = 0;
    return flight_.clear();
  }
  auto kept = flight_.begin();
  for (; kept->offset + kept->length <= offset; ++kept) mark(*kept, Sent::State::arrived);
  const Sent::State state = kept->state;
  mark(*kept, Sent::State::arrived);
  kept->length -= offset - std::exchange(kept->offset, offset);
  mark(*kept, state);
  flight_.erase(flight_.begin(), kept);
}

void SendStream::note_ranges(const Acknowledgement& ack) {
  auto sent = flight_.begin();
  std::uint64_t end = ack.received;
  for (Reader in(ack.ranges); !in.empty();) {
    const std::uint64_t begin = end + in.below(Segment::kLengthLimit);
    end = begin + in.below(Segment::kLengthLimit);
    for (; sent != flight_.end() && sent->offset + sent->length <= end; ++sent) {
      if (sent->offset >= begin) mark(*sent, Sent::State::arrived);
    }
  }
}

void SendStream::note_echo(const Acknowledgement::Echo& echo, Time now, SharedTiming& timing) {
  const std::uint32_t behind =
      static_cast<std::uint32_t>(stamped_at_ / kMicrosecond) - echo.timestamp;
  const Time sent_at = stamped_at_ - Time{behind} * kMicrosecond;
  const Time sample = std::max(now - sent_at - echo.held, kMicrosecond);
  // A lane that waits behind a loss gets few samples.
  round_trip_.forget_far_above(sample);
  // A piece sent before this instant was given its time to come, and had not.
  const Time lost_before = std::min(sent_at, sent_at + echo.held - reorder_time(timing));
  for (Sent& sent : flight_) {
    if (sent.state != Sent::State::flying || sent.at >= lost_before) continue;
    mark(sent, Sent::State::lost);
  }
  round_trip_.note(sample);
  round_trip_.forget_far_above(sample);
  // Stalled hosts and dead relays also delay and lose segments, and sending less would not help.
  if (echo.met_queue) {
    window_.halve(sent_at, now, timing.tuning);
  } else {
    window_.grow(sent_at, now, timing.tuning);
  }
  // A machine that is catching up answers slowly, which says nothing of the others.
  if (pace == 0 && credit_ == kAnyCredit) timing.note_queueing(sample - round_trip_.least());
  timeouts_ = 0;
}

void SendStream::on_ack(const Acknowledgement& ack, Time now, SharedTiming& timing) {
  if (ack.received < acked_ || ack.received > sent_) return;
  const bool advanced = ack.received != acked_;
  if (advanced) drop_before(ack.received);
  granted_ = std::max(granted_, ack.granted);
  limit_ = std::max(granted_, acked_ + ack.allowance);
  credit_ = ack.credit == 0 ? kAnyCredit
                            : static_cast<std::uint32_t>(std::clamp<std::size_t>(
                                  ack.credit, Segment::kLeastCredit, kAnyCredit - 1));
  if (!ack.ranges.empty()) note_ranges(ack);
  if (ack.echo) note_echo(*ack.echo, now, timing);
  HEARSAY_ASSERT(acked_ <= sent_ && sent_ <= end() && in_flight_ + lost_ <= sent_ - acked_);
  if (!advanced && !ack.echo) return;
  overdue_ = false;
  if (kept() == 0) {
    timeout_at_ = kEndOfTime;
  } else if (ack.ranges.empty() || flight_.empty()) {
    timeout_at_ = now + timeout(timing);
  } else {
    // What is still missing by then was not just late.
    timeout_at_ = std::max(now, flight_.front().at + round_trip()) + reorder_time(timing);
  }
}

bool SendStream::update(Time now, const SharedTiming& timing) {
  // The memory budget allows a buffer twice what it holds.
  if (out.size() >= std::max(kPiecesInChunk * timing.tuning.largest_piece, out.capacity() / 2))
    earlier_.push(out);
  if (acked_ == sent_) window_.recover(now);
  paused_ = paused_ && pace != 0 && now < paced_until_;
  // With nothing in flight no answer is due, and probes would outnumber the pieces.
  if (paused_ && acked_ == sent_ && kept() != 0) timeout_at_ = paced_until_ + timeout(timing);
  // The receiver must hear that room is wanted, and again whenever it has granted all of that.
  if (next_offset() >= limit_ && end() > limit_ && asked_for_ <= limit_) owes_probe_ = true;
  if (now >= probe_at()) owes_probe_ = true;
  if (now < timeout_at_) return false;
  // The answer may have come while this agent was not running, so it gets one more turn.
  if (!std::exchange(overdue_, true)) {
    timeout_at_ = now + 1;
    return false;
  }
  overdue_ = false;
  timeouts_ = static_cast<std::uint8_t>(std::min(timeouts_ + 1, 8));
  timeout_at_ = now + timeout(timing);
  owes_probe_ = true;
  // A receiver that gives credit most likely has it in its backlog, so it is only asked.
  if (credit_ == kAnyCredit &&
      in_flight_ <= (timeouts_ == 1 ? std::max(kAlwaysResent, window() / 8) : kAlwaysResent))
    give_up_on([](MachineId) { return true; });
  return true;
}

void SendStream::end_backoff(Time now, const SharedTiming& timing) {
  if (timeouts_ <= 1) return;
  timeouts_ = 1;
  timeout_at_ = std::min(timeout_at_, std::max(now, stamped_at_ + timeout(timing)));
}

void SendStream::shed_spare() {
  earlier_.shed_spare();
  if (spare_in_out() == 0) return;
  Buffer fitting;
  fitting.append(out.bytes());
  out = std::move(fitting);
}

void SendStream::trim(std::size_t keep) {
  out.trim(keep);
  earlier_.trim();
  if (flight_.empty() && flight_.capacity() * sizeof(Sent) > keep / 16) flight_.shrink_to_fit();
}

}  // namespace hearsay
