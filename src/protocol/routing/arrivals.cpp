#include "protocol/routing/arrivals.hpp"

#include "protocol/common/memory_costs.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kMostBatchBytes = 256 << 10;
constexpr std::size_t kLeastBulkCredit = 16 << 10;
// Below level 8 there is no credit. Segments that wait longer for this agent have then met a queue,
// as they might on any link.
constexpr Time kArrivalsTarget = 100 * kMillisecond;

struct Batched {
  explicit Batched(Reader& batch)
      : arrived_at(batch.fixed<Time>()),
        lane(batch.byte()),
        segment(batch.take(batch.fixed<std::uint32_t>())) {}

  Time arrived_at;
  std::size_t lane;
  Reader segment;
};

}  // namespace

std::size_t Arrivals::borrowed_bytes(const MemoryPlan& plan) {
  const std::size_t lacking =
      memory_costs::room_under(memory_costs::kAmpleBacklogBytes, plan.arrival_bytes);
  return std::min(plan.link_bytes / 4, lacking / 2);
}

// Each kind leaves room for those that are to pass it.
std::size_t Arrivals::most_for(std::size_t lane) const {
  const std::size_t all = context_.plan.arrival_bytes + 2 * borrowed_bytes(context_.plan);
  return all / 16 * (lane == kBulkLane ? 12 : lane == kSmallLane ? 15 : 16);
}

Credits Arrivals::credits() const {
  Credits credits{};
  for (std::size_t lane = 0; lane < kLanes && context_.level >= kLevel8; ++lane)
    credits[lane] = kinds_[lane].backlog.credit();
  // A piece of bulk is half of its credit. Short ones would lower the intake, and so the next
  // credit. Every machine may have this much in the backlog.
  if (std::size_t& bulk = credits[kBulkLane]; bulk != 0) {
    const std::size_t share =
        most_for(kBulkLane) / std::max<std::size_t>(context_.fleet.machines.size(), 1);
    bulk = std::max(bulk, std::min(kLeastBulkCredit, share));
  }
  return credits;
}

std::size_t Arrivals::backlog_bytes() const {
  std::size_t bytes = 0;
  for (const Kind& kind : kinds_) bytes += kind.backlog.bytes();
  return bytes;
}

bool Arrivals::pass(std::size_t lane, Bytes segment) {
  release();
  if (!context_.turn.has_time()) return false;
  hand_over(lane, Reader(segment), context_.now);
  return true;
}

bool Arrivals::add_to_batch(std::size_t lane, Bytes segment) {
  if (is_behind_ || backlog_bytes() != 0 || batch_.size() + segment.size() > kMostBatchBytes)
    return false;
  batch_.fixed(context_.now);
  batch_.byte(lane);
  batch_.fixed(static_cast<std::uint32_t>(segment.size()));
  batch_.append(segment);
  return true;
}

// No source may have more than is left free, so there is always room for one that has little.
bool Arrivals::add_to_backlog(MachineId source, std::size_t lane, Bytes segment) {
  Kind& kind = kinds_[lane];
  const auto fits = [&] {
    return backlog_bytes() + kind.backlog.bytes_of(source) + SegmentBacklog::bytes_for(segment) <=
           most_for(lane);
  };
  // A burst can come before any credit is heard. One longer turn costs less than its second copies.
  if (!fits() && !std::exchange(has_made_room_, true)) {
    context_.turn.begin_slice(Chore::arrivals, 2 * context_.turn.slice());
    if (pass(lane, segment)) return true;
  }
  if (!fits()) return false;
  // One that has rested is next.
  kind.served_until = std::max(kind.served_until, served_from_ - (lane == kExpressLane ? 1 : 0));
  kind.backlog.add(source, segment, context_.now);
  return true;
}

void Arrivals::release() {
  release_batch();
  release_backlogs();
  if (batch_.empty() && backlog_bytes() == 0) delay_ = 0;
}

void Arrivals::end_turn() {
  has_made_room_ = false;
  is_behind_ = !batch_.empty() || backlog_bytes() != 0;
  for (std::size_t lane = 0; lane < kLanes; ++lane)
    kinds_[lane].backlog.end_turn(most_for(lane), context_.now);
}

void Arrivals::hand_over(std::size_t lane, Reader segment, Time arrived_at) {
  kinds_[lane].backlog.note_intake(segment.rest().size());
  delay_ = context_.now - arrived_at;
  user_.on_segment(segment, delay_ > kArrivalsTarget && context_.level < kLevel8);
}

void Arrivals::release_batch() {
  Reader ahead(batch_.bytes());
  Reader rest = ahead;
  for (std::size_t expected = 0; !rest.empty() && context_.turn.has_time(); --expected) {
    for (; expected < kMostExpected && !ahead.empty(); ++expected)
      user_.expect_segment(Batched(ahead).segment);
    const Batched next(rest);
    hand_over(next.lane, next.segment, next.arrived_at);
  }
  batch_.drop_front(batch_.size() - rest.rest().size());
}

void Arrivals::release_backlogs() {
  const auto due = [](const Kind& kind) {
    return kind.backlog.empty() ? kEndOfTime : kind.served_until;
  };
  while (backlog_bytes() != 0 && context_.turn.has_time()) {
    Kind& kind = *std::ranges::min_element(kinds_, {}, due);
    const Time began = context_.host.clock();
    const SegmentBacklog::Taken held =
        kind.backlog.take([&](Bytes later) { user_.expect_segment(Reader(later)); });
    hand_over(static_cast<std::size_t>(&kind - kinds_.data()), Reader(held->bytes()),
              held->arrived_at);
    served_from_ = kind.served_until;
    // A segment during which the core was taken away is not charged for all of that.
    kind.served_until += std::clamp(context_.host.clock() - began, Time{1}, context_.turn.slice());
  }
}

}  // namespace hearsay
