// Retires workers, and with them their saved state.
//
// A proposal can be made long after its proposer has given up, and saving needs no witness. So the
// set is sealed first, and the retirement expects its term. A later save takes a new term, and then
// the retirement is refused.
#pragma once

#include "protocol/state/questions.hpp"

namespace hearsay {

class Retirements {
 public:
  // Asked once the set is sealed, with its newest version: whether the worker is still to go.
  using Consent = std::function<bool(const RecordedWorker&, Stamp newest)>;

  Retirements(const Context& context, RecordService& record, StateQuestions& questions)
      : context_(context), record_(record), questions_(questions) {}

  // False, with no call of `done`, if the set cannot be sealed now.
  bool begin(const RecordedWorker& worker, Time deadline, Consent consent,
             RecordService::Done done);
  void tick();

 private:
  struct Sealing {
    RetireWorker change;
    Time deadline = 0;
    Consent consent;
    RecordService::Done done;
    SetReading reading;
    std::uint64_t question = 0;
  };

  Sealing take(WorkerId worker);
  void on_answer(WorkerId worker, MachineId machine, const StateAnswer* answer);
  void conclude(Sealing sealing);

  const Context& context_;
  RecordService& record_;
  StateQuestions& questions_;
  std::map<WorkerId, Sealing> sealings_;
};

}  // namespace hearsay
