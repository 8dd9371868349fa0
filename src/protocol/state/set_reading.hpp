// What the answers so far show of one set. Fetches and changes of set both judge by this.
//
// A saved version was synced by every member. So one member that has forgotten nothing has it, and
// otherwise one of them all does, since at most two disks are lost.
#pragma once

#include <map>

#include "protocol/state/state_wire.hpp"

namespace hearsay {

class SetReading {
 public:
  SetReading() = default;
  SetReading(const FleetRecord& record, const CopySet& set)
      : set_(set), unheard_(record.members_of(set)) {}

  // The machine need not be a member.
  void note(const FleetRecord& record, MachineId machine, const Stock& stock);
  // For a machine that is passed over. It counts only towards `are_all_open`.
  void note_standing(const FleetRecord& record, MachineId machine, const Stock& stock);
  // No answer will come. A write-off is the operator's: that the disk is empty.
  void note_silence(const FleetRecord& record, MachineId machine);

  [[nodiscard]] const CopySet& set() const { return set_; }
  // Whether `known` covers all that was saved, up to this term, before the first question.
  [[nodiscard]] bool is_enough() const { return named_.has_value() || unheard_.empty(); }
  // Whether `available` does.
  [[nodiscard]] bool can_be_copied() const {
    return (named_ && available_.cover(*named_)) ||
           (unheard_.empty() && available_.cover(of_members_)) || can_leave_damage_behind();
  }
  // Then no later term existed before the first question, since it takes a seal.
  [[nodiscard]] bool are_all_open() const { return set_.size != 0 && open_ == set_.size; }
  [[nodiscard]] bool awaits_scan() const { return awaits_scan_; }
  [[nodiscard]] bool has_log() const { return has_log_; }
  // Whether every member has been heard, and the newest version is a log of which each that has it
  // lacks pages.
  [[nodiscard]] bool is_log_damaged() const {
    const Stamp newest = damaged_.of(0).stamp;
    return unheard_.empty() && newest > available_.of(0).stamp && newest == known_.of(0).stamp;
  }
  // Whether the set may have dropped that incarnation's last version. What a disk that was away
  // still has of it may then be an older one, and must not be given.
  [[nodiscard]] bool is_outlived(Incarnation incarnation) const;
  [[nodiscard]] const Sightings& known() const { return known_; }
  [[nodiscard]] const Sightings& available() const { return available_; }
  // The machine that alone has the newest commit of that incarnation, or of all for 0, if a named
  // member can give all that was saved without it. That commit was never saved, so a reader or a
  // change may go on as if the machine had not answered.
  [[nodiscard]] std::optional<MachineId> lone_holder(Incarnation incarnation) const;
  [[nodiscard]] bool is_of_log(Incarnation incarnation) const;
  [[nodiscard]] Sightings available_without(MachineId machine) const;
  // The members that have not told all that their disks hold.
  [[nodiscard]] const std::vector<MachineId>& unheard() const { return unheard_; }

 private:
  struct Told {
    Sightings held;
    Sightings heads;
    Sightings available;
    bool is_named = false;
  };

  [[nodiscard]] bool can_leave_damage_behind() const;

  CopySet set_;
  std::vector<MachineId> unheard_;
  std::map<MachineId, Told> told_;  // Unless it is scattered, and so has no named member.
  Sightings known_;
  Sightings available_;
  Sightings of_members_;
  Sightings damaged_;
  Sightings undamaged_;
  Sightings synced_;
  Incarnation trimmed_in_ = 0;      // The latest whose head outlives earlier ones.
  std::optional<Sightings> named_;  // What one named member has.
  std::uint8_t open_ = 0;
  bool awaits_scan_ = false;
  bool has_log_ = false;
};

}  // namespace hearsay
