// The whole fleet's links, and which ways over them touch the real machine.
#pragma once

#include <map>

#include "protocol/routing/link_states.hpp"

namespace hearsay::lone {

class Grid {
 public:
  explicit Grid(const Fleet& fleet);

  struct Place {
    std::vector<LinkStates::Edge> edges;
    unsigned hops = 0;  // From the real machine.
    // The real machine's neighbours: those on a cheapest way from here to it,
    std::vector<MachineId> entrances;
    // those with a cheapest way to here through it,
    std::vector<MachineId> relayed_for;
    // and those of them that ask it for this machine's bulletins.
    std::vector<MachineId> subscribers;
  };
  const Place& operator[](std::size_t machine) const { return places_[machine]; }
  // The machines whose beats first reach that neighbour along that dimension.
  const MachineBits& arriving(MachineId neighbour, unsigned dimension) {
    return arriving_[neighbour][dimension];
  }

 private:
  // A way's cost and then its hops, which is how routes are compared.
  using Length = std::uint16_t;
  static constexpr Length kHopLimit = 16;
  static Length length_of(LinkStates::Edge edge) { return edge.cost * kHopLimit + 1; }

  const std::vector<Length>& lengths_from(MachineId origin);
  void add_neighbour(LinkStates::Edge link, const Topology& topology);

  std::vector<Place> places_;
  std::map<MachineId, std::array<MachineBits, kMaxDimensions + 1>> arriving_;
  std::map<MachineId, std::vector<Length>> lengths_;
};

}  // namespace hearsay::lone
