#include "protocol/routing/link_grades.hpp"

namespace hearsay {
namespace {

// A machine that returns has a backlog to work off, and relays badly until it has.
constexpr Time kProbation = kSecond;
constexpr std::size_t kLongQueue = 128 << 10;

}  // namespace

LinkGrades grade_links(Context& context, const Links& links) {
  const std::vector<Link*>& neighbours = links.neighbours();
  if (neighbours.empty()) return {};
  Time total_answer_time = 0;
  for (const Link* link : neighbours) total_answer_time += link->health.answer_time();
  const Time usual = total_answer_time / static_cast<Time>(neighbours.size());

  LinkGrades grades;
  for (std::size_t place = 0; place < neighbours.size(); ++place) {
    Link& link = *neighbours[place];
    const LinkState state = link.health.state(context.now);
    if (state == LinkState::suspect && link.state == LinkState::up) {
      ++context.metrics.links_suspected;
    }
    link.state = state;
    const bool slow = link.health.answer_time() > 3 * usual / 2 + 3 * kMillisecond;
    const bool poor =
        state != LinkState::up || slow || link.congested || link.small.size() > kLongQueue;
    const bool unproven = context.now - std::max(link.since, link.doubted_at) < kProbation;
    if (state == LinkState::down || (unproven && poor)) link.doubted_at = context.now;

    if (state != LinkState::down) grades.usable |= bit_of(place);
    if (state == LinkState::suspect || (unproven && state == LinkState::up)) {
      grades.suspect |= bit_of(place);
    }
    if (poor) grades.poor |= bit_of(place);
  }
  return grades;
}

}  // namespace hearsay
