#include "protocol/rows/excerpt_pulls.hpp"

namespace hearsay {
namespace {

// A place that has not been wanted for this long is free.
constexpr Time kExcerptKeptFor = kSecond;

}  // namespace

ExcerptPulls::ExcerptPulls(Context& context, const Roster& roster, const Residents& residents,
                           const RowAnswers& answers, Repairs& repairs)
    : context_(context),
      roster_(roster),
      residents_(residents),
      answers_(answers),
      repairs_(repairs) {
  repairs.serve(Topic::excerpt, *this);
}

void ExcerptPulls::note_interest(WorkerId subject) {
  if (subject < context_.columns &&
      (wanted_until_.size() < kExcerpts || wanted_until_.contains(subject))) {
    wanted_until_[subject] = context_.now + context_.tuning.answers.interest_lasts;
  }
}

Excerpt ExcerptPulls::make(WorkerId subject) const {
  Excerpt excerpt{answers_.absorbed_at(), context_.identity.epoch, subject, context_.self};
  if (subject >= context_.columns) return excerpt;
  auto& entries = excerpt.entries;
  for (const auto& resident : residents_) {
    const Stamp known = resident->row.row().get(subject);
    if (resident->id == subject || resident->permit().phase != Phase::running ||
        known <= entries.back().stamp) {
      continue;
    }
    entries.back() = {known, resident->permit().incarnation, resident->id};
    for (std::size_t place = entries.size() - 1; place != 0 && known > entries[place - 1].stamp;
         --place) {
      std::swap(entries[place], entries[place - 1]);
    }
  }
  return excerpt;
}

void ExcerptPulls::put_repair(const Ask& ask, const Session& /*session*/, Lane& lane) {
  const Excerpt excerpt = make(ask.key);
  if (is_unknown(excerpt.as_of)) return;
  put_age(lane.out, context_.now - excerpt.as_of);
  for (const auto& [stamp, incarnation, worker] : excerpt.entries) {
    if (incarnation == 0) break;
    lane.out.varint(worker);
    lane.out.step(excerpt.machine_epoch, incarnation);
    lane.out.step(excerpt.machine_epoch, stamp.incarnation);
    lane.out.varint(stamp.event);
  }
}

void ExcerptPulls::take_repair(const Source& source, const Ask& ask, Lane& /*lane*/, Reader& in) {
  if (in.empty()) return;
  const std::uint64_t epoch = source.edition.epoch;
  Excerpt excerpt{source.written_at - take_age(in), epoch, ask.key, source.machine};
  for (Excerpt::Entry& entry : excerpt.entries) {
    if (in.empty()) break;
    entry.worker = take_worker(in);
    entry.incarnation = in.step(epoch);
    entry.stamp = {in.step(epoch), in.varint()};
    if (entry.incarnation == 0 || !entry.stamp.known()) in.fail();
  }
  // An earlier copy of that machine does not speak for the workers that run there now.
  if (in.ok() && epoch >= roster_.latest_epoch(source.machine)) store(excerpt);
}

ExcerptPulls::Place* ExcerptPulls::find(WorkerId subject, MachineId machine) {
  auto* const found = std::ranges::find_if(places_, [&](const Place& one) {
    return one.subject == subject && one.machine == machine && !is_unknown(one.wanted_at);
  });
  return found != places_.end() ? found : nullptr;
}

void ExcerptPulls::store(const Excerpt& excerpt) {
  const Place* place = find(excerpt.subject, excerpt.machine);
  if (place == nullptr) return;
  context_.view.header->excerpts[place - places_.data()].edit(
      [&](Excerpt& live) { live = excerpt; });
}

void ExcerptPulls::keep_fresh(WorkerId subject, MachineId machine) {
  const Time now = context_.now;
  Place* place = find(subject, machine);
  if (place == nullptr) {
    place = std::ranges::min_element(places_, {}, &Place::wanted_at);
    if (now - place->wanted_at < kExcerptKeptFor) return;
    *place = {subject, machine};
  }
  place->wanted_at = now;
  if (now - place->asked_at < context_.tuning.answers.most_pull_age) return;
  if (machine == context_.self) {
    store(make(subject));
  } else if (roster_.is_heard(machine) && repairs_.room(Topic::excerpt) != 0) {
    repairs_.ask(machine, {Topic::excerpt, subject});
  } else {
    return;
  }
  place->asked_at = now;
}

void ExcerptPulls::tick() {
  if (!std::exchange(has_begun_, true)) {
    for (Seqlock<Excerpt>& excerpt : context_.view.header->excerpts) {
      if (excerpt.torn()) excerpt.edit([](Excerpt& torn) { torn = {}; });
    }
  }
  std::erase_if(wanted_until_, [&](const auto& entry) { return entry.second <= context_.now; });
  for (const auto& [subject, until] : wanted_until_) {
    keep_fresh(subject, roster_.machine_of(subject));
    for (const Generation& generation : context_.view.column(subject).standings.peek()) {
      // No holder that beats the last can be on its machine for want of a place.
      for (const Holding& held : std::span(generation.holders).first(Ranking::kCapacity - 1)) {
        if (held.incarnation != 0) keep_fresh(subject, roster_.machine_of(held.worker));
      }
    }
  }
}

}  // namespace hearsay
