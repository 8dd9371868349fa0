#include "protocol/state/lookups.hpp"

#include "protocol/state/state_wire.hpp"

namespace hearsay {

void StateQuestion::put(Buffer& out) const {
  out.varint(number);
  out.varint(subject);
  out.varint(incarnation);
  out.varint(most_bytes);
}

StateQuestion StateQuestion::take(Reader& in) {
  return {in.varint(), take_worker(in), in.varint(), in.varint()};
}

void StateAnswer::put(Buffer& out) const {
  out.varint(number);
  out.byte(is_sure ? 1 : 0);
  put_stamp(out, found.stamp);
  put_stamp(out, found.newer);
  out.varint(found.length);
  out.varint(found.copies.count);
  for (const MachineId machine : found.copies.span()) out.varint(machine);
  out.append(found.bytes);
}

StateAnswer StateAnswer::take(Reader& in, const StateGeometry& geometry) {
  StateAnswer answer{in.varint(), in.byte() != 0, {take_stamp(in), take_stamp(in)}};
  Found& found = answer.found;
  found.length = in.below<std::uint32_t>(std::uint64_t{geometry.max_state_bytes} + 1);
  for (std::size_t left = in.below(kCopies + 1); left != 0; --left)
    found.copies.push(take_machine(in));
  found.bytes = in.take(in.rest().size());
  return answer;
}

void Lookups::enqueue(Lookup& lookup) {
  lookup.sent_at = kEndOfTime;
  queues_[*lookup.asked].push_back(lookup.question.number);
  sessions_.wake(*lookup.asked, context_.now);
}

void Lookups::ask(Lookup& lookup, MachineId machine) {
  lookup.asked = machine;
  lookup.first_asked_at = context_.now;
  enqueue(lookup);
}

void Lookups::begin(std::uint64_t number, WorkerId subject, Incarnation incarnation,
                    std::size_t most_bytes) {
  Lookup& lookup = lookups_[number];
  lookup.question = {number, subject, incarnation, most_bytes};
  const MachineId home = placement_.home_of(subject);
  placement_.may_answer(home, context_.now) ? ask(lookup, home) : go_on(lookup);
}

// The machine that was asked, if any, has not settled it.
void Lookups::go_on(Lookup& lookup) {
  const bool had_asked = std::exchange(lookup.asked, std::nullopt).has_value();
  if (lookup.survey == 0) {
    lookup.survey = surveys_.request(lookup.question.subject);
    return;
  }
  if (had_asked) lookup.candidates.erase(lookup.candidates.begin());
  if (!lookup.candidates.empty()) return ask(lookup, lookup.candidates.front().machine);
  finish(lookup, {});
}

void Lookups::finish(Lookup& lookup, Found found) {
  if (lookup.newest > found.stamp) found.newer = lookup.newest;
  found.out_of_reach = !lookup.is_complete || (!found.stamp.known() && found.newer.known());
  // What machines have just said of themselves is better than the source's receipts.
  Placement::Machines sighted{};
  for (const Survey::Sighting& one : lookup.candidates) {
    if (one.stamp == found.stamp && one.is_synced) sighted.push(one.machine);
  }
  if (sighted.count != 0) found.copies = sighted;
  const std::uint64_t number = lookup.question.number;
  lookups_.erase(number);
  user_.on_found(number, found);
}

void Lookups::on_survey(const Survey& survey) {
  std::vector<std::uint64_t> numbers;
  for (const auto& [number, lookup] : lookups_) {
    if (lookup.survey != 0 && lookup.survey <= survey.number && !lookup.asked)
      numbers.push_back(number);
  }
  for (const std::uint64_t number : numbers) {
    if (!lookups_.contains(number)) continue;
    Lookup& lookup = lookups_.at(number);
    const Incarnation wanted = lookup.question.incarnation;
    for (const Survey::Sighting& one : survey.sightings.at(lookup.question.subject)) {
      if (wanted != 0 && one.stamp.incarnation != wanted) continue;
      lookup.candidates.push_back(one);
      lookup.newest = std::max(lookup.newest, one.stamp);
    }
    lookup.is_complete |= survey.is_complete;
    go_on(lookup);
  }
}

void Lookups::tick() {
  std::vector<std::uint64_t> given_up;
  for (auto& [number, lookup] : lookups_) {
    if (!lookup.asked) continue;
    if (!placement_.may_answer(*lookup.asked, lookup.first_asked_at)) {
      given_up.push_back(number);
    } else if (lookup.sent_at < context_.now - context_.tuning.state.resend_after) {
      enqueue(lookup);
    }
  }
  for (const std::uint64_t number : given_up) {
    if (lookups_.contains(number)) go_on(lookups_.at(number));
  }
  std::erase_if(queues_, [&](auto& entry) {
    return std::ranges::none_of(entry.second, [&](auto one) { return lookups_.contains(one); });
  });
}

bool Lookups::fill(Session& session) {
  const auto queue = queues_.find(session.peer);
  if (queue == queues_.end()) return false;
  Lane& lane = session.small();
  std::erase_if(queue->second, [&](std::uint64_t number) {
    const auto found = lookups_.find(number);
    if (found == lookups_.end() || found->second.asked != session.peer) return true;
    if (found->second.sent_at != kEndOfTime) return true;
    if (!session.has_room(lane)) return false;
    found->second.sent_at = context_.now;
    put_record(lane.out, Record::state_question, [&] { found->second.question.put(lane.out); });
    lane.expedite();
    return true;
  });
  if (!queue->second.empty()) return true;
  queues_.erase(queue);
  return false;
}

void Lookups::on_answer(MachineId machine, Reader& in) {
  StateAnswer answer = StateAnswer::take(in, context_.plan.geometry.state);
  const auto entry = lookups_.find(answer.number);
  if (!in.ok() || entry == lookups_.end() || entry->second.asked != machine) return;
  Lookup& lookup = entry->second;
  Found& found = answer.found;
  const StateQuestion& question = lookup.question;
  if (found.bytes.size() != (found.length <= question.most_bytes ? found.length : 0) ||
      (question.incarnation != 0 && found.stamp.known() &&
       found.stamp.incarnation != question.incarnation)) {
    return in.fail();
  }
  found.source = machine;
  lookup.newest = std::max(lookup.newest, found.newer);
  lookup.is_complete |= answer.is_sure;
  const bool is_best = lookup.survey == 0 ? answer.is_sure && !found.newer.known()
                                          : found.stamp >= lookup.candidates.front().stamp;
  is_best ? finish(lookup, found) : go_on(lookup);
}

void Lookups::on_reset(MachineId machine) {
  for (auto& [number, lookup] : lookups_) {
    if (lookup.asked == machine && lookup.sent_at != kEndOfTime) enqueue(lookup);
  }
}

}  // namespace hearsay
