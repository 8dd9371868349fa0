#include "protocol/routing/arrivals.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kMostBatchBytes = 256 << 10;
constexpr std::int64_t kBytesOfATurn = 4 << 10;
// What the heap takes for a segment beside its bytes, if it is its source's only one.
constexpr std::size_t kHeldOverhead = 192;
// Segments that wait longer for this agent have met a queue, as they might on any link.
constexpr Time kArrivalsTarget = 100 * kMillisecond;

constexpr std::size_t kTurnsAllowed = 3;
constexpr std::size_t kLeastAllowance = 4 << 10;  // Less would be 0 on the wire.

Reader next_in_batch(Reader& batch) {
  batch.fixed<Time>();
  return Reader(batch.take(batch.fixed<std::uint32_t>()));
}

}  // namespace

bool Arrivals::pass(Bytes segment) {
  release();
  if (!context_.turn.has_time()) return false;
  hand_over(Reader(segment), context_.now);
  return true;
}

bool Arrivals::add_to_batch(Bytes segment) {
  if (!backlog_.empty() || batch_.size() + segment.size() > kMostBatchBytes) return false;
  batch_.fixed(context_.now);
  batch_.fixed(static_cast<std::uint32_t>(segment.size()));
  batch_.append(segment);
  return true;
}

// No source may have more than is left free, so there is always room for one that has little.
bool Arrivals::add_to_backlog(MachineId source, Bytes segment, std::size_t most_bytes) {
  const std::size_t bytes = segment.size() + kHeldOverhead;
  const auto found = backlog_.find(source);
  if (backlog_bytes_ + (found != backlog_.end() ? found->second.bytes : 0) + bytes > most_bytes)
    return false;
  Source& own = backlog_[source];
  own.held.push_back({context_.now, {segment.begin(), segment.end()}});
  own.bytes += bytes;
  backlog_bytes_ += bytes;
  return true;
}

void Arrivals::release() {
  release_batch();
  release_backlog();
  if (batch_.empty() && backlog_.empty()) delay_ = 0;
}

void Arrivals::end_turn() {
  const std::size_t intake = std::exchange(intake_, 0);
  allowance_ = std::min(allowance_ + allowance_ / 4, kNoLimit);
  if (backlog_.empty()) return;
  allowance_ = std::clamp(kTurnsAllowed * intake / backlog_.size(), kLeastAllowance, allowance_);
}

void Arrivals::hand_over(Reader segment, Time arrived_at) {
  intake_ += segment.rest().size();
  delay_ = context_.now - arrived_at;
  user_.on_segment(segment, delay_ > kArrivalsTarget);
}

void Arrivals::release_batch() {
  Reader ahead(batch_.bytes());
  Reader rest = ahead;
  for (std::size_t expected = 0; !rest.empty() && context_.turn.has_time(); --expected) {
    for (; expected < kMostExpected && !ahead.empty(); ++expected)
      user_.expect_segment(next_in_batch(ahead));
    const Time arrived_at = Reader(rest).fixed<Time>();
    hand_over(next_in_batch(rest), arrived_at);
  }
  batch_.drop_front(batch_.size() - rest.rest().size());
}

void Arrivals::release_backlog() {
  while (!backlog_.empty()) {
    auto place = backlog_.lower_bound(next_);
    if (place == backlog_.end()) place = backlog_.begin();
    next_ = place->first;
    Source& source = place->second;
    while (source.credit >= 0 && !source.held.empty()) {
      if (!context_.turn.has_time()) return;
      const Held& first = source.held.front();
      user_.expect_segment(Reader(first.bytes));
      hand_over(Reader(first.bytes), first.arrived_at);
      const std::size_t bytes = first.bytes.size() + kHeldOverhead;
      source.credit -= static_cast<std::int64_t>(bytes);
      source.bytes -= bytes;
      backlog_bytes_ -= bytes;
      source.held.pop_front();
    }
    source.credit += kBytesOfATurn;
    if (source.held.empty()) backlog_.erase(place);
    ++next_;
  }
}

}  // namespace hearsay
