// Carries claims between machines: in bulletins, and in repairs where a bulletin was missed. It
// therefore knows whether this machine has heard all that the others have to say.
#pragma once

#include "protocol/gossip/held_versions.hpp"
#include "protocol/gossip/repairs.hpp"
#include "protocol/holders/holders.hpp"

namespace hearsay {

class ClaimStream final : Repairable {
 public:
  ClaimStream(Context& context, Roster& roster, Holders& holders, Repairs& repairs,
              const OriginClocks& clocks)
      : context_(context), roster_(roster), holders_(holders), repairs_(repairs), clocks_(clocks) {
    repairs.serve(Topic::claims, *this);
  }
  void grow();

  // The last part of a bulletin.
  void put(Buffer& out);
  void take(MachineId machine, const Edition& bulletin, Time written_at, Reader& in);
  // Asks for what is lacking, and tells the roster whether claims are late.
  void tick();

 private:
  struct Origin {
    HeldVersions versions;
    std::uint64_t epoch = 0;
    // All that its workers had learnt by then has been claimed, and has come.
    Time complete_at = kLongAgo;
    Time prompt_at = kLongAgo;  // The same, once nothing is lacking.
    // The least offset of its clock by which the claims here were timed.
    Time worst_offset = kEndOfTime;
    Time retimed_at = 0;
    Time asked_at = 0;
    // A repair in several pages: the next one's first subject, and the version of the first.
    WorkerId next_page = 0;
    Edition paging_to;
  };

  void put_repair(const Ask& ask, const Session& session, Lane& lane) override;
  void take_repair(const Repair& repair, Lane& lane, Reader& in) override;
  void put_claim(Buffer& out, const HolderClaim& claim) const;
  void take_claims(MachineId machine, std::uint64_t epoch, Time written_at, Reader& in);
  [[nodiscard]] bool is_late(MachineId machine) const;
  void forget(Origin& origin);
  void retime_if_better(MachineId machine, Origin& origin);

  Context& context_;
  Roster& roster_;
  Holders& holders_;
  Repairs& repairs_;
  const OriginClocks& clocks_;
  std::vector<Origin> origins_;
  std::size_t next_to_ask_ = 0;
  std::uint64_t version_ = 1;
  // The version of the last claim about each subject, or 0 once none is found to stand. Tables are
  // cold, and most name no worker of this machine.
  std::vector<std::uint64_t> claimed_in_;
  std::vector<HolderClaim> standing_;
};

}  // namespace hearsay
