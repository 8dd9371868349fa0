#include "protocol/state/state_answers.hpp"

namespace hearsay {

void StateAnswers::on_question(MachineId machine, Reader& in) {
  const StateQuestion question = StateQuestion::take(in, context_.plan.geometry.state);
  // The session delivers the first answer, however long that takes.
  if (!in.ok() || (question.is_repeat && !turned_away_.contains(machine))) return;
  // With no column for the subject, this machine has never been fit to give a receipt for it.
  if (question.purpose == StateQuestion::Purpose::seal && question.subject < context_.columns)
    store_.marks().seal(question.subject, question.term);
  if (question.hands_over()) context_.grow_to_hold(question.subject);
  if (owed_.add(machine, {question, std::nullopt, context_.now})) {
    sessions_.wake(machine, context_.now);
  } else {
    turned_away_.insert(machine);
  }
}

Stock::Standing StateAnswers::standing(const StateQuestion& question) const {
  using enum Stock::Standing;
  if (!store_.is_open()) return store_.is_scanning() ? scanning : blind;
  if (const RecordedWorker* worker = record_.current().workers.find(question.subject);
      record_.has_past() && (worker == nullptr || worker->set.is_scattered()))
    return scanning;
  if (store_.marks().of(question.subject).is_whole == 0)
    return store_.is_blind() ? blind : doubtful;
  return store_.marks().is_open(question.subject, question.term) ? open : sealed;
}

Stock StateAnswers::stock(const StateQuestion& question) const {
  Stock all{record_.life(), standing(question)};
  for (const auto& [key, version] : store_.versions_of(question.subject) | std::views::reverse) {
    all.versions.push({.stamp = version.stamp,
                       .synced_event = version.synced().event,
                       .length = version.length,
                       .has_synced = version.synced().known(),
                       .is_available = store_.is_available(version),
                       .is_head = version.kind().is_head,
                       .lacks_pages = version.lacks_pages && version.is_missing(),
                       .outlives_earlier = store_.has_rewritten(key)});
  }
  return all;
}

// Nothing while the disk is at work on it.
std::optional<StateAnswer> StateAnswers::read(Owed& owed) {
  const WorkerId subject = owed.question.subject;
  const Incarnation incarnation = owed.question.incarnation;
  const Store::Version* version = store_.find(subject, incarnation);
  const Stamp stamp = version != nullptr ? version->stamp : Stamp{};
  Stamp untaken = publications_.coming(subject);
  if (incarnation != 0 && untaken.incarnation != incarnation) untaken = {};
  // Later versions are not waited for, or a busy publisher could put the answer off for ever.
  owed.awaited = std::min(untaken, owed.awaited.value_or(untaken));
  const bool is_behind = *owed.awaited > stamp;
  const bool may_wait = context_.now - owed.asked_at < context_.tuning.state.resend_after;
  if (((is_behind && may_wait) || !store_.is_open()) && !store_.is_failing()) return std::nullopt;

  StateAnswer result{.newer = is_behind ? untaken : Stamp{},
                     .last = publications_.last_of(subject, incarnation)};
  if (version == nullptr) return result;
  const bool needs_bytes = version->length <= owed.question.most_bytes || version->is_missing();
  const std::optional<Bytes> bytes =
      needs_bytes ? store_.read({subject, stamp.incarnation}) : Bytes();
  if (!bytes) {
    if (!store_.is_stuck() && !version->is_missing()) return std::nullopt;
    result.newer = std::max(result.newer, stamp);
    return result;
  }
  result.stamp = stamp;
  result.length = version->length;
  result.kind = version->kind();
  result.bytes = *bytes;
  return result;
}

std::optional<StateAnswer> StateAnswers::answer(Owed& owed) {
  std::optional<StateAnswer> result;
  const bool knows_owner =
      store_.knows_owner(owed.question.subject, owed.question.term, owed.question.owner);
  if (!owed.question.hands_over()) {
    result = knows_owner ? read(owed) : StateAnswer();
  } else if (const auto compliance =
                 intake_.pursue(owed.question, owed.asked_at, owed.confirmation)) {
    result = StateAnswer{.compliance = *compliance};
  }
  if (!result) return std::nullopt;
  result->number = owed.question.number;
  // One of the two is about to catch up with the other's record, so the asker should try again.
  result->stock =
      knows_owner ? stock(owed.question) : Stock{record_.life(), Stock::Standing::scanning};
  return result;
}

bool StateAnswers::fill(Session& session) {
  bool lacks_room = false;
  owed_.settle(session.peer, [&](Owed& owed) {
    const StateQuestion& question = owed.question;
    const Store::Version* version = store_.find(question.subject, question.incarnation);
    const bool is_large = version != nullptr && version->length <= question.most_bytes &&
                          version->length > context_.tuning.state.largest_small_reply;
    Lane& lane = is_large ? session.bulk() : session.small();
    lacks_room |= !session.has_room(lane);
    const auto result = session.has_room(lane) ? answer(owed) : std::nullopt;
    if (!result) return false;
    put_record(lane.out, Record::state_answer, [&] { result->put(lane.out); });
    lane.expedite();
    return true;
  });
  return lacks_room;
}

}  // namespace hearsay
