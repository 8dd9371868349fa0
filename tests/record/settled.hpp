// A fleet of keepers that has been founded, and the steps of staged histories.
#pragma once

#include <gtest/gtest.h>

#include "record/chamber.hpp"
#include "sim/world/site.hpp"

namespace hearsay::sim {

using Indices = std::vector<std::size_t>;

class Settled : public Chamber {
 public:
  explicit Settled(std::size_t machines) : Settled(make_fleet(machines, machines)) {}
  explicit Settled(Fleet fleet, const RecordTuning& the_tuning = {})
      : Chamber(std::move(fleet), 1, the_tuning) {
    EXPECT_TRUE(settle());
    timeline.run_for(kSecond);
  }

  bool decides(std::size_t index) {
    return propose(index, NoChange()).kind == ChangeOutcome::Kind::made;
  }
  void switch_off(const Indices& indices) {
    for (const std::size_t index : indices) members[index].lose_power();
  }
  void switch_on(const Indices& indices) {
    for (const std::size_t index : indices) members[index].start();
  }
  void empty(const Indices& indices) {
    switch_off(indices);
    for (const std::size_t index : indices) members[index].disk.restore({});
    switch_on(indices);
  }
  EditMachine edit_of(MachineId id, const std::function<void(MachineEntry&)>& change) {
    const RecordedMachine& machine = *members[0].record().machines.find(id);
    EditMachine edit{machine.revision, machine.as_listed()};
    change(edit.machine);
    return edit;
  }
  EditMachine write_off(MachineId id) {
    chronicle.write_off(id);
    return edit_of(id, [](MachineEntry& machine) { machine.retired = machine.written_off = true; });
  }
  bool seats(const MachineList& witnesses, Time limit = 10 * kSecond) {
    return run_until([&] { return members[*witnesses.begin()].record().witnesses == witnesses; },
                     limit);
  }
  [[nodiscard]] bool has_warned_of(std::string_view text) const {
    return std::ranges::any_of(members, [&](const Member& member) {
      return std::ranges::any_of(member.warnings, [&](const std::string& line) {
        return line.find(text) != std::string::npos;
      });
    });
  }
};

inline Fleet with_witnesses(std::size_t machines, std::size_t witnesses) {
  Fleet fleet = make_fleet(machines, 1);
  for (MachineEntry& machine : fleet.machines) machine.witness = machine.id < witnesses;
  return fleet;
}

}  // namespace hearsay::sim
