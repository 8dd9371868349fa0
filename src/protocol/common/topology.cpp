#include "protocol/common/topology.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <numeric>
#include <optional>
#include <span>

namespace hearsay {
namespace {

std::size_t power(std::size_t base, unsigned exponent) {
  std::size_t result = 1;
  while (exponent-- > 0) result *= base;
  return result;
}

std::size_t side_for(std::size_t machines, unsigned dimensions) {
  std::size_t side = 1;
  while (power(side, dimensions) < machines) ++side;
  return side;
}

// Coordinates, or the sides of a box. Those that share the last coordinate are a layer.
using GridPlace = std::array<std::size_t, kMaxDimensions>;
constexpr GridPlace kOnePlace{1, 1, 1, 1};

std::size_t volume(const GridPlace& box) {
  return std::accumulate(box.begin(), box.end(), std::size_t{1}, std::multiplies());
}

GridPlace place_in(const GridPlace& box, std::size_t seat) {
  GridPlace place{};
  for (unsigned dimension = 0; dimension < kMaxDimensions; seat /= box[dimension++])
    place[dimension] = seat % box[dimension];
  return place;
}

// A zone, or a whole fleet that is not laid out by zones.
struct Group {
  std::vector<std::optional<MachineId>> seats;
  std::size_t listed = 0;  // The seats that its box is made to fit: those of a fleet file.
  GridPlace box = kOnePlace;

  void add(const MachineEntry& machine) {
    seats.push_back(machine.retired ? std::nullopt : std::optional(machine.id));
    if (!machine.joined) listed = seats.size();
  }

  // The last machines fill the holes. Each has its own favourites, so one more hole moves few.
  void close_up() {
    const std::size_t count = seats.size() - std::ranges::count(seats, std::optional<MachineId>());
    std::vector<std::size_t> holes;
    for (std::size_t seat = 0; seat < seats.size(); ++seat) {
      if (seat < count && !seats[seat]) holes.push_back(seat);
      if (seat < count || !seats[seat]) continue;
      const auto hole = std::ranges::min_element(holes, {}, [&](auto one) { return one ^ seat; });
      seats[*hole] = seats[seat];
      holes.erase(hole);
    }
    if (listed == seats.size()) listed = count;
    while (3 * listed > 4 * count) listed /= 2;
    seats.resize(count);
  }
};

struct Layout {
  std::vector<std::pair<MachineId, GridPlace>> places;  // Of those that are not retired.
  GridPlace box = kOnePlace;
};

// Each group has layers of its own. One that is full grows by a slab on its shortest side, so a
// machine that joins moves no other.
Layout lay_out(std::span<const Group> groups, unsigned dimensions) {
  const unsigned last = dimensions - 1;
  std::size_t total = 0;
  std::size_t largest = 1;
  for (const Group& group : groups) {
    total += group.seats.size();
    largest = std::max(largest, group.seats.size());
  }
  const std::size_t alike = (total + largest / 2) / largest;
  Layout layout;
  layout.box[last] = 0;
  for (const Group& group : groups) {
    GridPlace box = group.box;
    GridPlace slab = box;
    GridPlace corner{};
    for (std::size_t seat = 0, first = 0; seat < group.seats.size(); ++seat) {
      if (seat == volume(box)) {
        auto* side = std::min_element(box.data(), box.data() + last);
        if ((box[last] + 1) * alike < *side) side = &box[last];
        first = seat;
        (slab = box)[side - box.data()] = 1;
        (corner = {})[side - box.data()] = (*side)++;
      }
      GridPlace place = place_in(slab, seat - first);
      std::ranges::transform(place, corner, place.begin(), std::plus());
      place[last] += layout.box[last];
      if (group.seats[seat]) layout.places.emplace_back(*group.seats[seat], place);
    }
    box[last] += layout.box[last];
    std::ranges::transform(box, layout.box, layout.box.begin(), std::ranges::max);
  }
  return layout;
}

// A machine's seat is its id, so that retiring one moves no other. Only a grid that would be a
// quarter holes is closed up.
Layout lay_out_by_id(const Fleet& fleet, std::size_t live, unsigned dimensions) {
  Group all;
  for (const MachineEntry& machine : fleet.machines) {
    all.seats.resize(machine.id);
    all.add(machine);
  }
  while (!all.seats.back()) all.seats.pop_back();
  all.listed = std::min(all.listed, all.seats.size());
  if (dimensions == 1 || 4 * live < 3 * all.seats.size()) all.close_up();
  std::fill_n(all.box.begin(), dimensions - 1, side_for(all.listed, dimensions));
  while (volume(all.box) < std::min(all.listed, all.seats.size())) ++all.box[dimensions - 1];
  return lay_out({&all, 1}, dimensions);
}

// Makes each zone a grid in itself, so that its traffic need not leave it. Layers are sized to fit
// the zones, since holes leave fewer ways and put more on each relay. Zones that are much smaller
// than a layer would need too many links for that.
std::optional<Layout> lay_out_by_zone(const Fleet& fleet, std::size_t live, unsigned dimensions) {
  const auto is_elsewhere = [&](const MachineEntry& machine) {
    return machine.zone != fleet.machines.front().zone;
  };
  if (dimensions == 1 || std::ranges::none_of(fleet.machines, is_elsewhere)) return std::nullopt;
  std::map<std::string_view, Group> by_name;
  for (const MachineEntry& machine : fleet.machines) by_name[machine.zone].add(machine);
  const bool keeps_holes = 4 * live >= 3 * fleet.machines.size();
  std::vector<Group> zones;
  std::size_t listed = 0;
  for (auto& [name, zone] : by_name) {
    if (!keeps_holes) zone.close_up();
    listed += zone.listed;
    if (!zone.seats.empty()) zones.push_back(std::move(zone));
  }
  const unsigned last = dimensions - 1;
  const std::size_t side = side_for(listed, dimensions);
  GridPlace layer = kOnePlace;
  for (const Group& zone : zones) {
    if (zone.listed == 0) continue;
    // Its share of about `side` layers. The quarter keeps zones of nearly one size alike.
    const std::size_t layers = std::max<std::size_t>(1, (4 * zone.listed * side / listed + 1) / 4);
    while (volume(layer) * layers < zone.listed)
      ++*std::min_element(layer.begin(), layer.begin() + last);
  }
  for (Group& zone : zones) {
    for (zone.box = layer; volume(zone.box) < zone.listed;) ++zone.box[last];
  }
  Layout layout = lay_out(zones, dimensions);
  if (layout.box[last] > 2 * side_for(keeps_holes ? fleet.machines.size() : live, dimensions))
    return std::nullopt;
  return layout;
}

}  // namespace

Topology::Topology(const Fleet& fleet, MachineId self, const ShapeTuning& tuning) {
  std::size_t live = 0;
  const MachineEntry* own_entry = fleet.machine(self);
  for (const MachineEntry& machine : fleet.machines) {
    if (!machine.retired) ++live;
    elsewhere_[machine.id] = own_entry != nullptr && machine.zone != own_entry->zone;
  }
  if (live == 0) return;
  const std::size_t size = fleet.planned_machines != 0 ? fleet.planned_machines : live;
  for (const std::size_t most : {tuning.largest_mesh, tuning.largest_square, tuning.largest_cube}) {
    if (size <= most) break;
    ++dimensions_;
  }
  std::optional<Layout> layout = lay_out_by_zone(fleet, live, dimensions_);
  if (!layout) layout = lay_out_by_id(fleet, live, dimensions_);
  auto& places = layout->places;
  constexpr auto kId = &std::pair<MachineId, GridPlace>::first;
  std::ranges::stable_sort(places, {}, kId);
  // A retired machine has no place of its own, and takes the next one's.
  const auto own = std::ranges::lower_bound(places, self, {}, kId);
  const GridPlace here = own != places.end() ? own->second : GridPlace{};
  for (const auto& [machine, there] : places) {
    unsigned differences = 0;
    unsigned along = 0;
    for (unsigned dimension = 0; dimension < dimensions_; ++dimension) {
      if (there[dimension] == here[dimension]) continue;
      ++differences;
      along = dimension;
    }
    if (differences != 1) continue;
    neighbours_.push_back(machine);
    neighbour_dimensions_.push_back(along);
  }
  for (const std::size_t side : layout->box) nominal_links_ += side - 1;
}

void Topology::follow(const Fleet& fleet, MachineId self, const ShapeTuning& tuning) {
  coming_ = std::make_shared<const Topology>(fleet, self, tuning);
  elsewhere_ = coming_->elsewhere_;
  const auto has_left = [&](MachineId machine) {
    const MachineEntry* entry = fleet.machine(machine);
    return entry == nullptr || entry->retired;
  };
  for (auto place = std::ssize(neighbours_); place-- > 0;) {
    if (!has_left(neighbours_[place])) continue;
    neighbours_.erase(neighbours_.begin() + place);
    neighbour_dimensions_.erase(neighbour_dimensions_.begin() + place);
  }
  const auto is_spared = [&](MachineId machine) {
    return coming_->dimension_of(machine) == dimension_of(machine);
  };
  if (has_left(self) ||
      (coming_->dimensions_ == dimensions_ && std::ranges::all_of(neighbours_, is_spared)))
    take_coming();
}

bool Topology::is_neighbour(MachineId machine) const {
  return std::ranges::binary_search(neighbours_, machine);
}

unsigned Topology::dimension_of(MachineId machine) const {
  const auto found = std::ranges::lower_bound(neighbours_, machine);
  if (found == neighbours_.end() || *found != machine) return kMaxDimensions;
  return neighbour_dimensions_[found - neighbours_.begin()];
}

}  // namespace hearsay
