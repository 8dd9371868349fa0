#include "protocol/holders/canvasses.hpp"

namespace hearsay {
namespace {

// A canvass asks for those above these ranks. That is more than an answer names, so that it stays
// reliable when some of them are lost or left out.
constexpr std::size_t kHolderBarRank = 7;
constexpr std::size_t kReaderBarRank = 5;
// Between exact canvasses while earlier ones wait, so that their places last until one is overdue.
constexpr Time kCrowdedExactGap = kHeardWithin / 6;

void take_floors(const Proof& answer, Findings::Floors& into) {
  into.floor = std::max(into.floor, answer.floor);
  into.away_floor = std::max(into.away_floor, answer.away_floor);
}

}  // namespace

bool Canvasses::is_asking_about(WorkerId subject) const {
  return std::ranges::any_of(rounds_, [&](const Round& round) {
    return std::ranges::binary_search(round.questions, subject, {}, &CanvassQuestion::subject);
  });
}

bool Canvasses::is_recalling(WorkerId subject) const {
  return std::ranges::any_of(rounds_, [&](const Round& round) {
    return std::ranges::any_of(
        std::ranges::equal_range(round.questions, subject, {}, &CanvassQuestion::subject),
        &CanvassQuestion::is_first);
  });
}

void Canvasses::take_own_claims(WorkerId subject) {
  own_.answer({subject, true, {}}, extract_);
  take(nullptr, extract_);
}

// `findings` is null if the canvass gives that subject no floors.
CanvassQuestion Canvasses::prepare(Subject subject, bool is_exact, Findings* findings) {
  CanvassQuestion question{subject.id, subject.is_first, {}};
  // So that there are bars even for a subject that is new here.
  if (subject.is_first) take_own_claims(subject.id);
  Standings& standings = tables_.load(subject.id);
  for (Generation& generation : standings.kept()) {
    const std::uint64_t event = tables_.ladder(generation, &event_held).at(kHolderBarRank);
    const std::uint64_t sends = tables_.ladder(generation, &send_read).at(kReaderBarRank);
    const bool nominates = roster_.machine_of(subject.id) == context_.self &&
                           roster_.is_alive(subject.id, generation.incarnation);
    question.bars.push_back({generation.incarnation, event, sends,
                             std::max(tables_.lost_send_count(generation), sends),
                             !tables_.is_wide(subject.id, generation), !is_exact && !nominates});
    if (findings != nullptr) findings->parts[standings.index_of(generation)] = {{event}, {sends}};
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

bool Canvasses::has_room_to_show() const {
  std::size_t open = 0;
  Time latest = kLongAgo;
  for (const Round& round : rounds_) {
    if (round.shown == nullptr) continue;
    ++open;
    latest = std::max(latest, round.shown->peek().began_at);
  }
  if (open > 1 && context_.now - latest < kCrowdedExactGap) return false;
  const auto& places = context_.view.header->exact_canvasses;
  const auto old =
      std::ranges::find(rounds_, &places[(next_shown_ + 1) % places.size()], &Round::shown);
  return old == rounds_.end() ||
         context_.now - old->began_at > kHeardWithin + 2 * old->longest_transit;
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

Canvasses::Round& Canvasses::open(std::span<const Subject> subjects, Time lasts,
                                  Seqlock<ExactCanvass>* shown) {
  before_answers();
  covers_.review(true);
  Round fresh;
  fresh.number = ++next_number_;
  fresh.began_at = context_.now;
  fresh.lasts = lasts;
  fresh.shown = shown;
  fresh.expected = covers_.living();
  put_record(fresh.record, Record::canvass, [&] {
    fresh.record.varint(fresh.number);
    for (const Subject subject : subjects) {
      const bool gives_floors = shown != nullptr || !is_asking_about(subject.id);
      const CanvassQuestion question =
          prepare(subject, shown != nullptr,
                  gives_floors ? &tables_.findings(subject.id, fresh.number) : nullptr);
      question.put(fresh.record);
      on_asked(context_.self, question);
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
  Round& round = open(subjects, first.lasts, &shown);
  round.is_repeat = true;
  first.answered.for_each_beyond(round.answered, [&](MachineId machine) { ask(round, machine); });
}

std::size_t Canvasses::begin(std::span<const Subject> subjects, Time lasts, bool is_exact) {
  Seqlock<ExactCanvass>* const shown = is_exact ? &show(subjects) : nullptr;
  Round& round = open(subjects, lasts, shown);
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
    tables_.for_each_findings(
        extract.subject, [&](Findings& found) { found.omissions.add(extract.canvass.omissions); });
    for (const Extract::Part& part : extract.parts) {
      const bool can_be_placed =
          part.best_event != 0 || standings.find(part.incarnation) != nullptr;
      if (Generation* generation =
              can_be_placed ? tables_.place(extract.subject, part.incarnation) : nullptr) {
        tables_.for_each_findings(extract.subject, [&](Findings& findings) {
          Findings::Part& found = findings.parts[standings.index_of(*generation)];
          take_floors(part.events, found.events);
          take_floors(part.sends, found.sends);
          // No answer can name a holder until its start is told.
          for (const Holding& one : part.holdings) {
            if (one.worker >= context_.columns ||
                one.incarnation <= roster_.life(one.worker).incarnation)
              continue;
            take_floors({{}, one.event}, found.events);
            take_floors({{}, one.send_count}, found.sends);
          }
        });
      }
    }
  }
  tables_.merge(extract);
  if (!is_unknown(extract.heard_at) &&
      extract.heard_reuses == context_.view.owner(extract.subject).reuses)
    on_heard(extract.subject, extract.heard_at);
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
  if (standings.canvass.clerk == context_.self && standings.canvass.at > round.began_at) return;
  const Findings& findings = tables_.findings(question.subject, round.number);
  bool has_changed = standings.canvass.omissions != findings.omissions;
  for (Generation& generation : standings.kept()) {
    // Each machine says what it has forgotten only of those that it was asked about.
    const bool is_unsure =
        generation.incarnation < findings.omissions.unsure_below &&
        std::ranges::count(question.bars, generation.incarnation, &Bar::incarnation) == 0;
    const Findings::Part& part = findings.parts[standings.index_of(generation)];
    for (const auto& [proof, found] :
         {std::pair(&generation.events, part.events), {&generation.sends, part.sends}}) {
      const std::uint64_t floor = is_unsure ? kNoFloor : found.floor;
      has_changed |= std::exchange(proof->floor, floor) != floor;
      has_changed |= std::exchange(proof->away_floor, found.away_floor) != found.away_floor;
    }
  }
  // The next one takes as long again, and then has its way to go.
  const Time good_until = round.began_at + round.lasts + 4 * round.longest_transit;
  standings.canvass = {round.began_at, std::max(good_until, standings.canvass.good_until),
                       covers_.name_of_latest(context_.self), findings.omissions, context_.self};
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
  const bool has_most = 2 * round.answered.size() > round.asked.size();
  for (const CanvassQuestion& question : round.questions) {
    tables_.end_findings(question.subject, round.number);
    if (question.is_first && has_most) on_recalled(question.subject, round.began_at);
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
