// Which machines keep a link to each other. A small fleet is a full mesh. A larger one is a grid of
// two to four dimensions, perhaps with holes, in which each machine has a link to every other on
// its lines.
#pragma once

#include <bitset>
#include <memory>

#include "fleet/fleet.hpp"
#include "protocol/tuning/network.hpp"

namespace hearsay {

inline constexpr unsigned kMaxDimensions = 4;

class Topology {
 public:
  Topology(const Fleet& fleet, MachineId self, const ShapeTuning& tuning = {});

  // Takes up that fleet's layout if this ends no link between machines in service, and the
  // dimensions stay. Otherwise it is `coming`, until `take_coming`.
  void follow(const Fleet& fleet, MachineId self, const ShapeTuning& tuning);
  [[nodiscard]] const Topology* coming() const { return coming_.get(); }
  void take_coming() { *this = Topology(*coming_); }
  [[nodiscard]] bool is_coming_neighbour(MachineId machine) const {
    return coming_ && coming_->is_neighbour(machine);
  }

  // The machines that this one should have links to.
  [[nodiscard]] const std::vector<MachineId>& neighbours() const { return neighbours_; }
  [[nodiscard]] bool is_neighbour(MachineId machine) const;
  [[nodiscard]] unsigned dimensions() const { return dimensions_; }
  // What a machine has where there are no holes. The same on every machine.
  [[nodiscard]] std::size_t nominal_links() const { return nominal_links_; }
  // The dimension that a link to this machine runs along, or `kMaxDimensions` if none.
  [[nodiscard]] unsigned dimension_of(MachineId machine) const;
  [[nodiscard]] bool is_in_another_zone(MachineId machine) const { return elsewhere_[machine]; }

 private:
  std::bitset<kMaxMachines> elsewhere_;
  unsigned dimensions_ = 1;
  std::size_t nominal_links_ = 0;
  std::vector<MachineId> neighbours_;  // In order of id.
  std::vector<std::uint8_t> neighbour_dimensions_;
  std::shared_ptr<const Topology> coming_;
};

}  // namespace hearsay
