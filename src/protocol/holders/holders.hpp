// Who holds the freshest knowledge of whom. README.md says how the parts work together.
#pragma once

#include "protocol/holders/interests.hpp"
#include "protocol/holders/late_reads.hpp"
#include "protocol/holders/nominations.hpp"

namespace hearsay {

class Holders {
 public:
  Holders(Context& context, const Roster& roster, const Residents& residents, Sessions& sessions,
          const OriginClocks& clocks);
  void grow() { nominations_.grow(); }

  // Takes in the worker's events and what its queries taught it.
  void absorb(Resident& resident) {
    resident.absorb([&](WorkerId subject) { note_learnt(resident, subject); });
  }
  // These three are as in `Nominations`.
  void note_learnt(const Resident& learner, WorkerId subject) {
    nominations_.note_learnt(learner, subject);
  }
  void note_sent(Port& sender, Session& session, Lane& lane, const Envelope& last) {
    nominations_.note_sent(sender, session, lane, last);
  }
  void note_reading(const Resident& reader, WorkerId subject) {
    nominations_.note_reading(reader, subject);
  }
  // Any but a row's.
  void note_ask(AskId ask);

  void tick();
  // Call each turn.
  void update();
  // As in `SessionUser`.
  bool fill(Session& session);
  void on_record(Session& session, Record type, Reader& in);
  void on_reset(MachineId machine);

  // These three carry a listener's wishes and their answers.
  bool put_question(MachineId machine, Buffer& out) {
    return interests_.put_question(machine, out);
  }
  void answer(Reader& wishes, Buffer& out) { clerk_.answer_at_once(wishes, out); }
  void take_answer(MachineId machine, Reader& in) { interests_.on_standings(machine, in); }

 private:
  void take_own_claims();
  void review_covers();

  Context& context_;
  const Roster& roster_;
  Covers covers_;
  Tables tables_;
  OwnClaims own_;
  Nominations nominations_;
  LateReads late_reads_;
  Canvasses canvasses_;
  Clerk clerk_;
  Interests interests_;
  std::uint64_t roster_version_ = 0;
  std::set<WorkerId> unclaimed_;  // Their clerks may lack what the workers here hold.
  WorkerId last_claimed_ = 0;
  bool are_claims_due_ = false;
};

}  // namespace hearsay
