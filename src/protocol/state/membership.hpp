// Whether a majority under this file is one under every file that may still be in force.
//
// Files have only their witnesses in common, and a cloned witness counts on both sides of a cut. So
// with a clone, it is the majority of the machines that parts the sides, and that holds only while
// both count the same machines. Each agent has it on disk which machines and witnesses the fleet
// last agreed on. While its file has other machines, a witness is not counted on its own side.
// Until a change is agreed on, the earlier witnesses and the earlier machines count as well.
// See journal/rules/witnesses-join-files.md.
#pragma once

#include <functional>
#include <map>

#include "protocol/common/context.hpp"
#include "protocol/epochs/floors.hpp"
#include "protocol/epochs/witnesses.hpp"

namespace hearsay {

inline constexpr std::size_t kCopies = 3;

// Whether a machine that hears so many, itself included, may vouch for its own workers. Four of
// seven may not: two could be the originals of clones, and the other five must be able to boot and
// save. In a smaller fleet that would not help, since a survey that misses two is conclusive.
constexpr bool are_enough_to_vouch(std::size_t here, std::size_t missed) {
  return here > missed && (missed < kCopies || here > kCopies + 1);
}

// The machines that the fleet last agreed on, but for those whose retirement is accounted for. A
// side that lacks most of them gains nothing by adding machines, or by retiring the others.
struct Attendance {
  std::size_t here = 0;
  std::size_t missed = 0;
  MachineList awaited;  // Those that are missed and not written off.

  [[nodiscard]] bool is_majority() const { return awaited.empty() || here > missed; }
  [[nodiscard]] bool may_vouch() const {
    return awaited.empty() || are_enough_to_vouch(here, missed);
  }
};

// What some machines have told of their witnesses.
struct WitnessSets {
  std::set<MachineList> in_use;                  // They may be counting by any of these.
  std::map<MachineList, MachineList> agreed_by;  // The members of a set that have settled on it.

  void clear() { *this = {}; }
  void merge(WitnessSets& other) {
    in_use.merge(other.in_use);
    for (auto& [set, members] : other.agreed_by) agreed_by[set].merge(members);
  }
};

class Membership {
 public:
  using Test = std::function<bool(MachineId)>;

  Membership(const Context& context, Floors& floors)
      : context_(context), floors_(floors), witnesses_(context.fleet) {}

  // An empty disk knows of no other machines than its first file's.
  void follow_fleet();
  // See `Survey::is_file_settled`.
  void settle() { floors_.settle(digest_, witnesses_.all()); }

  // Of the machines in service, and of which are witnesses. Never 0.
  [[nodiscard]] std::uint64_t digest() const { return digest_; }
  // Of the workers and their homes as well. The view's own leaves out who the witnesses are.
  [[nodiscard]] std::uint64_t file_digest() const {
    return digest_ ^ context_.view.header->fleet_digest.load();
  }
  [[nodiscard]] const Witnesses& witnesses() const { return witnesses_; }
  [[nodiscard]] bool is_changing() const { return floors_.settled() != digest_; }
  [[nodiscard]] bool are_witnesses_changing() const {
    return is_changing() && floors_.settled_witnesses() != witnesses_.all();
  }
  [[nodiscard]] bool lacks_machine_that_has_run() const;
  [[nodiscard]] bool is_in_doubt() const { return is_changing() || lacks_machine_that_has_run(); }

  [[nodiscard]] std::size_t machine_limit() const {
    return context_.fleet.machines.back().id + std::size_t{1};
  }
  [[nodiscard]] bool is_agreed_on(MachineId machine) const {
    return machine < floors_.agreed_limit();
  }
  [[nodiscard]] bool has_left(const MachineEntry& machine) const {
    return machine.retired && floors_.accounted_for().contains(machine.id);
  }
  // Whether those of `Attendance` are just the machines in service.
  [[nodiscard]] bool are_members_agreed_on() const;
  // One that `is_here` but does not `count` is not awaited.
  [[nodiscard]] Attendance attendance(const Test& is_here, const Test& counts) const;
  [[nodiscard]] Attendance attendance(const Test& is_here) const {
    return attendance(is_here, is_here);
  }

  // Whether every majority knows that a save takes fewer than three copies, if it does.
  [[nodiscard]] bool is_shrinking_known() const {
    return shrunk_to_ == digest_ || std::ranges::includes(floors_.accounted_for(), leaving_);
  }
  void note_shrinking_known() { shrunk_to_ = digest_; }

  void put_sets(Buffer& out) const;
  // It also learns which machines are agreed on, and on an empty disk which witnesses.
  WitnessSets take_sets(Reader& in);
  // Whether they name only this file's witnesses.
  [[nodiscard]] bool is_own(const WitnessSets& sets) const {
    return sets.in_use.size() == 1 && sets.in_use.contains(witnesses_.all());
  }
  // The witnesses that may be a majority elsewhere, although most of this file's are here: by the
  // set that was last agreed on, or by one of `told`. Only a machine that `is_proven` to be no
  // clone counts against them, but one that `is_here` at all is not waited for.
  [[nodiscard]] MachineList rivals(const WitnessSets& told, const Test& is_here,
                                   const Test& is_proven) const;
  [[nodiscard]] bool has_rivals(const Test& is_here) const {
    return is_changing() && !rivals({}, is_here, is_here).empty();
  }

 private:
  [[nodiscard]] MachineList rivals_among(MachineList set, const Test& is_here,
                                         const Test& is_proven) const;

  const Context& context_;
  Floors& floors_;
  Witnesses witnesses_;
  std::uint64_t digest_ = 0;
  std::uint64_t shrunk_to_ = 0;
  std::vector<MachineId> leaving_;  // Retired, and not accounted for when the file came.
};

}  // namespace hearsay
