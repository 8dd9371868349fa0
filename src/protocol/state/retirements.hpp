// Retires workers, and with them their saved state.
//
// A proposal can be made long after its proposer has given up, and saving needs no witness. So the
// set is sealed first, and the retirement expects its term. A later save takes a new term, and then
// the retirement is refused.
#pragma once

#include "protocol/state/questions.hpp"
#include "protocol/state/store.hpp"

namespace hearsay {

class Retirements {
 public:
  // What its set and its machine have of a worker.
  struct Findings {
    Stamp newest;
    bool has_home_told = false;
    Incarnation oldest = 0;  // Of those that have a version.
  };
  // Asked once the set is sealed: whether the worker is still to go.
  using Consent = std::function<bool(const RecordedWorker&, const Findings&)>;

  Retirements(const Context& context, RecordService& record, const Placement& placement,
              StateQuestions& questions, Store& store)
      : context_(context),
        record_(record),
        placement_(placement),
        questions_(questions),
        store_(store) {}

  // False, with no call of `done`, if the set cannot be sealed now.
  bool begin(const RecordedWorker& worker, Time deadline, Consent consent,
             RecordService::Done done);
  // Only reads, and seals nothing. There is no call unless enough of the set answers in time.
  bool survey(const RecordedWorker& worker, Time deadline,
              std::function<void(const Findings&)> on_read);
  // The operator's word that no worker which the record lacks will return for this disk's copies.
  // Fails with `no_agent` until the record is known not to be behind them, and they are off the
  // disk.
  Result<> discard_unclaimed();
  void tick();

 private:
  struct Sealing {
    RetireWorker change;
    Time deadline = 0;
    Consent consent;
    RecordService::Done done;
    SetReading reading;
    MachineId home = 0;
    Placement::Machines earlier_homes{};
    bool has_home_told = false;
    std::uint64_t question = 0;
  };

  bool read(const RecordedWorker& worker, StateQuestion::Purpose purpose, Time deadline,
            Consent consent, RecordService::Done done);
  Sealing take(WorkerId worker);
  void on_answer(WorkerId worker, MachineId machine, const StateAnswer* answer);
  void conclude(Sealing sealing);

  const Context& context_;
  RecordService& record_;
  const Placement& placement_;
  StateQuestions& questions_;
  Store& store_;
  std::map<WorkerId, Sealing> sealings_;
};

}  // namespace hearsay
