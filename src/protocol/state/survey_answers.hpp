// Answers the questions of surveys, on this machine and others, from the store.
#pragma once

#include "protocol/state/recovery.hpp"

namespace hearsay {

class SurveyAnswers {
 public:
  SurveyAnswers(Context& context, Sessions& sessions, const Store& store, Replication& replication,
                const HeldPledges& pledges, const Leavers& leavers, Floors& floors,
                const Membership& membership, Recovery& recovery)
      : context_(context),
        sessions_(sessions),
        store_(store),
        replication_(replication),
        pledges_(pledges),
        leavers_(leavers),
        floors_(floors),
        membership_(membership),
        recovery_(recovery) {}

  // Call each tick.
  void wake_askers();

  // As in `SessionUser`.
  void on_question(MachineId machine, Reader& in);
  bool fill(Session& session);
  void on_reset(MachineId machine) { owed_.erase(machine); }

 private:
  struct Owed {
    SurveyQuestion question;
    Store::Key next;  // Where the next part of the answer starts.
  };

  [[nodiscard]] MachineList strangers_to(const SurveyQuestion& question) const;
  bool put_part(Buffer& out, MachineId asker, Owed& owed) const;

  Context& context_;
  Sessions& sessions_;
  const Store& store_;
  Replication& replication_;
  const HeldPledges& pledges_;
  const Leavers& leavers_;
  Floors& floors_;
  const Membership& membership_;
  Recovery& recovery_;
  std::map<MachineId, Owed> owed_;  // A machine runs one survey at a time.
};

}  // namespace hearsay
