// Answers the questions of lookups, on this machine and others, from the store.
#pragma once

#include "protocol/state/lookups.hpp"
#include "protocol/state/owed_answers.hpp"
#include "protocol/state/publications.hpp"
#include "protocol/state/recovery.hpp"

namespace hearsay {

class StateAnswers {
 public:
  StateAnswers(Context& context, Sessions& sessions, Store& store, const Placement& placement,
               const Replication& replication, const Publications& publications,
               const Recovery& recovery)
      : context_(context),
        sessions_(sessions),
        store_(store),
        placement_(placement),
        replication_(replication),
        publications_(publications),
        recovery_(recovery) {}

  // Call when the store has changed, and each tick.
  void wake_askers() { owed_.wake_askers(sessions_, context_.now); }

  // As in `SessionUser`.
  void on_question(MachineId machine, Reader& in);
  bool fill(Session& session);
  void on_reset(MachineId machine) {
    owed_.forget(machine);
    turned_away_.erase(machine);
  }

 private:
  struct Owed {
    StateQuestion question;
    // What the worker had published, and the store not taken, when the question was first seen.
    std::optional<Stamp> awaited;
    Time asked_at = 0;
  };

  std::optional<StateAnswer> answer(Owed& owed);

  Context& context_;
  Sessions& sessions_;
  Store& store_;
  const Placement& placement_;
  const Replication& replication_;
  const Publications& publications_;
  const Recovery& recovery_;
  OwedAnswers<Owed> owed_;
  MachineList turned_away_;  // Those of which a question was dropped in the present session.
};

}  // namespace hearsay
