// Which machines keep a worker's published state, and which should.
//
// The machines stand in a ring, in an order that every agent derives from their ids. A worker's own
// machine comes first, and then the next ones round the ring that add a zone, or else any. So the
// load is even, a machine's workers share their sessions, and a change moves few copies.
//
// Short-lived machines may all go at once. So where there are any, a machine that is one, or is
// away, has an anchor: a lasting machine, which comes second in its workers' sets.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/liveness/roster.hpp"
#include "protocol/record/record_service.hpp"
#include "protocol/routing/routes.hpp"
#include "protocol/state/owners.hpp"

namespace hearsay {

class Placement {
 public:
  using Machines = FixedList<MachineId, kSetSize>;
  using Test = std::function<bool(MachineId)>;
  enum class Fault : std::uint8_t { refuses, is_slow };

  Placement(const Context& context, const Roster& roster, const Routes& routes,
            const RecordService& record)
      : context_(context), roster_(roster), routes_(routes), record_(record) {}
  // Call when the record's machines have changed.
  void follow_machines();
  // Call a few times a second.
  void review_anchors();

  // ---- By this agent's copy of the record.

  [[nodiscard]] const FleetRecord& record() const { return record_.current(); }
  [[nodiscard]] CopySet set_of(WorkerId subject) const;
  [[nodiscard]] Owner owner_of(WorkerId subject) const {
    return owner_of_column(record(), context_.fleet, subject);
  }
  // What marks go by. Before a first set it is above the terms of whoever had the id earlier.
  [[nodiscard]] EntryNumber marked_term(WorkerId subject) const;
  // Whether the machine's recorded life is the one that the set counts on.
  [[nodiscard]] bool is_named(const CopySet& set, MachineId machine) const;
  // Whether the set's writer is still the worker's machine, in the same stay and life.
  [[nodiscard]] bool has_rightful_writer(WorkerId subject) const;
  [[nodiscard]] bool is_writer(WorkerId subject) const {
    return has_rightful_writer(subject) && set_of(subject).writer == context_.self;
  }
  [[nodiscard]] bool is_safely_recorded(const CopySet& set) const {
    return set.term <= record_.safe_entry();
  }
  [[nodiscard]] std::size_t wanted() const { return std::min(kSetSize, ring_.size()); }
  // How many sets have only short-lived members.
  [[nodiscard]] std::size_t count_unanchored() const;
  // Unless the fleet file, or news of the worker, tells of a later move.
  [[nodiscard]] MachineId home_of(WorkerId subject) const;

  // Those that it may have left a version on: one that has yet to release it, and while no set can
  // be made, the few that run.
  [[nodiscard]] Machines earlier_homes(WorkerId subject) const;

  // ---- Choosing.

  // Fewer than `wanted` if too few machines are `usable`.
  [[nodiscard]] Machines around(MachineId home, const Test& usable) const;
  // Whether it is in service and heard, with a life in the record and a disk that works.
  [[nodiscard]] bool can_keep(MachineId machine) const;
  // For a while, which grows each time, it is to leave that worker's set and to join no other.
  void pass_over(MachineId machine, WorkerId subject, Fault fault);
  [[nodiscard]] std::optional<Fault> fault_of(MachineId machine, WorkerId subject) const;
  // Those that are heard, have been slow twice running, and have not yet had another try.
  [[nodiscard]] std::vector<MachineId> slow_machines() const;

  // How many that are heard have been resting for their slowness in the last few seconds.
  [[nodiscard]] std::size_t count_lately_slow() const;

  // The machine is getting pages, and has a head of that worker waiting for them.
  void note_pulling(MachineId machine, WorkerId subject);
  // `kLongAgo` unless that was lately.
  [[nodiscard]] Time pulling_at(MachineId machine, WorkerId subject) const {
    const auto found = pulling_at_.find({machine, subject});
    return found != pulling_at_.end() ? found->second : kLongAgo;
  }
  // Its agent has said so.
  void note_stopping(MachineId machine) { stopping_at_[machine] = context_.now; }
  // Whether a machine in service has lost its route so lately that it may only be restarting.
  [[nodiscard]] bool may_be_restarting(MachineId machine) const;

  // ---- Reaching.

  // Whether the machine is heard, or this agent has not listened for long enough to say.
  [[nodiscard]] bool is_present(MachineId machine) const {
    return roster_.is_reachable(machine) ||
           context_.now - context_.awake_since < roster_.unheard_timeout();
  }
  // A route goes as soon as an agent stops, well before the machine counts as unheard.
  [[nodiscard]] bool has_route(MachineId machine) const {
    return machine == context_.self || routes_.hops(machine) != 0;
  }
  // Whether a route that is missing now, and was wanted at `since`, may be about to come.
  [[nodiscard]] bool may_find_routes(Time since) const {
    return context_.now - context_.awake_since < kHeardWithin ||
           context_.now - since < context_.tuning.state.route_timeout;
  }
  // Whether an answer may still come to a question that was first meant for it at `since`.
  [[nodiscard]] bool may_answer(MachineId machine, Time since) const {
    return is_present(machine) && (has_route(machine) || may_find_routes(since));
  }

 private:
  struct Place {
    std::uint64_t order = 0;
    MachineId machine = 0;
    std::size_t zone = 0;
    std::size_t workers = 0;
    bool can_anchor = false;
    const Place* anchor = nullptr;
  };
  struct PassedOver {
    Fault fault = Fault::refuses;
    Time span = 0;
    Time until = kLongAgo;
    std::set<WorkerId> subjects;
  };

  // Its own place in the ring, or the next if it has left. The ring must not be empty.
  [[nodiscard]] std::size_t place_of(MachineId home) const;
  void assign_anchors();

  const Context& context_;
  const Roster& roster_;
  const Routes& routes_;
  const RecordService& record_;
  std::vector<Place> ring_;
  std::size_t zones_ = 0;
  bool has_short_lived_ = false;
  std::map<MachineId, PassedOver> passed_over_;
  std::map<std::pair<MachineId, WorkerId>, Time> pulling_at_;
  std::map<MachineId, Time> stopping_at_;
  Time pulling_pruned_at_ = 0;
};

}  // namespace hearsay
