#include "protocol/state/retirements.hpp"

namespace hearsay {

bool Retirements::begin(const RecordedWorker& worker, Time deadline, Consent consent,
                        RecordService::Done done) {
  const WorkerId id = worker.id;
  if (sealings_.contains(id) || !questions_.has_room_for(worker.set)) return false;
  Sealing& sealing = sealings_[id] = {{id, worker.revision, worker.set.term},
                                      deadline,
                                      std::move(consent),
                                      std::move(done),
                                      {record_.current(), worker.set}};
  sealing.question = questions_.begin({.subject = id,
                                       .term = worker.set.term,
                                       .purpose = StateQuestion::Purpose::seal,
                                       .incarnation = StateQuestion::kNoVersion},
                                      std::bind_front(&Retirements::on_answer, this, id));
  questions_.ask_members(sealing.question, sealing.reading);
  if (questions_.awaits_any(sealing.question, [](MachineId) { return true; })) return true;
  Sealing unasked = take(id);
  if (!unasked.reading.is_enough()) return false;
  conclude(std::move(unasked));
  return true;
}

Retirements::Sealing Retirements::take(WorkerId worker) {
  Sealing sealing = std::move(sealings_.extract(worker).mapped());
  questions_.end(sealing.question);
  return sealing;
}

void Retirements::on_answer(WorkerId worker, MachineId machine, const StateAnswer* answer) {
  SetReading& reading = sealings_.at(worker).reading;
  answer != nullptr ? reading.note(record_.current(), machine, answer->stock)
                    : reading.note_silence(record_.current(), machine);
  if (reading.is_enough()) conclude(take(worker));
}

void Retirements::conclude(Sealing sealing) {
  std::optional<ChangeRefusal> refusal = refusal_of(record_.current(), sealing.change);
  if (!refusal && !sealing.reading.is_enough())
    refusal = {ChangeRefusal::Cause::out_of_reach, "the machines with its state do not answer"};
  if (!refusal && !sealing.consent(*record_.current().workers.find(sealing.change.worker),
                                   sealing.reading.known().of(0).stamp))
    refusal = {ChangeRefusal::Cause::outdated, "it may have started again"};
  if (refusal) return sealing.done({ChangeOutcome::Kind::refused, *refusal});
  record_.propose(sealing.change, sealing.deadline, std::move(sealing.done));
}

void Retirements::tick() {
  for (auto next = sealings_.begin(); next != sealings_.end();) {
    const auto& [worker, sealing] = *next++;
    if (context_.now >= sealing.deadline) conclude(take(worker));
  }
}

}  // namespace hearsay
