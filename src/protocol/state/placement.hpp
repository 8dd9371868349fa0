// Which machines should keep a worker's published state.
//
// The machines stand in a ring, in an order that every agent derives from their ids. A worker's own
// machine comes first, and then the next ones round the ring that add a zone, or else any. So the
// load is even, a machine's workers share their sessions, and a change moves few copies.
#pragma once

#include <functional>

#include "protocol/liveness/roster.hpp"
#include "protocol/routing/routes.hpp"
#include "protocol/state/membership.hpp"

namespace hearsay {

class Placement {
 public:
  using Machines = FixedList<MachineId, kCopies>;

  Placement(const Context& context, const Roster& roster, const Routes& routes,
            const Floors& floors, const Membership& membership)
      : context_(context),
        roster_(roster),
        routes_(routes),
        floors_(floors),
        membership_(membership) {}
  void follow_fleet();
  // Another machine's file retires these.
  void note_retired(const MachineList& machines);
  // Whether a later file has retired it, so that fetches may not wait for what it keeps.
  [[nodiscard]] bool is_passed_over(MachineId machine) const;
  // Those that are accounted for.
  [[nodiscard]] std::size_t retirements() const { return floors_.accounted_for().size(); }

  // Fewer than `wanted` if too few machines are `usable`.
  [[nodiscard]] Machines of(WorkerId subject, const std::function<bool(MachineId)>& usable) const;
  [[nodiscard]] std::size_t wanted() const { return std::min(kCopies, ring_.size()); }
  // Whether so many copies save a version. Machines with an earlier file would not miss two.
  [[nodiscard]] bool is_wanted_enough() const {
    return wanted() == kCopies ||
           (membership_.is_shrinking_known() &&
            !membership_.has_rivals([&](MachineId one) { return has_route(one); }));
  }
  // By the fleet file, unless the worker has been heard of under a later one.
  [[nodiscard]] MachineId home_of(WorkerId subject) const;
  // Whether that is this machine, and no later file is known to have moved the worker.
  [[nodiscard]] bool is_home(WorkerId subject) const;

  // Whether the machine is heard, or this agent has not listened for long enough to say.
  [[nodiscard]] bool is_present(MachineId machine) const { return absent_for(machine) < 0; }
  [[nodiscard]] Time absent_for(MachineId machine) const {
    return context_.now - std::max(roster_.heard_at(machine), context_.awake_since) -
           roster_.unheard_timeout();
  }
  [[nodiscard]] bool is_reachable(MachineId machine) const { return roster_.is_reachable(machine); }
  // A route goes as soon as an agent stops, well before the machine counts as unheard.
  [[nodiscard]] bool has_route(MachineId machine) const {
    return machine == context_.self || routes_.hops(machine) != 0;
  }
  // Whether an answer may still come to a question that was first meant for it at `since`.
  [[nodiscard]] bool may_answer(MachineId machine, Time since) const;

 private:
  struct Place {
    std::uint64_t order = 0;
    MachineId machine = 0;
    std::size_t zone = 0;
  };

  const Context& context_;
  const Roster& roster_;
  const Routes& routes_;
  const Floors& floors_;
  const Membership& membership_;
  std::vector<Place> ring_;
  MachineList retired_elsewhere_;  // And not by this file.
  std::size_t zones_ = 0;
};

}  // namespace hearsay
