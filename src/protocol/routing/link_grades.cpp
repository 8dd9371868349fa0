#include "protocol/routing/link_grades.hpp"

namespace hearsay {
namespace {

// A machine that returns has a backlog to work off, and relays badly until it has.
constexpr Time kProbation = kSecond;
// By then a link is poor for other reasons, and steps aside would only lengthen its ways.
constexpr Time kLongestProbation = 4 * kSecond;
constexpr std::size_t kLongQueue = 128 << 10;
// The first round trips of a link also wait for handshakes.
constexpr Time kTimedAfter = 500 * kMillisecond;
constexpr unsigned kCostStep = 4;
constexpr unsigned kHighestCost = 64;
// More than the handicaps of any way inside a zone, so that none crosses twice to avoid those.
constexpr unsigned kZoneCost = 32;

// Costs are coarse, so that links which are much alike tie, and share the traffic.
unsigned cost_of(const MachineContext& context, const Link& link) {
  // It may stay a route for seconds, and a relay cannot always step round it.
  if (link.health.is_reprieved(context.now) && !context.policy.starved) return kLastResortCost;
  unsigned by_delay = 1;
  if (context.now - link.since >= kTimedAfter) {
    for (Time far = context.tuning.network.routes.far_round_trip;
         link.clock.least_round_trip() >= far && by_delay < kHighestCost; far *= kCostStep) {
      by_delay *= kCostStep;
    }
  }
  const unsigned by_zone = link.leaves_zone ? kZoneCost : 0;
  // On a starved machine every link seems far.
  return context.policy.starved ? std::clamp<unsigned>(link.cost, by_zone + 1, by_zone + by_delay)
                                : by_zone + by_delay;
}

// The part of the time to an answer that is not distance.
Time sluggishness(const Link& link) {
  return std::max<Time>(0, link.health.answer_time() - link.clock.least_round_trip());
}

}  // namespace

LinkGrades grade_links(MachineContext& context, const Links& links) {
  const std::vector<Link*>& neighbours = links.neighbours();
  if (neighbours.empty()) return {};
  LinkGrades grades;
  Time total = 0;
  unsigned cheapest = kHighestCost;
  Time count = 0;
  const auto is_failing = [&](const Link* link) {
    return link->health.overdue_for(context.now) > context.tuning.network.routes.shun_after &&
           !link->health.is_delayed();
  };
  const bool are_many_failing =
      !context.policy.starved && std::ranges::count_if(neighbours, is_failing) >=
                                     std::max<std::ptrdiff_t>(2, std::ssize(neighbours) / 6);
  for (Link* link : neighbours) {
    if (link->to_listener) continue;
    ++count;
    total += sluggishness(*link);
    const unsigned cost =
        are_many_failing && is_failing(link) ? kLastResortCost : cost_of(context, *link);
    if (std::exchange(link->cost, cost) != cost) grades.costs_changed = true;
    cheapest = std::min(cheapest, cost);
  }
  const Time usual = total / std::max<Time>(count, 1);

  for (std::size_t place = 0; place < neighbours.size(); ++place) {
    Link& link = *neighbours[place];
    const bool was_up = link.answers();
    link.verdict = link.health.judge(context.now, context.tuning.network.routes.answer_within);
    if (link.to_listener) continue;
    if (was_up && link.verdict == LinkVerdict::late) ++context.metrics.links_suspected;
    const bool up = link.answers();
    const bool slow = sluggishness(link) > 3 * usual / 2 + 3 * kMillisecond;
    const bool poor = link.verdict != LinkVerdict::clear || slow || link.kernel_full ||
                      link.small.size() > kLongQueue;
    if (link.verdict == LinkVerdict::down) link.down_at = context.now;
    const Time up_since = std::max(link.since, link.down_at);
    const bool unproven = context.now - std::max(up_since, link.doubted_at) < kProbation &&
                          context.now - up_since < kLongestProbation;
    if (unproven && poor) link.doubted_at = context.now;

    const std::uint64_t bit = bit_of(place);
    if (link.verdict != LinkVerdict::down) grades.usable |= bit;
    if (!up) grades.late |= bit;
    if (!up || unproven) grades.suspect |= bit;
    if (poor) grades.poor |= bit;
    if (up && link.direct) grades.direct |= bit;
    if (link.cost > cheapest) grades.far |= bit;
  }
  return grades;
}

}  // namespace hearsay
