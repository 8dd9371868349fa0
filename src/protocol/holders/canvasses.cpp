#include "protocol/holders/canvasses.hpp"

namespace hearsay {
namespace {

constexpr Time kLongestCanvass = 4 * kSecond;
// A canvass asks for those above these ranks. That is more than an answer names, so that it stays
// reliable when some of them are lost or left out.
constexpr std::size_t kHolderBarRank = 7;
constexpr std::size_t kReaderBarRank = 5;

}  // namespace

bool Canvasses::is_asking_about(WorkerId subject) const {
  return std::ranges::any_of(rounds_, [&](const Round& round) {
    return std::ranges::binary_search(round.questions, subject, {}, &CanvassQuestion::subject);
  });
}

CanvassQuestion Canvasses::prepare(Subject subject, bool gives_floors) {
  CanvassQuestion question{subject.id, subject.is_first, {}};
  // So that there are bars even for a subject that is new here.
  if (subject.is_first) {
    own_.answer(question, extract_);
    take(nullptr, extract_);
  }
  Standings& standings = tables_.load(subject.id);
  if (gives_floors) standings.next_omissions = {};
  for (Generation& generation : standings.kept()) {
    const std::uint64_t event = tables_.ladder(generation, &Holding::event).at(kHolderBarRank);
    const std::uint64_t sends = tables_.ladder(generation, &Holding::send_count).at(kReaderBarRank);
    question.bars.push_back({generation.incarnation, event, sends,
                             std::max(generation.lost_reader.send_count, sends),
                             !tables_.is_wide(subject.id, generation)});
    if (!gives_floors) continue;
    generation.events.next_floor = event;
    generation.sends.next_floor = sends;
  }
  tables_.store(subject.id);
  return question;
}

void Canvasses::ask(Round& round, MachineId machine) {
  round.asked.add(machine);
  round.unwritten.add(machine);
  round.longest_transit = std::max(round.longest_transit, roster_.transit(machine));
  sessions_.wake(machine, context_.now);
}

// The one whose place is taken next ends now, so that its clients have the time to see that.
Seqlock<ExactCanvass>& Canvasses::show(std::span<const Subject> subjects) {
  auto& places = context_.view.header->exact_canvasses;
  Seqlock<ExactCanvass>& place = places[next_shown_++ % places.size()];
  if (const auto old =
          std::ranges::find(rounds_, &places[next_shown_ % places.size()], &Round::shown);
      old != rounds_.end()) {
    finish(*old);
    rounds_.erase(old);
  }
  place.edit([&](ExactCanvass& shown) {
    shown = {.began_at = context_.now};
    for (const Subject subject : subjects)
      shown.subjects[shown.count++] = static_cast<std::uint16_t>(subject.id);
    for (const MachineEntry& machine : context_.fleet.machines) {
      if (!machine.retired) shown.unanswered[machine.id / 64] |= bit_of(machine.id);
    }
  });
  return place;
}

Canvasses::Round& Canvasses::open(std::span<const Subject> subjects, Time lasts) {
  covers_.review(true);
  Round fresh;
  fresh.number = ++next_number_;
  fresh.began_at = context_.now;
  fresh.lasts = lasts;
  fresh.expected = covers_.living();
  put_record(fresh.record, Record::canvass, [&] {
    fresh.record.varint(fresh.number);
    for (const Subject subject : subjects) {
      const bool gives_floors = !is_asking_about(subject.id);
      const CanvassQuestion question = prepare(subject, gives_floors);
      question.put(fresh.record);
      own_.answer(question, extract_);
      take(&fresh, extract_);
      if (gives_floors) fresh.questions.push_back(question);
    }
  });
  std::ranges::sort(fresh.questions, {}, &CanvassQuestion::subject);
  Round& round = rounds_.emplace_back(std::move(fresh));
  round.answered.add(context_.self);
  return round;
}

// The holders that set its bars may have been on the machines that did not answer. So the others
// are asked again, with the bars that are left.
void Canvasses::repeat(const Round& first, Seqlock<ExactCanvass>& shown) {
  std::vector<Subject> subjects;
  for (const WorkerId id : std::span(shown.peek().subjects).first(shown.peek().count))
    subjects.push_back({id});
  Round& round = open(subjects, first.lasts);
  round.shown = &shown;
  round.is_repeat = true;
  first.answered.for_each_beyond(round.answered, [&](MachineId machine) { ask(round, machine); });
}

std::size_t Canvasses::begin(std::span<const Subject> subjects, Time lasts, bool is_exact) {
  Seqlock<ExactCanvass>* const shown = is_exact ? &show(subjects) : nullptr;
  Round& round = open(subjects, lasts);
  round.shown = shown;
  std::size_t count = 0;
  for (std::size_t index = 0; index < roster_.machine_limit(); ++index) {
    const auto machine = static_cast<MachineId>(index);
    if (machine == context_.self || !roster_.is_in_answers(machine) ||
        !sessions_.has_route(machine))
      continue;
    ask(round, machine);
    ++count;
  }
  show_unanswered(round, false);
  return count;
}

// `round` is null for what is no answer to one that is under way.
void Canvasses::take(const Round* round, const Extract& extract) {
  Standings& standings = tables_.load(extract.subject);
  if (round != nullptr && extract.kind == Extract::Kind::answer) {
    standings.next_omissions.add(extract.canvass.omissions);
    for (const Extract::Part& part : extract.parts) {
      const bool can_be_placed =
          part.best_event != 0 || standings.find(part.incarnation) != nullptr;
      if (Generation* generation =
              can_be_placed ? tables_.place(extract.subject, part.incarnation) : nullptr) {
        generation->events.next_floor = std::max(generation->events.next_floor, part.events.floor);
        generation->sends.next_floor = std::max(generation->sends.next_floor, part.sends.floor);
      }
    }
  }
  tables_.merge(extract);
  if (!is_unknown(extract.heard_at)) on_heard(extract.subject, extract.heard_at);
}

void Canvasses::on_answer(MachineId machine, Reader& in) {
  const auto round = std::ranges::find(rounds_, in.varint(), &Round::number);
  const bool is_last = in.byte() != 0;
  const Time written_at = in.empty() ? 0 : take_dateline(context_, clocks_, machine, in);
  while (!in.empty()) {
    extract_.take(written_at, in);
    if (in.ok() && extract_.subject < context_.columns)
      take(round != rounds_.end() ? &*round : nullptr, extract_);
  }
  if (!in.ok() || !is_last || round == rounds_.end()) return;
  round->answered.add(machine);
  if (!round->answered.includes(round->asked) || !round->answered.includes(round->expected) ||
      !is_over(*round))
    return;
  finish(*round);
  rounds_.erase(round);
}

// Also asks the machines that have come alive or into reach meanwhile.
bool Canvasses::is_over(Round& round) {
  const Time age = context_.now - round.began_at;
  if (round.is_repeat)
    return round.answered.includes(round.asked) || age > kHeardWithin + 2 * round.longest_transit;
  bool awaits_any =
      age < 4 * kTick + round.longest_transit && !round.answered.includes(round.asked);
  covers_.living().for_each_beyond(round.answered, [&](MachineId machine) {
    const bool has_route = sessions_.has_route(machine);
    if (has_route && !round.asked.has(machine)) ask(round, machine);
    // The workers of one that has just been lost will soon be silent, and it then need not answer.
    awaits_any |= has_route ? roster_.is_reachable(machine) || age < kHeardWithin
                            : age < kHeardWithin &&
                                  context_.now - roster_.heard_at(machine) < 2 * kHeardWithin;
  });
  return !awaits_any || age > kLongestCanvass + 2 * round.longest_transit;
}

void Canvasses::conclude(const Round& round, const CanvassQuestion& question) {
  Standings& standings = tables_.load(question.subject);
  bool has_changed = standings.canvass.omissions != standings.next_omissions;
  for (Generation& generation : standings.kept()) {
    // Each machine says what it has forgotten only of those that it was asked about.
    const bool is_unsure =
        generation.incarnation < standings.next_omissions.unsure_below &&
        std::ranges::count(question.bars, generation.incarnation, &Bar::incarnation) == 0;
    for (Proof* proof : {&generation.events, &generation.sends}) {
      const std::uint64_t floor = is_unsure ? kNoFloor : proof->next_floor;
      has_changed |= std::exchange(proof->floor, floor) != floor;
    }
  }
  // The next one takes as long again, and then has its way to go.
  standings.canvass = {round.began_at, round.began_at + round.lasts + 4 * round.longest_transit,
                       covers_.name_of_latest(context_.self), standings.next_omissions,
                       context_.self};
  tables_.store(question.subject);
  if (has_changed) tables_.on_change(question.subject, Tables::kAnyChange, false);
  on_canvassed(question.subject);
}

void Canvasses::finish(const Round& round) {
  if (const MachineMask& living = covers_.living(); round.answered.includes(living)) {
    // A cover keeps the machines that answer, alive or not, for as long as they do.
    if (cover_version_ == 0 || !cover_.machines.includes(living)) {
      cover_ = {cover_.edition + 1, round.answered};
      ++cover_version_;
    } else if (!round.answered.includes(cover_.machines)) {
      MachineMask(cover_.machines).for_each_beyond(round.answered, [&](MachineId gone) {
        cover_.machines.remove(gone);
      });
      ++cover_version_;
    }
    covers_.take(context_.self, cover_);
    for (const CanvassQuestion& question : round.questions) conclude(round, question);
  }
  show_unanswered(round, true);
}

void Canvasses::show_unanswered(const Round& round, bool has_ended) const {
  if (round.shown == nullptr) return;
  round.shown->edit([&](ExactCanvass& shown) {
    shown.has_ended = has_ended;
    shown.unanswered = {};
    const auto add = [&](MachineId machine) { shown.unanswered[machine / 64] |= bit_of(machine); };
    for (const MachineEntry& machine : context_.fleet.machines) {
      if (!machine.retired && !round.answered.has(machine.id)) add(machine.id);
    }
    covers_.living().for_each_beyond(round.answered, add);
  });
}

void Canvasses::tick() {
  for (auto next = rounds_.begin(); next != rounds_.end();) {
    const auto round = next++;
    const bool has_ended = is_over(*round);
    show_unanswered(*round, false);
    if (!has_ended) continue;
    const bool needs_repeat = !round->is_repeat && !round->answered.includes(round->expected);
    Seqlock<ExactCanvass>* const shown =
        needs_repeat ? std::exchange(round->shown, nullptr) : nullptr;
    finish(*round);
    const Round first = std::move(*round);
    rounds_.erase(round);
    if (shown != nullptr) repeat(first, *shown);
  }
  for (; !owed_.empty() && context_.now - owed_.front().since > kLongestCanvass; owed_.pop_front())
    owed_bytes_ -= owed_.front().questions.size();
}

}  // namespace hearsay
