#include "protocol/state/state_answers.hpp"

namespace hearsay {

void StateAnswers::on_question(MachineId machine, Reader& in) {
  const StateQuestion question = StateQuestion::take(in);
  // The session delivers the first answer, however long that takes.
  if (!in.ok() || (question.is_repeat && !turned_away_.contains(machine))) return;
  if (owed_.add(machine, {question, std::nullopt, context_.now})) {
    sessions_.wake(machine, context_.now);
  } else {
    turned_away_.insert(machine);
  }
}

// Nothing while the disk is at work on it.
std::optional<StateAnswer> StateAnswers::answer(Owed& owed) {
  const auto& [number, subject, incarnation, most_bytes, is_repeat] = owed.question;
  const Store::Version* version = store_.find(subject, incarnation);
  const Stamp stamp = version != nullptr ? version->stamp : Stamp{};
  Stamp untaken = publications_.untaken(subject);
  if (incarnation != 0 && untaken.incarnation != incarnation) untaken = {};
  // Later versions are not waited for, or a busy publisher could put the answer off for ever.
  owed.awaited = std::min(untaken, owed.awaited.value_or(untaken));
  const bool is_behind = *owed.awaited > stamp;
  const bool may_wait = context_.now - owed.asked_at < context_.tuning.state.resend_after;
  if (((is_behind && may_wait) || !store_.is_open()) && !store_.is_failing()) return std::nullopt;

  StateAnswer result{number, false, {.newer = is_behind ? untaken : Stamp{}}};
  result.found.last = publications_.last_of(subject, incarnation);
  result.is_sure = placement_.is_home(subject) && !recovery_.may_be_replaced() &&
                   (recovery_.has_all_of(subject) || publications_.is_latest(subject, stamp));
  result.found.incarnations = store_.incarnations_of(subject);
  result.lists_all = recovery_.has_all_of(subject);
  if (version == nullptr) return result;
  const Store::Key key{subject, stamp.incarnation};
  if (context_.now - owed.asked_at < context_.tuning.state.recount_timeout &&
      replication_.is_recounting(key)) {
    return std::nullopt;
  }
  const bool needs_bytes = version->length <= most_bytes || version->is_missing();
  const std::optional<Bytes> bytes = needs_bytes ? store_.read(key) : Bytes();
  if (!bytes) {
    if (!store_.is_hung() && !version->is_missing()) return std::nullopt;
    result.found.newer = std::max(result.found.newer, stamp);
    return result;
  }
  result.found.stamp = stamp;
  result.found.length = version->length;
  result.found.is_event = version->is_event;
  result.found.bytes = *bytes;
  result.found.copies = replication_.holders(key, stamp);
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
