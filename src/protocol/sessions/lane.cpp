#include "protocol/sessions/lane.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kMaxPiece = 32 << 10;
constexpr std::size_t kMaxWindow = 2 << 20;
// Most acknowledgements ride on traffic the other way, if they wait this long.
constexpr Time kAckDelay = 20 * kMillisecond;
// How long a missing segment may be merely late.
constexpr Time kReorderTime = 20 * kMillisecond;
constexpr std::size_t kAckAtOnce = 64 << 10;
// Up to here, sending it all again costs about as much as asking whether that is needed.
constexpr std::size_t kMostResentUnasked = 1500;

}  // namespace

Time Lane::timeout() const {
  const Time first = round_trip_ + std::max(4 * deviation_, 2 * kAckDelay) +
                     (context_->strain() - 1) * 6 * kAckDelay;
  // The second try may still have met a dead relay, so it comes as quickly as the first.
  return std::min(first << (std::max(timeouts_, 1U) - 1), std::max(first, 800 * kMillisecond));
}

Lane::Piece Lane::take_piece(Time now) {
  if (std::exchange(owes_probe_, false) && !has_unsent() && sent_ != 0)
    return {acked_ + sent_ - 1, out.bytes().subspan(sent_ - 1, 1)};
  const std::size_t count = has_unsent() ? std::min(out.size() - sent_, kMaxPiece) : 0;
  const Piece piece{acked_ + sent_, out.bytes().subspan(sent_, count)};
  if (count == 0) return piece;
  busy = true;
  sent_ += count;
  if (timed_at_ == 0 && piece.offset >= highest_sent_) {
    timed_offset_ = piece.offset;
    timed_at_ = now;
  }
  highest_sent_ = std::max(highest_sent_, piece.offset + count);
  if (resend_at_ == kEndOfTime) resend_at_ = now + timeout();
  return piece;
}

void Lane::go_back(std::size_t window, Time now) {
  sent_ = 0;
  window_ = std::max(window, kMaxPiece);
  timed_at_ = 0;
  resend_at_ = kEndOfTime;
  went_back_at_ = now;
}

bool Lane::on_ack(std::uint64_t acknowledged, bool gap, Time now) {
  if (acknowledged < acked_ || acknowledged > highest_sent_) return false;
  if (const std::size_t count = acknowledged - acked_; count != 0) {
    acked_ = acknowledged;
    out.drop_front(count);
    sent_ -= std::min(sent_, count);
    window_ = std::min(window_ + count, kMaxWindow);
    if (timed_at_ != 0 && acknowledged > timed_offset_) {
      const Time error = std::min(now - timed_at_, 2 * kSecond) - round_trip_;
      round_trip_ += error / 8;
      deviation_ += (std::abs(error) - deviation_) / 4;
      timed_at_ = 0;
      timeouts_ = 0;
    }
    resend_at_ = sent_ == 0 ? kEndOfTime : now + timeout();
  }
  // Every segment after a lost one reports the same gap.
  if (!gap || sent_ == 0 || now - went_back_at_ < round_trip_) return false;
  go_back(window_ / 2, now);
  return true;
}

// While links come and go, a loss says nothing of the load, and a way may work only briefly.
bool Lane::may_hurry(Time now) {
  if (now >= context_->mending_until || context_->slowdown != 1 ||
      !context_->hurried_resends.allows(now)) {
    return false;
  }
  context_->hurried_resends.spend(1);
  return true;
}

bool Lane::check_timeout(Time now) {
  if (now < resend_at_) return false;
  const bool is_repeated = timeouts_ != 0;
  timeouts_ = is_repeated && may_hurry(now) ? 1 : std::min(timeouts_ + 1, 8U);
  if (sent_ <= kMostResentUnasked) {
    go_back(0, now);
    return true;
  }
  owes_probe_ = true;
  // The acknowledgement may now be the answer to a probe, long after a cut.
  if (is_repeated) timed_at_ = 0;
  resend_at_ = now + timeout();
  return false;
}

bool Lane::keep_early(const Piece& piece) {
  if (early_.size() + piece.data.size() > kEarlyBytes) return false;
  early_.varint(piece.offset);
  early_.varint(piece.data.size());
  early_.append(piece.data);
  return true;
}

std::optional<Lane::Piece> Lane::take_early(Buffer& holder) {
  for (Reader kept(early_.bytes()); !kept.empty();) {
    const std::size_t start = early_.size() - kept.rest().size();
    const std::uint64_t offset = kept.varint();
    const Bytes data = kept.take(kept.varint());
    if (offset > received_) continue;
    holder.clear();
    holder.append(data);
    std::memmove(early_.data() + start, kept.rest().data(), kept.rest().size());
    early_.truncate(start + kept.rest().size());
    if (early_.empty()) gap_due_ = kEndOfTime;
    early_.trim(0);
    return Piece{offset, holder.bytes()};
  }
  return std::nullopt;
}

Bytes Lane::new_bytes(const Piece& piece, std::size_t spare, Time now) {
  if (piece.data.empty()) return {};
  busy = true;
  if (piece.offset > received_) {
    const bool kept = spare >= 2 * kEarlyBytes && keep_early(piece);
    gap_due_ = std::min(gap_due_, kept ? now + kReorderTime : now);
    return {};
  }
  ack_by(now + kAckDelay * context_->strain());
  return piece.data.subspan(std::min<std::uint64_t>(received_ - piece.offset, piece.data.size()));
}

void Lane::note_used(std::size_t count, Time now) {
  if (count == 0) return;
  received_ += count;
  unacknowledged_ += count;
  gap_due_ = early_.empty() ? kEndOfTime : now + kReorderTime;
  if (unacknowledged_ >= kAckAtOnce) ack_by(now);
}

bool Lane::take_gap(Time now) {
  ack_due_ = kEndOfTime;
  unacknowledged_ = 0;
  if (now < gap_due_) return false;
  gap_due_ = kEndOfTime;
  return true;
}

}  // namespace hearsay
