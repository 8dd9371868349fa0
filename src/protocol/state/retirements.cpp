#include "protocol/state/retirements.hpp"

#include "base/error.hpp"

namespace hearsay {

bool Retirements::begin(const RecordedWorker& worker, Time deadline, Consent consent,
                        RecordService::Done done) {
  return read(worker, StateQuestion::Purpose::seal, deadline, std::move(consent), std::move(done));
}

bool Retirements::survey(const RecordedWorker& worker, Time deadline,
                         std::function<void(const Findings&)> on_read) {
  const auto never = [on_read = std::move(on_read)](const RecordedWorker&, const Findings& found) {
    on_read(found);
    return false;
  };
  return read(worker, StateQuestion::Purpose::read, deadline, never, [](const ChangeOutcome&) {});
}

// The worker's machines are asked too, since they may have a version that they could not save.
bool Retirements::read(const RecordedWorker& worker, StateQuestion::Purpose purpose, Time deadline,
                       Consent consent, RecordService::Done done) {
  const WorkerId id = worker.id;
  if (sealings_.contains(id) || !questions_.has_room_for(worker.set)) return false;
  Sealing& sealing = sealings_[id] = {{id, worker.revision, worker.set.term},
                                      deadline,
                                      std::move(consent),
                                      std::move(done),
                                      {record_.current(), worker.set},
                                      worker.machine,
                                      placement_.earlier_homes(id)};
  sealing.question = questions_.begin({.subject = id,
                                       .term = worker.set.term,
                                       .purpose = purpose,
                                       .incarnation = StateQuestion::kNoVersion},
                                      std::bind_front(&Retirements::on_answer, this, id));
  questions_.ask_members(sealing.question, sealing.reading);
  const auto is_any_awaited = [&] {
    return questions_.awaits_any(sealing.question, [](MachineId) { return true; });
  };
  if (sealing.reading.is_enough() || is_any_awaited()) {
    questions_.ask(sealing.question, sealing.home);
    for (const MachineId one : sealing.earlier_homes.span()) questions_.ask(sealing.question, one);
  }
  if (is_any_awaited()) return true;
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
  Sealing& sealing = sealings_.at(worker);
  SetReading& reading = sealing.reading;
  answer != nullptr ? reading.note(record_.current(), machine, answer->stock)
                    : reading.note_silence(record_.current(), machine);
  const auto is_home = [&](MachineId one) {
    return one == sealing.home || std::ranges::count(sealing.earlier_homes.span(), one) != 0;
  };
  sealing.has_home_told |= machine == sealing.home && answer != nullptr &&
                           answer->stock.standing != Stock::Standing::scanning;
  if (reading.is_enough() && !questions_.awaits_any(sealing.question, is_home))
    conclude(take(worker));
}

void Retirements::conclude(Sealing sealing) {
  std::optional<ChangeRefusal> refusal = refusal_of(record_.current(), sealing.change);
  if (!refusal && !sealing.reading.is_enough())
    refusal = {ChangeRefusal::Cause::out_of_reach, "the machines with its state do not answer"};
  const Sightings& known = sealing.reading.known();
  if (!refusal && !sealing.consent(*record_.current().workers.find(sealing.change.worker),
                                   {known.of(0).stamp, sealing.has_home_told,
                                    known.count != 0 ? known.span().back().stamp.incarnation : 0}))
    refusal = {ChangeRefusal::Cause::outdated, "it may have started again"};
  if (refusal) return sealing.done({ChangeOutcome::Kind::refused, *refusal});
  record_.propose(sealing.change, sealing.deadline, std::move(sealing.done));
}

Result<> Retirements::discard_unclaimed() {
  if (!record_.is_named() || record_.has_regressed() || record_.has_past())
    return fail(Errc::no_agent, "the fleet record has yet to take up what this disk knows");
  if (store_.is_blind()) return fail(Errc::no_agent, "the agent has not read all of its copies");
  store_.drop_unclaimed();
  if (store_.is_blanking()) return fail(Errc::no_agent, "the disk has yet to erase them");
  return {};
}

void Retirements::tick() {
  for (auto next = sealings_.begin(); next != sealings_.end();) {
    const auto& [worker, sealing] = *next++;
    if (context_.now >= sealing.deadline) conclude(take(worker));
  }
}

}  // namespace hearsay
