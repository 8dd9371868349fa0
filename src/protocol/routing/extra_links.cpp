#include "protocol/routing/extra_links.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kMostHeavy = 2;
constexpr Time kWeighEvery = 250 * kMillisecond;
// How long a link outlives its traffic.
constexpr Time kExtraLinkLife = 4 * kSecond;
constexpr Time kHoldDown = 10 * kSecond;
constexpr std::size_t kDialsPerTick = 3;

}  // namespace

void ExtraLinks::tick() {
  if (context_.now - weighed_at_ >= kWeighEvery) weigh();
  if (std::ranges::any_of(links_.neighbours(), [](Link* link) {
        return !link->to_listener && link->health.is_delayed();
      }))
    note_congestion();
  choose_direct();
  dial_wanted();
  search_.tick();
}

// Over direct links, nearly every segment takes a frame of its own.
void ExtraLinks::review_spare(double segments_per_second) {
  const double needed = segments_per_second * (affords_direct_ ? 0.75 : 1);
  const bool affords = context_.policy.has_spare_cpu && context_.policy.affordable_frames >= needed;
  if (affords_direct_ && !affords) hold_down_until_ = context_.now + kExtraLinkLife / 2;
  affords_direct_ = affords && context_.now >= hold_down_until_;
}

void ExtraLinks::weigh() {
  const RouteTuning& tuning = context_.tuning.network.routes;
  const Time now = context_.now;
  const double seconds = seconds_in(now - std::exchange(weighed_at_, now));
  double segments = 0;
  for (const Sent sent : sent_) segments += sent.segments;
  review_spare(segments / seconds);

  wanted_.clear();
  demands_.resize(sent_.size());
  const bool may_add_heavy = dialler_.off_topology() < kMostHeavy;
  for (std::size_t index = 0; index < sent_.size(); ++index) {
    const auto machine = static_cast<MachineId>(index);
    Demand& demand = demands_[index];
    const bool heavy = sent_[index].bytes >= tuning.heavy_bytes * seconds;
    const bool frequent = affords_direct_ && now >= demand.hold_down_until &&
                          sent_[index].segments >= tuning.direct_segments * seconds;
    if (heavy) demand.heavy_until = now + kExtraLinkLife;
    if (frequent) demand.frequent_until = now + kExtraLinkLife;
    if ((frequent || (heavy && may_add_heavy)) && routes_.hops(machine) > 1 &&
        links_.neighbour(machine) == nullptr && !context_.topology.is_neighbour(machine)) {
      wanted_.push_back(machine);
    }
  }
  // Ties fall differently on each machine, or all would dial the same one first.
  std::ranges::sort(wanted_, {}, [&](MachineId machine) {
    return std::pair(sent_[machine].bytes, machine ^ context_.self);
  });
  if (!affords_direct_ && !wanted_.empty()) wanted_.erase(wanted_.begin(), wanted_.end() - 1);
  std::ranges::fill(sent_, Sent{});
  close_one_unused();
}

void ExtraLinks::choose_direct() {
  const Time now = context_.now;
  for_each_bit(links_.along(kMaxDimensions), [&](std::size_t place) {
    Link& link = *links_.neighbours()[place];
    Demand& demand = entry_for(demands_, link.peer);
    if (link.peer_cycle != 0) demand.hold_down_until = now + kHoldDown;
    link.direct = now < demand.heavy_until ||
                  (affords_direct_ && link.peer_cycle == 0 && now < demand.frequent_until);
    if (link.direct) link.used_at = now;
  });
}

// A place stays free for a link that some machine needs to be reached at all.
void ExtraLinks::dial_wanted() {
  for (std::size_t count = 0; count < kDialsPerTick && !wanted_.empty(); ++count) {
    if (links_.count_without_listeners() + count + 1 >= kMaxNeighbours) return;
    const bool heavy = context_.now < demands_[wanted_.back()].heavy_until;
    if (links_.neighbour(wanted_.back()) == nullptr && (heavy || context_.now >= hold_down_until_))
      dialler_.try_dial(wanted_.back());
    wanted_.pop_back();
  }
}

// A link is kept while either end uses it, or while it is the only way to its machine. Its dialler
// closes it, but cannot tell that the other end uses it only because it once had to offer it.
void ExtraLinks::close_one_unused() {
  bool closed = false;
  for_each_bit(links_.along(kMaxDimensions), [&](std::size_t place) {
    Link& link = *links_.neighbours()[place];
    if (closed || link.stage != Link::Stage::open || !(link.dialled || routes_.is_one_sided(link)))
      return;
    // The layout may have changed in this very turn.
    if (link.is_left_over || context_.topology.is_neighbour(link.peer)) return;
    const Time used_at = std::max(link.since, link.offered ? 0 : link.used_at);
    closed = context_.now - used_at > kExtraLinkLife && routes_.is_redundant(link);
    if (!closed) return;
    if (!link.offered) return links_.close(link);
    // What is on its way through it would be lost, so the routes leave it first.
    link.offered = false;
    link.used_at = context_.now;
    routes_.note_offers();
  });
}

}  // namespace hearsay
