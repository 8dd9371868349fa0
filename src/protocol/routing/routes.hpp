// The shortest ways to every machine, by the fleet's link states and the grades of this one's
// links.
#pragma once

#include "protocol/routing/link_grades.hpp"
#include "protocol/routing/link_states.hpp"

namespace hearsay {

class Routes {
 public:
  Routes(Context& context, const Links& links, LinkStates& states)
      : context_(context), links_(links), states_(states) {}

  // Grades the links, advertises them, and brings the routes up to date. Call it after each
  // `Links::reap`.
  void update();

  // Routes cross the dimensions in rising order, and keep clear of links that are late or slow.
  // Where a hole in the grid leaves no other way around a late one, they take a hop more.
  // Null if there is none.
  [[nodiscard]] Link* next_hop(MachineId machine, MachineId avoid = kMaxMachines) const;
  // The neighbour to hear this machine from: the last link of its route to here, as a place in
  // `Links::neighbours`.
  [[nodiscard]] std::optional<std::size_t> last_hop(MachineId machine) const;
  // 0 if there is no route.
  [[nodiscard]] unsigned hops(MachineId machine) const {
    return machine < paths_.size() ? paths_[machine].hops : 0;
  }
  // Whether another link, of those that the fleet is told of, leads to this one's machine.
  [[nodiscard]] bool is_redundant(const Link& link) const;
  [[nodiscard]] Identity identity(MachineId machine) const { return states_.identity(machine); }
  // One more than the highest machine id that a link state names.
  [[nodiscard]] std::size_t machine_limit() const { return paths_.size(); }
  // Rises whenever a route may have changed.
  [[nodiscard]] std::uint64_t version() const { return version_; }

 private:
  struct Path {
    std::uint64_t first_hops = 0;  // Of all shortest paths, as places in `Links::neighbours`.
    std::uint8_t hops = 0;
  };

  void regrade();
  // Others may route through the grid's own links, and through an extra one that is the only way to
  // its machine. Leaves the paths over those links in `paths_`.
  void choose_offers();
  // Any other link leads only to the machine at its end.
  void find_paths();
  // No path passes through the machine at the end of a `shunned` link.
  void search(std::uint64_t usable, std::uint64_t shunned, std::vector<Path>& paths) const;
  [[nodiscard]] std::uint64_t choices(MachineId machine) const;

  Context& context_;
  const Links& links_;
  LinkStates& states_;
  LinkGrades grades_;
  std::vector<Path> paths_;
  std::vector<Path> detours_;  // Around the machines of the `detoured_` links.
  std::uint64_t detoured_ = 0;
  std::uint64_t offered_ = 0;  // The links that the fleet is told of.
  Time offer_at_ = kEndOfTime;
  std::uint64_t neighbours_version_ = 0;
  std::uint64_t version_ = 0;
  bool graph_changed_ = false;
  bool own_links_changed_ = true;
  Time graded_at_ = 0;
  Time searched_at_ = 0;
  Time advertised_at_ = 0;
};

}  // namespace hearsay
