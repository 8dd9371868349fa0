#include "protocol/routing/routes.hpp"

namespace hearsay {
namespace {

constexpr Time kGradeGap = 2 * kMillisecond;
// In a storm of changes, these let many share one search or one link state.
constexpr Time kSearchGap = 10 * kMillisecond;
constexpr Time kAdvertiseGap = 50 * kMillisecond;
constexpr int kMostDetoured = 2;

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
  if (grades_.usable != before.usable) graph_changed_ = own_links_changed_ = true;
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
  if (told) graph_changed_ = true;
  if (reordered || told || now - graded_at_ >= kGradeGap) regrade();
  if (own_links_changed_ && now - advertised_at_ >= kAdvertiseGap * context_.slowdown) {
    states_.advertise(grades_.usable);
    own_links_changed_ = false;
    advertised_at_ = now;
  }
  // Many late links at once mean a slow machine or a slow fleet, and detours would add to its load.
  const std::uint64_t shunned =
      std::popcount(grades_.suspect) <= kMostDetoured && context_.strain() == 1 ? grades_.suspect
                                                                                : 0;
  const bool outdated = graph_changed_ || shunned != detoured_;
  if (reordered || (outdated && now - searched_at_ >= kSearchGap * context_.slowdown)) {
    if (reordered || graph_changed_) search(grades_.usable, 0, paths_);
    detoured_ = shunned;
    if (shunned != 0) search(grades_.usable & ~shunned, shunned, detours_);
    graph_changed_ = false;
    searched_at_ = now;
    ++version_;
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

Link* Routes::next_hop(MachineId machine) const {
  const std::uint64_t places = choices(machine);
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
  search(grades_.usable & ~bit_of(static_cast<std::size_t>(place)), 0, paths);
  return link.peer < paths.size() && paths[link.peer].hops != 0;
}

}  // namespace hearsay
