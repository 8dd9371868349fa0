// Which machines should keep a worker's published state.
//
// The machines stand in a ring, in an order that every agent derives from their ids. A worker's own
// machine comes first, and then the next ones round the ring that add a zone, or else any. So the
// load is even, a machine's workers share their sessions, and a change moves few copies.
#pragma once

#include <functional>

#include "protocol/liveness/roster.hpp"

namespace hearsay {

inline constexpr std::size_t kCopies = 3;

class Placement {
 public:
  using Machines = FixedList<MachineId, kCopies>;

  Placement(const Context& context, const Roster& roster) : context_(context), roster_(roster) {}
  void follow_fleet();

  // Fewer than `wanted` if too few machines are `usable`.
  [[nodiscard]] Machines of(WorkerId subject, const std::function<bool(MachineId)>& usable) const;
  [[nodiscard]] std::size_t wanted() const { return std::min(kCopies, ring_.size()); }
  [[nodiscard]] MachineId home_of(WorkerId subject) const { return roster_.machine_of(subject); }
  [[nodiscard]] Incarnation incarnation_of(WorkerId subject) const {
    return roster_.life(subject).incarnation;
  }
  // Whether the machine is heard, or this agent has not listened for long enough to say.
  [[nodiscard]] bool is_present(MachineId machine) const {
    return context_.now - std::max(roster_.heard_at(machine), context_.awake_since) <
           roster_.patience();
  }

 private:
  struct Place {
    std::uint64_t order = 0;
    MachineId machine = 0;
    std::size_t zone = 0;
  };

  const Context& context_;
  const Roster& roster_;
  std::vector<Place> ring_;
  std::size_t zones_ = 0;
};

}  // namespace hearsay
