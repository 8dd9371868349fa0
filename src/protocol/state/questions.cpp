#include "protocol/state/questions.hpp"

namespace hearsay {

std::uint64_t StateQuestions::begin(const StateQuestion& question, Listener listener) {
  Open& open = open_[++numbers_] = {question, std::move(listener)};
  open.question.owner = placement_.owner_of(question.subject);
  return numbers_;
}

StateQuestions::Awaited* StateQuestions::find(std::uint64_t number, MachineId machine) {
  const auto open = open_.find(number);
  if (open == open_.end()) return nullptr;
  const auto awaited = std::ranges::find(open->second.awaited, machine, &Awaited::machine);
  return awaited != open->second.awaited.end() ? &*awaited : nullptr;
}

bool StateQuestions::ask(std::uint64_t number, MachineId machine, std::size_t most_bytes) {
  if (find(number, machine) != nullptr) return true;
  if (!placement_.may_answer(machine, context_.now)) return false;
  open_.at(number).awaited.push_back({machine, false, most_bytes, context_.now});
  on_timeout({machine, {number, 0}});
  return true;
}

void StateQuestions::ask_members(std::uint64_t number, SetReading& reading) {
  for (const MachineId member : placement_.record().members_of(reading.set())) {
    if (!ask(number, member)) reading.note_silence(placement_.record(), member);
  }
}

void StateQuestions::end(std::uint64_t number) {
  const auto open = open_.extract(number);
  if (!open) return;
  for (const Awaited& one : open.mapped().awaited) requests_.close(kind_, one.machine, {number, 0});
}

bool StateQuestions::awaits_any(std::uint64_t number, const Placement::Test& among) const {
  return std::ranges::any_of(open_.at(number).awaited, among, &Awaited::machine);
}

bool StateQuestions::has_room_for(const CopySet& set) const {
  return !set.is_scattered() || requests_.count(kind_) < kDeskPlaces;
}

Requester::Written StateQuestions::write(const Request& request, Session& session) {
  Lane& lane = session.small();
  if (!session.has_room(lane)) return Written::no_room;
  Awaited& awaited = *find(request.key.first, request.machine);
  StateQuestion question = open_.at(request.key.first).question;
  question.number = request.key.first;
  question.most_bytes = awaited.most_bytes;
  question.is_repeat = std::exchange(awaited.is_repeat, true);
  put_record(lane.out, Record::state_question, [&] { question.put(lane.out); });
  lane.expedite();
  return Written::awaits_answer;
}

void StateQuestions::on_timeout(const Request& request) {
  requests_.open(kind_, request, context_.now + context_.tuning.state.resend_after);
}

void StateQuestions::on_reset(MachineId machine) {
  for (const auto& [number, open] : open_) {
    if (Awaited* awaited = find(number, machine)) awaited->is_repeat = false;
  }
}

void StateQuestions::settle(std::uint64_t number, MachineId machine, const StateAnswer* answer) {
  Open& open = open_.at(number);
  std::erase_if(open.awaited, [&](const Awaited& one) { return one.machine == machine; });
  requests_.close(kind_, machine, {number, 0});
  // A copy, since it may end the question.
  const Listener listener = open.listener;
  listener(machine, answer);
}

void StateQuestions::tick() {
  std::vector<std::pair<std::uint64_t, MachineId>> gone;
  for (const auto& [number, open] : open_) {
    for (const Awaited& one : open.awaited) {
      if (!placement_.may_answer(one.machine, one.asked_at)) gone.emplace_back(number, one.machine);
    }
  }
  for (const auto& [number, machine] : gone) {
    if (find(number, machine) != nullptr) settle(number, machine, nullptr);
  }
}

void StateQuestions::on_answer(MachineId machine, Reader& in) {
  const StateAnswer answer = StateAnswer::take(in, context_.plan.geometry.state);
  const Awaited* awaited = find(answer.number, machine);
  if (!in.ok() || awaited == nullptr) return;
  const StateQuestion& question = open_.at(answer.number).question;
  const Incarnation wanted = question.incarnation;
  if (answer.bytes.size() != (answer.length <= awaited->most_bytes ? answer.length : 0) ||
      (wanted != 0 && answer.stamp.known() && answer.stamp.incarnation != wanted)) {
    return in.fail();
  }
  // It says nothing of whoever has got the column since.
  const bool is_of_owner = question.owner == placement_.owner_of(question.subject);
  settle(answer.number, machine, is_of_owner ? &answer : nullptr);
}

}  // namespace hearsay
