// The machines that left in good order: no saved version has all its copies among them.
//
// A pledge dies with the agents that hold it, and serves only its maker. So each agent keeps what
// the pledges have shown, as one set in shared memory. Any two machines may be in it, and a further
// one joins if it goes with a pledge that names all the others. A survey that misses only leavers
// has missed nothing, and a machine that comes back takes the set over from that survey.
// See journal/rules/leavers-hold-nothing-alone.md.
#pragma once

#include "protocol/state/leaver_proof.hpp"
#include "protocol/state/pledges.hpp"

namespace hearsay {

class Leavers final : Requester {
 public:
  using Test = std::function<bool(MachineId)>;

  // `matters` is as in `OwnPledge`.
  Leavers(Context& context, Requests& requests, const Placement& placement, const Floors& floors,
          const HeldPledges& pledges, Test matters);

  // Call each turn. A machine is settled once it has caught up, and knows who the leavers are.
  void serve(bool is_settled);
  void tick();
  // Call for each copy, offer and receipt that comes.
  void note_contact(MachineId machine);
  // Call once `HeldPledges` has taken one.
  void note_pledge(MachineId machine);
  // False if the proof, from a survey that began at `since`, may be out of date.
  bool adopt(const LeaverProof& proof, Time since);

  [[nodiscard]] LeaverReport report(bool has_lost_any) const;
  [[nodiscard]] LeaverTally tally() const;

  void on_question(MachineId machine) { askers_.insert(machine); }
  void on_settled(MachineId machine);

 private:
  Written write(const Request& request, Session& session) override;
  [[nodiscard]] LeaverBits& bits() const { return context_.view.header->dealings.leavers; }
  [[nodiscard]] std::uint64_t sum_of_boots(const MachineBits& machines) const;
  void note_sums() const;
  void follow_retirements();
  void follow_boots();
  void note_boot(MachineId machine, std::uint64_t before);
  [[nodiscard]] bool does_pledge_name_all(MachineId machine) const;
  void add(MachineId machine, bool is_back);
  void remove(MachineId machine);
  void mark_back(MachineId machine);

  Context& context_;
  Requests& requests_;
  Requests::Kind kind_;
  const Placement& placement_;
  const Floors& floors_;
  const HeldPledges& pledges_;
  Test matters_;

  MachineList members_;               // As in shared memory.
  std::size_t retirements_;           // As in `Pledge`.
  std::vector<std::uint64_t> boots_;  // Each machine's `Floors::boots`, as last followed.
  std::uint64_t floors_version_ = 0;
  std::vector<Time> stirred_at_;  // By machine: when it last booted, or came to be back.
  MachineList caught_up_;         // Members that are back, and have made a pledge since.
  MachineList askers_;            // They wait to hear that this machine has settled.
  bool is_settled_ = false;
  bool is_successor_ = false;  // An earlier agent of this boot dealt with some machine.
  Time review_at_ = 0;
};

}  // namespace hearsay
