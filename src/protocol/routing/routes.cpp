#include "protocol/routing/routes.hpp"

namespace hearsay {
namespace {

constexpr Time kGradeGap = 2 * kMillisecond;
// In a storm of changes, these let many share one search or one link state.
constexpr Time kSearchGap = 10 * kMillisecond;
constexpr Time kAdvertiseGap = 50 * kMillisecond;
// Time enough for the next dead link to be noticed.
constexpr Time kMending = kSecond;
constexpr int kMostDetoured = 2;
// When a machine comes back, its links in the grid are known everywhere well within this time.
constexpr Time kOfferAfter = 300 * kMillisecond;

}  // namespace

void Routes::regrade() {
  graded_at_ = context_.now;
  const LinkGrades before = std::exchange(grades_, grade_links(context_, links_));
  // Until a restarted neighbour's own state has come, its old one would lead to machines that may
  // all be down.
  for_each_bit(grades_.usable, [&](std::size_t place) {
    const Link& link = *links_.neighbours()[place];
    if (states_.identity(link.peer) < link.identity) grades_.usable &= ~bit_of(place);
  });
  if (grades_.poor != before.poor) ++version_;
  if (grades_.usable != before.usable) graph_changed_ = true;
}

// Any other link would draw more than a relay's share of the traffic, since ways through it are
// shorter. A machine that many had dialled would be swamped.
void Routes::choose_offers() {
  std::uint64_t offered = 0;
  for_each_bit(grades_.usable, [&](std::size_t place) {
    Link& link = *links_.neighbours()[place];
    link.offered = link.offered || context_.topology.is_neighbour(link.peer);
    if (link.offered) offered |= bit_of(place);
  });
  search(offered, 0, paths_);
  offer_at_ = kEndOfTime;
  for_each_bit(grades_.usable & ~offered, [&](std::size_t place) {
    Link& link = *links_.neighbours()[place];
    if (hops(link.peer) != 0) return;
    if (context_.now < link.since + kOfferAfter) {
      offer_at_ = std::min(offer_at_, link.since + kOfferAfter);
    } else {
      link.offered = true;
      search(offered |= bit_of(place), 0, paths_);
    }
  });
  if (std::exchange(offered_, offered) != offered) own_links_changed_ = true;
}

void Routes::find_paths() {
  choose_offers();
  for_each_bit(grades_.usable & ~offered_, [&](std::size_t place) {
    entry_for(paths_, links_.neighbours()[place]->peer) = {bit_of(place), 1};
  });
}

void Routes::update() {
  const Time now = context_.now;
  const bool reordered = neighbours_version_ != links_.neighbours_version();
  neighbours_version_ = links_.neighbours_version();
  if (reordered) {
    own_links_changed_ = true;
    states_.brief_new_links();
  }
  const bool told = states_.take_changed();
  if (told || now >= offer_at_) graph_changed_ = true;
  if (reordered || told || now - graded_at_ >= kGradeGap) regrade();
  // Many late links at once mean a slow machine or a slow fleet, and detours would add to its load.
  const std::uint64_t shunned =
      std::popcount(grades_.suspect) <= kMostDetoured && context_.strain() == 1 ? grades_.suspect
                                                                                : 0;
  const bool outdated = graph_changed_ || shunned != detoured_;
  if (reordered || (outdated && now - searched_at_ >= kSearchGap * context_.slowdown)) {
    if (reordered || graph_changed_) {
      find_paths();
      context_.mending_until = now + kMending;
    }
    detoured_ = shunned;
    if (shunned != 0) search(offered_ & ~shunned, shunned, detours_);
    graph_changed_ = false;
    searched_at_ = now;
    ++version_;
  }
  if (own_links_changed_ && now - advertised_at_ >= kAdvertiseGap * context_.slowdown) {
    states_.advertise(offered_);
    own_links_changed_ = false;
    advertised_at_ = now;
  }
}

void Routes::search(std::uint64_t usable, std::uint64_t shunned, std::vector<Path>& paths) const {
  paths.assign(states_.size(), {});
  for_each_bit(shunned, [&](std::size_t place) {
    entry_for(paths, links_.neighbours()[place]->peer).hops = 1;
  });
  std::vector<MachineId> frontier;
  frontier.reserve(states_.size());
  for_each_bit(usable, [&](std::size_t place) {
    const MachineId peer = links_.neighbours()[place]->peer;
    entry_for(paths, peer) = {bit_of(place), 1};
    frontier.push_back(peer);
  });
  for (std::size_t next = 0; next < frontier.size(); ++next) {
    const MachineId from = frontier[next];
    const Path path = paths[from];
    if (path.hops == 255) continue;
    for (const MachineId to : states_.neighbours_of(from)) {
      if (to == context_.self) continue;
      Path& onward = to < paths.size() ? paths[to] : entry_for(paths, to);
      if (onward.hops == 0) {
        onward.hops = path.hops + 1;
        frontier.push_back(to);
      }
      if (onward.hops == path.hops + 1) onward.first_hops |= path.first_hops;
    }
  }
}

std::uint64_t Routes::choices(MachineId machine) const {
  if (machine >= paths_.size()) return 0;
  const std::uint64_t all = paths_[machine].first_hops;
  if (const std::uint64_t good = all & ~grades_.suspect & ~grades_.poor) return good;
  if ((all & ~grades_.suspect) != 0) return all & ~grades_.suspect;
  // The machine at the end of a detour's first link is no farther than this one, so it has its own
  // way there, and does not send the segment back.
  const bool has_detour = detoured_ != 0 && machine < detours_.size() &&
                          detours_[machine].hops == paths_[machine].hops + 1;
  return has_detour ? detours_[machine].first_hops : all;
}

Link* Routes::next_hop(MachineId machine, MachineId avoid) const {
  std::uint64_t places = choices(machine);
  if (std::popcount(places) > 1 && links_.neighbours()[std::countr_zero(places)]->peer == avoid)
    places &= places - 1;
  return places == 0 ? nullptr : links_.neighbours()[std::countr_zero(places)];
}

std::optional<std::size_t> Routes::last_hop(MachineId machine) const {
  // Only shortest paths will do: two machines on detours could each wait to hear from the other.
  const std::uint64_t all = machine < paths_.size() ? paths_[machine].first_hops : 0;
  if (all == 0) return std::nullopt;
  return 63 - std::countl_zero((all & ~grades_.poor) != 0 ? all & ~grades_.poor : all);
}

bool Routes::is_redundant(const Link& link) const {
  const auto place = std::ranges::find(links_.neighbours(), &link) - links_.neighbours().begin();
  std::vector<Path> paths;
  search(offered_ & ~bit_of(static_cast<std::size_t>(place)), 0, paths);
  return link.peer < paths.size() && paths[link.peer].hops != 0;
}

}  // namespace hearsay
