// Lets a machine catch up while others stay away.
//
// An agent that starts cannot tell an old disk from a good one. With two machines away, a version
// might have been saved on just those three, and nobody in reach would know. So a running agent
// rules that out ahead of time. It shuns the absent machines, has everything that it keeps copied
// to three others, and pledges to every machine in reach that nothing here depends on them.
//
// Its successor may leave a machine out of account only if every machine that answers still holds
// a pledge that names it. So the word of any one of them ends a pledge, and the shunning with it.
#pragma once

#include "protocol/common/machine_list.hpp"
#include "protocol/epochs/floors.hpp"
#include "protocol/sessions/requests.hpp"
#include "protocol/state/replication.hpp"

namespace hearsay {

// A worker, for as long as it stays on one machine.
struct Stay {
  WorkerId worker = 0;
  std::uint32_t moves = 0;

  friend bool operator==(const Stay&, const Stay&) = default;
};

void put_stays(Buffer& out, std::span<const Stay> stays);
std::vector<Stay> take_stays(Reader& in);
// A hash that does not depend on their order, and is 0 for none.
std::uint64_t sum_of(std::span<const Stay> stays);

// A pledge stands only on the word of so many machines that are still in the fleet. One alone might
// have a clone, whose word could never end it.
inline constexpr std::size_t kFewestHolders = 2;

struct Pledge {
  MachineList absent;
  MachineList leavers;      // Those of them that the machine knows for leavers.
  std::vector<Stay> whole;  // Its own workers of which the machine had every saved version.
  // How many retirements were accounted for. A machine that leaves later may be the one that ended
  // the pledge, and no survey would miss its word.
  std::size_t retirements = 0;

  void put(Buffer& out) const;
  static Pledge take(Reader& in);
};

// What a pledge needs to know of the leavers.
struct LeaverTally {
  MachineList gone;
  std::size_t unsettled = 0;  // Are back, and could not catch up if this machine went now.
};

// This machine's.
class OwnPledge final : Requester {
 public:
  // `matters` says whether a machine that is away may have copies.
  OwnPledge(Context& context, Requests& requests, const Placement& placement,
            Replication& replication, std::function<bool(MachineId)> matters,
            std::function<LeaverTally()> leavers)
      : context_(context),
        requests_(requests),
        kind_(requests.enrol(*this)),
        placement_(placement),
        replication_(replication),
        matters_(std::move(matters)),
        leavers_(std::move(leavers)) {}

  void tick(bool is_caught_up, const std::function<std::vector<Stay>()>& whole);
  void on_taken(MachineId machine, Reader& in);
  void on_reset(MachineId machine) { holders_.erase(machine); }

 private:
  Written write(const Request& request, Session& session) override;
  [[nodiscard]] MachineBits& shunned() const { return context_.view.header->dealings.shunned; }
  [[nodiscard]] bool is_retired(MachineId machine) const {
    const MachineEntry* entry = context_.fleet.machine(machine);
    return entry != nullptr && entry->retired;
  }
  void name(const std::vector<MachineId>& absent);
  void note_return(MachineId machine);
  void revise();
  void explain_wait();

  Context& context_;
  Requests& requests_;
  Requests::Kind kind_;
  const Placement& placement_;
  Replication& replication_;
  std::function<bool(MachineId)> matters_;
  std::function<LeaverTally()> leavers_;

  Pledge pledge_;
  bool is_true_ = false;
  std::uint64_t number_ = 0;      // Rises with each change.
  std::uint64_t revised_in_ = 0;  // The last number that every machine must have.
  MachineList holders_;
  // Shunned machines that are back, each with the first number that left it out.
  std::map<MachineId, std::uint64_t> returned_;
  Time review_at_ = 0;
  Time warn_at_ = kEndOfTime;
};

// Those of the other machines.
class HeldPledges {
 public:
  HeldPledges(Context& context, Sessions& sessions, const Routes& routes, const Floors& floors,
              const Roster& roster)
      : context_(context), sessions_(sessions), routes_(routes), floors_(floors), roster_(roster) {}

  // Call for each copy, offer and receipt that comes.
  void note_dealing(MachineId machine);
  // What still stands of that machine's pledge, for the agent that now runs there.
  [[nodiscard]] Pledge standing(MachineId machine) const;
  // Whether it was made before that machine last booted.
  [[nodiscard]] bool is_inherited(MachineId machine) const;

  // Whether no other copy of that machine is known to have tried to boot since the one now heard.
  [[nodiscard]] bool is_latest_boot(MachineId machine) const {
    return floors_.of(machine).copy == routes_.identity(machine).copy;
  }

  // As in `SessionUser`.
  void on_pledge(MachineId machine, Reader& in);
  bool fill(Session& session);
  void on_reset(MachineId machine) { owed_.erase(machine); }

 private:
  struct Held {
    Pledge pledge;
    Time taken_at = 0;
    std::uint64_t boots = 0;  // `Floors::boots` of its maker.
  };

  Context& context_;
  Sessions& sessions_;
  const Routes& routes_;
  const Floors& floors_;
  const Roster& roster_;
  std::map<MachineId, Held> held_;
  std::vector<Time> dealt_at_;                                // By machine.
  std::map<MachineId, std::pair<std::uint64_t, bool>> owed_;  // A number, and if all of it stands.
};

}  // namespace hearsay
