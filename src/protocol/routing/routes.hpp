// Who has a link to whom, as every machine tells every other, and the shortest ways through.
#pragma once

#include "protocol/links/links.hpp"

namespace hearsay {

class Routes {
 public:
  Routes(Context& context, Links& links) : context_(context), links_(links) {}

  // Returns the machine whose identity changed, if any.
  std::optional<MachineId> on_link_state(Link& link, Reader& in);
  // The roster outlives this agent, and may remember a newer copy of a machine than any link state
  // does. Spreading that stops the older copy, whose workers would otherwise be ignored for good.
  void recall(MachineId machine, std::uint64_t epoch);
  void put_owed(Link& link);
  // Judges the links, and brings the routes up to date. Call it after each `Links::reap`.
  void update();

  // Routes cross the dimensions in rising order, and keep clear of links that are late or slow.
  // Where a hole in the grid leaves no other way around a late one, they take a hop more.
  // Null if there is none.
  [[nodiscard]] Link* next_hop(MachineId machine) const;
  // The neighbour to hear this machine from: the last link of its route to here, as a place in
  // `Links::neighbours`.
  [[nodiscard]] std::optional<std::size_t> last_hop(MachineId machine) const;
  // 0 if there is no route.
  [[nodiscard]] unsigned hops(MachineId machine) const {
    return machine < paths_.size() ? paths_[machine].hops : 0;
  }
  // Whether some other neighbour leads to this one's machine.
  [[nodiscard]] bool is_redundant(const Link& link) const;
  [[nodiscard]] Identity identity(MachineId machine) const {
    return machine < states_.size() ? states_[machine].identity : Identity{};
  }
  // One more than the highest machine id that a link state names.
  [[nodiscard]] std::size_t machine_limit() const { return paths_.size(); }
  // Rises whenever a route may have changed.
  [[nodiscard]] std::uint64_t version() const { return version_; }

 private:
  struct State {
    Identity identity;
    std::uint64_t sequence = 0;
    std::vector<MachineId> neighbours;
  };
  struct Path {
    std::uint64_t first_hops = 0;  // Of all shortest paths, as places in `Links::neighbours`.
    std::uint8_t hops = 0;
  };

  void owe_all(Link& link);
  void judge_links();
  void advertise();
  void spread(MachineId origin, const Link* from);
  // No path passes through the machine at the end of a `shunned` link.
  void search(std::uint64_t usable, std::uint64_t shunned, std::vector<Path>& paths) const;
  [[nodiscard]] std::uint64_t choices(MachineId machine) const;

  Context& context_;
  Links& links_;
  std::vector<State> states_;
  std::vector<Path> paths_;
  std::vector<Path> detours_;  // Around the machines of the `detoured_` links.
  std::uint64_t usable_ = 0;
  std::uint64_t suspect_ = 0;  // Late, or lately back.
  std::uint64_t detoured_ = 0;
  std::uint64_t poor_ = 0;  // Late, slow or congested.
  std::uint64_t neighbours_version_ = 0;
  std::uint64_t version_ = 0;
  bool graph_changed_ = false;
  bool own_links_changed_ = true;
  Time judged_at_ = 0;
  Time searched_at_ = 0;
  Time advertised_at_ = 0;
};

}  // namespace hearsay
