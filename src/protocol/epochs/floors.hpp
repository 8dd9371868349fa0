// A machine's floor is the highest era that it is known to have proposed, so its next must be
// higher. This table has one for each machine, this one included. With a few facts of the fleet's
// past, such as the retired machines that no longer matter, it is the incarnation record.
#pragma once

#include <functional>

#include "protocol/common/machine_list.hpp"

namespace hearsay {

struct Floor {
  std::uint64_t era = 0;
  std::uint64_t copy = 0;  // `Identity::copy` of the agent that proposed it; 0 if two copies did.
};

class Floors {
 public:
  // A damaged record, or another fleet's, gives `io`; one of a later format gives `incompatible`.
  Result<> load(Bytes record, const Fleet& fleet);
  struct Head {
    std::uint32_t format = 0;
    std::uint64_t fleet_id = 0;
  };
  // Nothing if the record is missing, damaged or of a later format.
  static std::optional<Head> head_of(Bytes record);
  void save(Buffer& out, std::uint64_t fleet_id) const;

  // Those that have changed since that version, and that `is_wanted`.
  void put(Buffer& out, std::uint64_t since, const std::function<bool(MachineId)>& is_wanted) const;
  // Says whether any floor or last run rose.
  bool merge(Reader& in);
  bool raise(MachineId machine, Floor floor);
  // A copy of the machine has run with that epoch. Its floor must cover that already.
  bool note_run(MachineId machine, std::uint64_t epoch);
  // Raises this machine's own, and notes that it did.
  void propose(MachineId self, Floor floor);

  [[nodiscard]] Floor of(MachineId machine) const {
    return machine < floors_.size() ? floors_[machine] : Floor{};
  }
  // The highest epoch that any copy of the machine is known to have run with. A floor alone may be
  // from a copy that was refused.
  [[nodiscard]] std::uint64_t last_run(MachineId machine) const {
    return machine < runs_.size() ? runs_[machine] : 0;
  }
  // The last era that an agent on this disk proposed for that machine. Its floor may be another
  // copy's, even one that was refused.
  [[nodiscard]] Floor proposed_here(MachineId machine) const {
    return machine == proposer_ ? proposal_ : Floor{};
  }
  // The retired machines that a release before 0.5 had found to keep no copy that matters.
  [[nodiscard]] const MachineList& accounted_for() const { return accounted_for_; }
  void account_for(const MachineList& retired) {
    accounted_for_.insert(retired.begin(), retired.end());
  }
  // Rises with every change.
  [[nodiscard]] std::uint64_t version() const { return version_; }
  // The first version that has every boot, which is stored at once.
  [[nodiscard]] std::uint64_t urgent_version() const { return version_of_boots_; }
  // The last that is synced.
  [[nodiscard]] std::uint64_t saved_version() const { return saved_version_; }
  void note_saved(std::uint64_t version) { saved_version_ = version; }

 private:
  std::vector<Floor> floors_;
  std::vector<std::uint64_t> runs_;
  std::vector<std::uint64_t> changed_in_;  // Each one's version.
  MachineList accounted_for_;
  MachineId proposer_ = 0;
  Floor proposal_;
  std::uint64_t version_ = 1;
  std::uint64_t version_of_boots_ = 1;
  std::uint64_t saved_version_ = 0;
};

}  // namespace hearsay
