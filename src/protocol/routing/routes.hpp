// The cheapest ways to every machine, by the fleet's link states and the grades of this one's
// links.
#pragma once

#include "protocol/routing/link_grades.hpp"
#include "protocol/routing/link_states.hpp"

namespace hearsay {

class Routes {
 public:
  // The links that could take a segment one hop nearer, as places in `Links::neighbours`.
  struct Ways {
    std::uint64_t places = 0;
    bool is_last_hop = false;
  };

  Routes(MachineContext& context, const Links& links, LinkStates& states)
      : context_(context),
        links_(links),
        states_(states),
        catching_up_until_(context.now + context.tuning.network.routes.warm_up) {}

  // Grades the links, advertises them, and brings the routes up to date. Call it after each
  // `Links::reap`. Returns whether the graph of links has changed.
  bool update();
  // This machine is out of touch with most of the fleet, or is still catching up with it. It then
  // has several times its usual work, and would relay badly.
  void note_behind() { catching_up_until_ = std::max(catching_up_until_, context_.now + kSecond); }
  // Call after changing how a link is offered.
  void note_offers() { graph_changed_ = own_links_changed_ = true; }
  // Tells the fleet to route nothing more through this machine, which it can still reach.
  void withdraw();

  void expect(MachineId machine) const {
    if (machine < paths_.size()) prefetch_line(&paths_[machine]);
  }
  [[nodiscard]] Ways ways_to(MachineId machine) const;
  // One of those ways, for show. Null if there is none.
  [[nodiscard]] Link* next_hop(MachineId machine) const;
  // The neighbour to hear this machine from: the last link of its route to here, as a place in
  // `Links::neighbours`.
  [[nodiscard]] std::optional<std::size_t> last_hop(MachineId machine) const;
  // 0 if there is no route.
  [[nodiscard]] unsigned hops(MachineId machine) const {
    if (machine >= paths_.size()) return 0;
    return is_direct(paths_[machine]) ? 1 : paths_[machine].hops;
  }
  [[nodiscard]] const LinkGrades& grades() const { return grades_; }
  // Whether another link, of those that the fleet is told of, leads to this one's machine.
  [[nodiscard]] bool is_redundant(const Link& link) const;
  // Whether only this end offers it. Then only this end's segments take it.
  [[nodiscard]] bool is_one_sided(const Link& link) const;
  [[nodiscard]] bool is_listed_by(MachineId machine) const {
    return states_.lists(machine, context_.self);
  }
  [[nodiscard]] std::span<const LinkStates::Edge> edges_of(MachineId machine) const {
    return states_.edges_of(machine);
  }
  // Those of these links whose machines have a way with none of them, and no last resort.
  [[nodiscard]] std::uint64_t needless(std::uint64_t places) const;
  // Whether its link state is known, and no route leads there or most of its neighbours have given
  // it up. One that is starved lists a dead link for seconds.
  [[nodiscard]] bool is_deserted(MachineId machine) const;
  [[nodiscard]] Identity identity(MachineId machine) const { return states_.identity(machine); }
  // One more than the highest machine id that a link state names.
  [[nodiscard]] std::size_t machine_limit() const { return paths_.size(); }
  // Rises whenever a route may have changed.
  [[nodiscard]] std::uint64_t version() const { return version_; }

 private:
  static constexpr std::uint8_t kNoPlace = 64;

  struct Path {
    std::uint64_t first_hops = 0;  // Of all cheapest paths, as places in `Links::neighbours`.
    std::uint32_t cost = 0;
    std::uint8_t hops = 0;
    std::uint8_t own_link = kNoPlace;  // The place of a usable link to the machine, if any.
  };

  [[nodiscard]] bool is_direct(const Path& path) const {
    return path.own_link != kNoPlace && (grades_.direct & bit_of(path.own_link)) != 0;
  }
  void regrade();
  [[nodiscard]] unsigned own_handicap() const;
  // That of the median machine, so that a fleet in which all are handicapped shuns none.
  [[nodiscard]] unsigned usual_handicap() const;
  // Others may route through the grid's own links, and through an extra one that is the only way to
  // its machine. Leaves the paths over those links in `paths_`.
  void choose_offers();
  // Any other link leads only to the machine at its end.
  void find_paths();
  void search(std::uint64_t usable, std::vector<Path>& paths) const;

  MachineContext& context_;
  const Links& links_;
  LinkStates& states_;
  Time catching_up_until_;
  LinkGrades grades_;
  std::vector<Path> paths_;
  std::uint64_t offered_ = 0;  // The links that the fleet is told of.
  Time offer_at_ = kEndOfTime;
  std::uint64_t neighbours_version_ = 0;
  std::uint64_t version_ = 0;
  bool graph_changed_ = false;
  bool lateness_changed_ = false;
  bool own_links_changed_ = true;
  bool withdrawn_ = false;
  Time graded_at_ = 0;
  Time searched_at_ = 0;
  Time advertised_at_ = 0;
};

// Those of `places` that are not `shunned`, or all of them if that leaves none.
constexpr std::uint64_t avoiding(std::uint64_t places, std::uint64_t shunned) {
  return (places & ~shunned) != 0 ? places & ~shunned : places;
}

}  // namespace hearsay
