// The witnesses of one fleet file. They change one at a time, so a majority of them meets every
// majority under the file before and the file after, which majorities of all machines need not.
#pragma once

#include <algorithm>

#include "protocol/common/machine_list.hpp"

namespace hearsay {

class Witnesses {
 public:
  explicit Witnesses(const Fleet& fleet) {
    for (const MachineEntry& machine : fleet.machines) {
      if (machine.witness && !machine.retired) all_.insert(machine.id);
    }
  }

  [[nodiscard]] const MachineList& all() const { return all_; }
  [[nodiscard]] bool are_most(std::predicate<MachineId> auto counts) const {
    return 2 * std::ranges::count_if(all_, counts) > std::ssize(all_);
  }
  // Whether those meet every majority even without `self`, as far as any can: with one or two
  // witnesses, all the others must do.
  [[nodiscard]] bool are_most_besides(MachineId self, std::predicate<MachineId> auto counts) const {
    return are_most([&](MachineId one) { return one != self && counts(one); }) ||
           std::ranges::all_of(all_, [&](MachineId one) { return one == self || counts(one); });
  }

 private:
  MachineList all_;
};

}  // namespace hearsay
