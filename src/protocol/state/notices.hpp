// Keeps a machine from saving anything that the rest of the fleet would not know to miss.
//
// A machine that has booted may be a clone, and a worker that has moved may still have a home under
// an older fleet file. That home, or the original, vouches for what it has only while it hears a
// majority of the machines and of the witnesses. So the newcomer gives notice, and saves only once
// those that have not taken it are too few to be that majority. See journal/copies-on-disk.md.
#pragma once

#include "protocol/state/membership.hpp"
#include "protocol/state/pledges.hpp"

namespace hearsay {

// A machine that is still heard this long after a boot was noted here has heard of it too.
inline constexpr Time kSpreadTime = 100 * kMillisecond;

// This machine's.
class OwnNotice final : Requester {
 public:
  OwnNotice(Context& context, Requests& requests, const Placement& placement,
            Membership& membership, Replication& replication,
            std::function<bool(MachineId)> may_have_run)
      : context_(context),
        requests_(requests),
        kind_(requests.enrol(*this)),
        placement_(placement),
        membership_(membership),
        replication_(replication),
        may_have_run_(std::move(may_have_run)) {}

  void follow_fleet();
  // Another copy of this machine may have given notice since this one did.
  void give_again();
  void tick();
  void on_taken(MachineId machine, Reader& in);
  void on_reset(MachineId machine);

 private:
  struct Taken {
    bool boot = false;
    bool moves = false;
    bool is_proven = false;        // That machine's own boot is known, so it is no hidden clone.
    std::uint64_t membership = 0;  // That machine's, or 0 if its file lacks one that has run.
    bool is_changing = false;
    Time at = 0;
  };

  Written write(const Request& request, Session& session) override;
  [[nodiscard]] Dealings& dealings() const { return context_.view.header->dealings; }
  [[nodiscard]] bool are_moves_known() const { return dealings().known_moves == sum_of(moved_); }
  void start();
  [[nodiscard]] Taken taken_by(MachineId machine) const;
  [[nodiscard]] bool may_still_vouch(MachineId machine) const;
  [[nodiscard]] WitnessSets told_by_takers() const;
  [[nodiscard]] bool counts_by_others(MachineId machine) const;
  [[nodiscard]] bool has_agreed(MachineId machine) const;
  [[nodiscard]] bool are_machines_agreed() const;
  [[nodiscard]] bool are_the_rest_too_few() const;
  [[nodiscard]] bool do_witnesses_know_boot() const;
  [[nodiscard]] bool allows_for_second_clone() const;
  [[nodiscard]] bool do_witnesses_know_moves() const;
  void count();
  void explain_wait();

  Context& context_;
  Requests& requests_;
  Requests::Kind kind_;
  const Placement& placement_;
  Membership& membership_;
  Replication& replication_;
  std::function<bool(MachineId)> may_have_run_;

  std::vector<Stay> moved_;  // The workers here that have ever moved.
  std::uint64_t number_ = 0;
  std::vector<Taken> taken_;                       // By machine, within its present session.
  std::map<MachineId, WitnessSets> witness_sets_;  // Of the takers that had anything to tell.
  bool was_stand_in_ = false;
  bool is_count_due_ = false;
  Time enough_since_ = kEndOfTime;  // When enough machines came to have the moves.
  Time warn_at_ = 0;                // 0 unless the boot is being waited for.
};

// Those of the other machines.
class TakenNotices {
 public:
  TakenNotices(Context& context, Sessions& sessions, const Routes& routes, const Floors& floors,
               const Roster& roster, const Membership& membership)
      : context_(context),
        sessions_(sessions),
        routes_(routes),
        floors_(floors),
        roster_(roster),
        membership_(membership) {}

  // Call before the new agent is heard.
  void on_restart(MachineId machine) {
    entry_for(last_agent_heard_at_, machine) = roster_.heard_at(machine);
  }
  void tick();

  // As in `SessionUser`.
  void on_notice(MachineId machine, Reader& in);
  bool fill(Session& session);
  void on_reset(MachineId machine) { owed_.erase(machine); }

 private:
  struct Owed {
    std::uint64_t number = 0;
    std::uint64_t epoch = 0;  // 0 if the boot is known already.
    bool has_moves = false;
    std::uint64_t floors_version = 0;  // One that has the boot; 0 until there is one.
    Time noted_at = 0;
  };

  [[nodiscard]] bool would_be_remembered(MachineId machine, Time noted_at) const;
  bool is_ready(MachineId machine, Owed& owed);

  Context& context_;
  Sessions& sessions_;
  const Routes& routes_;
  const Floors& floors_;
  const Roster& roster_;
  const Membership& membership_;
  std::vector<Time> last_agent_heard_at_;  // By machine.
  std::map<MachineId, Owed> owed_;
};

}  // namespace hearsay
