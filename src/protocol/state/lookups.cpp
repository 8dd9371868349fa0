#include "protocol/state/lookups.hpp"

#include "protocol/state/state_wire.hpp"

namespace hearsay {
namespace {

// Machines that may have a clone mostly rule that out once they are asked, so a lookup waits a
// little.
constexpr Time kSurveyGap = 100 * kMillisecond;
constexpr unsigned kMostSurveys = 4;

}  // namespace

void StateQuestion::put(Buffer& out) const {
  out.varint(number);
  out.varint(subject);
  out.varint(incarnation);
  out.varint(most_bytes);
  out.byte(is_repeat ? 1 : 0);
}

StateQuestion StateQuestion::take(Reader& in) {
  return {in.varint(), take_worker(in), in.varint(), in.varint(), in.byte() != 0};
}

void StateAnswer::put(Buffer& out) const {
  out.varint(number);
  out.byte(is_sure ? 1 : 0);
  put_stamp(out, found.stamp);
  put_stamp(out, found.newer);
  put_stamp(out, found.last);
  out.varint(found.length);
  out.byte(found.is_event ? 1 : 0);
  out.varint(found.copies.count);
  for (const MachineId machine : found.copies.span()) out.varint(machine);
  out.byte(lists_all ? 1 : 0);
  for (const Incarnation incarnation : found.incarnations.newest_first) out.varint(incarnation);
  out.append(found.bytes);
}

StateAnswer StateAnswer::take(Reader& in, const StateGeometry& geometry) {
  StateAnswer answer{in.varint(), in.byte() != 0, {take_stamp(in), take_stamp(in), take_stamp(in)}};
  Found& found = answer.found;
  found.length = in.below<std::uint32_t>(std::uint64_t{geometry.max_state_bytes} + 1);
  found.is_event = in.byte() != 0;
  for (std::size_t left = in.below(kCopies + 1); left != 0; --left)
    found.copies.push(take_machine(in));
  answer.lists_all = in.byte() != 0;
  for (std::size_t left = kKeptIncarnations; left != 0; --left) found.incarnations.add(in.varint());
  found.bytes = in.take(in.rest().size());
  return answer;
}

void Lookups::ask(Lookup& lookup, MachineId machine) {
  lookup.asked = machine;
  lookup.question.is_repeat = false;
  lookup.asked_at = context_.now;
  requests_.open(kind_, {machine, {lookup.question.number, 0}},
                 context_.now + context_.tuning.state.resend_after);
}

// Returns whether it was asking.
bool Lookups::stop_asking(Lookup& lookup) {
  const std::optional<MachineId> machine = std::exchange(lookup.asked, std::nullopt);
  if (machine) requests_.close(kind_, *machine, {lookup.question.number, 0});
  return machine.has_value();
}

Requester::Written Lookups::write(const Request& request, Session& session) {
  Lane& lane = session.small();
  if (!session.has_room(lane)) return Written::no_room;
  StateQuestion& question = lookups_.at(request.key.first).question;
  put_record(lane.out, Record::state_question, [&] { question.put(lane.out); });
  question.is_repeat = true;
  lane.expedite();
  return Written::awaits_answer;
}

void Lookups::on_timeout(const Request& request) {
  requests_.open(kind_, request, context_.now + context_.tuning.state.resend_after);
}

void Lookups::on_reset(MachineId machine) {
  for (auto& [number, lookup] : lookups_) {
    if (lookup.asked == machine) lookup.question.is_repeat = false;
  }
}

void Lookups::cancel(std::uint64_t number) {
  if (auto lookup = lookups_.extract(number)) stop_asking(lookup.mapped());
}

void Lookups::begin(LookupUser& user, std::uint64_t number, WorkerId subject,
                    Incarnation incarnation, std::size_t most_bytes) {
  Lookup& lookup = lookups_[number];
  lookup.user = &user;
  lookup.question = {number, subject, incarnation, most_bytes};
  const MachineId home = placement_.home_of(subject);
  placement_.may_answer(home, context_.now) ? ask(lookup, home) : go_on(lookup);
}

// The machine that was asked, if any, has not settled it.
void Lookups::go_on(Lookup& lookup) {
  const bool had_asked = stop_asking(lookup);
  if (lookup.survey == 0) {
    lookup.survey = surveys_.request(lookup.question.subject);
    return;
  }
  if (had_asked) lookup.candidates.erase(lookup.candidates.begin());
  if (!lookup.candidates.empty()) return ask(lookup, lookup.candidates.front().machine);
  finish(lookup, {});
}

void Lookups::note_seen(WorkerId subject, Stamp stamp) {
  if (!stamp.known() || subject >= context_.columns) return;
  if (subject >= last_seen_.size()) {
    if (!context_.plan.has_subject_notes) return;
    last_seen_.reserve(context_.columns);
    last_seen_.resize(context_.columns);
  }
  Stamp& seen = last_seen_[subject];
  if (stamp.incarnation != seen.incarnation || stamp > seen) seen = stamp;
}

void Lookups::finish(Lookup& lookup, Found found) {
  found.last = lookup.last;
  found.incarnations = lookup.incarnations;
  note_seen(lookup.question.subject, std::max({found.stamp, found.last, lookup.newest}));
  if (lookup.newest > found.stamp) found.newer = lookup.newest;
  found.out_of_reach = !lookup.is_complete || (!found.stamp.known() && found.newer.known());
  // What machines have just said of themselves is better than the source's receipts.
  Placement::Machines sighted{};
  for (const Survey::Sighting& one : lookup.candidates) {
    if (one.stamp == found.stamp && one.is_synced) sighted.push(one.machine);
  }
  if (sighted.count != 0) found.copies = sighted;
  const std::uint64_t number = lookup.question.number;
  LookupUser& user = *lookup.user;
  cancel(number);
  user.on_found(number, found);
}

void Lookups::on_survey(const Survey& survey) {
  std::vector<std::uint64_t> numbers;
  for (const auto& [number, lookup] : lookups_) {
    if (lookup.survey != 0 && lookup.survey <= survey.number && !lookup.asked &&
        !lookup.survey_again_at)
      numbers.push_back(number);
  }
  for (const std::uint64_t number : numbers) {
    if (!lookups_.contains(number)) continue;
    Lookup& lookup = lookups_.at(number);
    if (survey.awaits_scans ||
        (survey.is_nearly_conclusive && ++lookup.surveys_had < kMostSurveys)) {
      lookup.survey_again_at = context_.now + kSurveyGap;
      continue;
    }
    const Incarnation wanted = lookup.question.incarnation;
    for (const Survey::Sighting& one : survey.sightings.at(lookup.question.subject)) {
      lookup.incarnations.add(one.stamp.incarnation);
      if (wanted != 0 && one.stamp.incarnation != wanted) continue;
      lookup.candidates.push_back(one);
      lookup.newest = std::max(lookup.newest, one.stamp);
    }
    lookup.is_complete |= survey.is_conclusive;
    // Only the worker's own machine can still make it sure, and it may have become able to.
    if (const MachineId home = placement_.home_of(lookup.question.subject); !lookup.is_complete) {
      std::ranges::stable_sort(lookup.candidates, std::greater{}, [&](const Survey::Sighting& one) {
        return std::pair(one.stamp, one.machine == home);
      });
    }
    go_on(lookup);
  }
}

void Lookups::tick() {
  std::vector<std::uint64_t> given_up;
  for (auto& [number, lookup] : lookups_) {
    if (lookup.asked && !placement_.may_answer(*lookup.asked, lookup.asked_at))
      given_up.push_back(number);
    if (context_.now >= lookup.survey_again_at.value_or(kEndOfTime)) {
      lookup.survey_again_at.reset();
      lookup.survey = surveys_.request(lookup.question.subject);
    }
  }
  for (const std::uint64_t number : given_up) {
    if (lookups_.contains(number)) go_on(lookups_.at(number));
  }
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
  if (found.last.incarnation == question.incarnation)
    lookup.last = std::max(lookup.last, found.last);
  lookup.newest = std::max({lookup.newest, found.newer, found.stamp});
  lookup.is_complete |= answer.is_sure;
  for (const Incarnation incarnation : found.incarnations) lookup.incarnations.add(incarnation);
  const bool is_best = lookup.survey == 0
                           ? answer.is_sure && answer.lists_all && !found.newer.known()
                           : found.stamp >= lookup.candidates.front().stamp;
  is_best ? finish(lookup, found) : go_on(lookup);
}

}  // namespace hearsay
