// Answers the questions about state, of this machine and others, from the store.
#pragma once

#include "protocol/state/intake.hpp"
#include "protocol/state/owed_answers.hpp"
#include "protocol/state/publications.hpp"

namespace hearsay {

class StateAnswers {
 public:
  StateAnswers(Context& context, Sessions& sessions, const RecordService& record, Store& store,
               const Publications& publications, Intake& intake)
      : context_(context),
        sessions_(sessions),
        record_(record),
        store_(store),
        publications_(publications),
        intake_(intake) {}

  // Call when the store or the record has changed, and each tick.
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
    RecordService::Question confirmation = 0;  // For `Intake`.
  };

  [[nodiscard]] Stock::Standing standing(const StateQuestion& question) const;
  [[nodiscard]] Stock stock(const StateQuestion& question) const;
  std::optional<StateAnswer> read(Owed& owed);
  std::optional<StateAnswer> answer(Owed& owed);

  Context& context_;
  Sessions& sessions_;
  const RecordService& record_;
  Store& store_;
  const Publications& publications_;
  Intake& intake_;
  OwedAnswers<Owed> owed_;
  MachineList turned_away_;  // Those of which a question was dropped in the present session.
};

}  // namespace hearsay
