#include "client/inquiry.hpp"

#include "base/prefetch.hpp"

namespace hearsay {
namespace {

// From a loss until every machine has offered what it has for the place, and until that is here.
constexpr Time kOfferTime = 700 * kMillisecond;
constexpr Time kRefillTime = kSecond;

}  // namespace

Inquiry::Inquiry(View view, std::size_t asker, std::span<const WorkerId> exclude, Time now,
                 const WantRows& want_rows)
    : view_(view),
      asker_(asker),
      exclude_(exclude),
      want_rows_(want_rows),
      now_(now),
      as_of_(view.header->pulse.load().as_of(now)),
      threshold_(view.header->silence_threshold.load(std::memory_order_relaxed)),
      claims_as_of_(view.header->claims_as_of.load(std::memory_order_acquire)),
      has_doubts_(now < view.header->doubts_until.load(std::memory_order_acquire)),
      columns_(view.column_count()),
      has_machines_behind_(view.header->machines_behind.load(std::memory_order_relaxed) != 0),
      lacks_previews_(view.header->lacks_previews.load(std::memory_order_relaxed)) {
  const Time as_of = view.header->unheard_claims_as_of.load(std::memory_order_acquire);
  lacks_claims_ = as_of != 0 && now - as_of >= kMostLag;
}

// Only the address is taken, so a torn id does no harm.
void Inquiry::expect_lives(std::span<const Holding> holdings) const {
  for (const Holding& held : holdings) {
    const std::size_t p = std::min<std::size_t>(held.worker, columns_ - 1);
    prefetch_line(
        reinterpret_cast<const std::byte*>(&view_.groups[p / kBlockCells].vitals[p % kBlockCells]));
  }
}

// Returns false if its worker is lost.
bool Inquiry::enter(const Holding& held, Evidence& evidence) const {
  if (held.incarnation == 0) return true;
  const bool runs = is_running(held.worker, held.incarnation);
  if (held.send_count > evidence.lost_reader.send_count && (!runs || view_.is_retired(held.worker)))
    evidence.lost_reader = held;
  if (!runs) return false;
  const bool may_be_named =
      view_.is_member(held.worker) && held.worker != asker_ && !is_excluded(held.worker);
  (may_be_named ? evidence.field : evidence.left_out)
      .add({held.incarnation, held.event, held.send_count, held.since(),
            static_cast<WorkerId>(held.worker), view_.vitals(held.worker).machine.load()});
  return true;
}

// For the holder of a preview, whose fate no agent follows.
bool Inquiry::was_just_lost(const Holding& lost) const {
  if (lost.worker >= columns_) return false;
  const LifeRecord life = view_.column(lost.worker).life.load();
  const bool has_ended = life.incarnation != lost.incarnation || life.phase != Phase::running;
  const Time alive_at = view_.alive_at(lost.worker) + view_.transit(life.machine);
  const Time lost_at = has_ended ? life.last_end_at : alive_at + threshold_;
  return as_of_ - lost_at < kRefillTime;
}

void Inquiry::read(const Generation& generation, const Preview& preview, Evidence& evidence) const {
  evidence.field.start(generation.incarnation);
  evidence.left_out.start(generation.incarnation);
  evidence.lost_reader = {};
  evidence.ceiling = generation.best_event;
  evidence.lost_floor = generation.lost_floor;
  evidence.lost_at = generation.lost_at();
  evidence.has_unnoticed_loss = false;
  evidence.has_doubted = generation.has_doubted || has_doubts_;
  if (generation.incarnation == 0) return;
  const Lead& lead = evidence.lead;
  expect_lives(lead.winners);
  expect_lives(generation.holders);
  const bool has_lead = lead.best.incarnation == generation.incarnation;
  if (has_lead) evidence.ceiling = std::max(evidence.ceiling, lead.best.event);
  if (preview.subject_incarnation == generation.incarnation) {
    evidence.has_unnoticed_loss = !enter(preview.holding, evidence) &&
                                  preview.holding.event > evidence.ceiling &&
                                  was_just_lost(preview.holding);
    evidence.ceiling = std::max(evidence.ceiling, preview.holding.event);
  }
  for (const Holding& held : lead.winners)
    evidence.has_unnoticed_loss |= has_lead && !enter(held, evidence);
  unsigned noticed = generation.lost_places;
  for (const Holdings* list : {&generation.holders, &generation.readers}) {
    for (const Holding held : *list) {
      evidence.has_unnoticed_loss |= !enter(held, evidence) && (noticed & 1) == 0;
      noticed >>= 1;
    }
  }
  enter(Holding(generation.lost_reader), evidence);
}

// Other machines offer their holders only once they have seen the loss.
bool Inquiry::is_refilling(const Evidence& evidence) const {
  return evidence.has_unnoticed_loss || as_of_ - evidence.lost_at < kRefillTime ||
         (!is_unknown(evidence.lost_at) && claims_as_of_ < evidence.lost_at + kOfferTime);
}

// No later event will make up for a last claim that is late.
bool Inquiry::awaits_last_claims(WorkerId subject, Incarnation incarnation) const {
  if (!has_machines_behind_) return false;
  const LifeRecord life = view_.column(subject).life.load();
  const bool is_earlier = incarnation != 0 && incarnation < life.incarnation;
  if (life.incarnation == 0 || (!is_earlier && is_running(subject, life.incarnation))) return false;
  const Time ended_at = is_earlier ? life.last_end_at : view_.alive_at(subject);
  return claims_as_of_ < ended_at + kOfferTime;
}

bool Inquiry::is_beaten_by_unlisted(const Evidence& evidence) const {
  return std::ranges::any_of(evidence.left_out.entries(), [&](const Candidate& one) {
    return is_unlisted(one.worker, one.incarnation) &&
           (one.event > evidence.field.most(&Candidate::event) ||
            one.send_count > evidence.field.most(&Candidate::send_count));
  });
}

// Nobody knew a later event before the winner's was first learnt.
void Inquiry::admit_lag(Field& field, Time most) const {
  if (field.size() == 0) return;
  const Time since = field.order_by(kKnowledge)[0]->since;
  field.least_age = std::max(field.least_age, Duration(std::min(most, now_ - since)));
}

// A holder that is missing from the tables has at most `floor`. Returns whether none has more than
// the field's best. A row that has moved on to a later incarnation cannot say.
bool Inquiry::reach_floor(WorkerId subject, Field& field, std::uint64_t floor,
                          Machines machines) const {
  if (field.most(&Candidate::event) >= floor) return true;
  const Search search = search_matrix(subject, field, machines);
  return field.most(&Candidate::event) >= floor ||
         (search.is_recent && search.newest <= field.incarnation());
}

bool Inquiry::rules_out_others(WorkerId subject, Field& field) const {
  const Search search = search_matrix(subject, field);
  return search.is_recent && search.newest <= (field.size() != 0 ? field.incarnation() : 0);
}

// The workers that are left out may have kept others from a place.
bool Inquiry::make_up_for_left_out(WorkerId subject, Evidence& evidence) const {
  constexpr std::size_t kPlaces = Ranking::kCapacity;
  Field& field = evidence.field;
  Field& all = evidence.left_out;
  for (const Candidate& one : field.entries()) all.add(one);
  if (all.size() < kPlaces) return true;
  const MachineId home = view_.vitals(subject).machine.load();
  const Field::Order all_in_order = all.order_by(kKnowledge);
  const auto holders = std::span(all_in_order).first(all.size());
  const Field::Order in_order = field.order_by(kKnowledge);
  const auto named = std::span(in_order).first(field.size());

  std::array<MachineId, Field::kCapacity> machines{};
  std::ranges::transform(holders, machines.begin(), &Candidate::machine);
  const std::size_t exact =
      evidence.has_doubted ? kLeastExact : count_exact(std::span(machines).first(all.size()), home);
  const std::uint64_t floor = holders[exact - 1]->event;
  const auto is_away = [&](const Candidate* one) { return one->machine != home; };
  const auto away = holders.subspan(std::ranges::find_if(holders, is_away) - holders.begin());
  if (field.most(&Candidate::event) >= floor && find_outside_holder(named, home) == named.size() &&
      find_outside_holder(away, home) != away.size()) {
    find_outsider(subject, named.empty() ? home : named[0]->machine, field);
  }
  // Any answer about a subject that goes on may lag.
  const bool is_recent = !named.empty() && now_ - named[0]->since < kMostLag &&
                         is_running(subject, field.incarnation());
  // One that is above an entry, and yet has no place, is on the subject's machine or on that of a
  // better one. Otherwise it would have taken the place that was saved.
  const std::uint64_t best = named.empty() ? 0 : named[0]->event;
  const auto better = static_cast<std::size_t>(
      std::ranges::count_if(holders, [&](const Candidate* one) { return one->event > best; }));
  const bool is_narrow = !named.empty() && better < kPlaces && !evidence.has_doubted;
  if (is_narrow) machines[better] = home;
  if (!reach_floor(subject, field, floor, std::span(machines).first(is_narrow ? better + 1 : 0))) {
    if (!is_recent) return false;
    admit_lag(field, kMostLag);
  }
  // Rows have no send counts. If readers are in doubt, the last place may be saved for an heir.
  const Field::Order readers = all.order_by(kReading);
  return readers[kPlaces - 1]->send_count == 0 ||
         field.most(&Candidate::send_count) >=
             readers[kPlaces - (evidence.has_doubted ? 2 : 1)]->send_count;
}

// Two machines whose holders tie may each have left the place of a lost one to the other.
void Inquiry::replace_outsider(WorkerId subject, Field& field) const {
  const Field::Order order = field.order_by(kKnowledge);
  const auto named = std::span(order).first(field.size());
  if (!named.empty() &&
      find_outside_holder(named, view_.vitals(subject).machine.load()) == named.size())
    find_outsider(subject, named[0]->machine, field);
}

bool Inquiry::prove(WorkerId subject, Evidence& evidence) const {
  Field& field = evidence.field;
  const Time quiet_for = now_ - evidence.lead.learnt_at;
  // A subject with a recent event may have later ones, of which only previews would tell.
  if (lacks_previews_ && quiet_for < 2 * kUnpreviewedLag)
    field.least_age = Duration(kUnpreviewedLag);
  // A machine that is heard so late may have a better holder than any that is named.
  const bool lacks_late_claims = has_machines_behind_ && now_ - claims_as_of_ >= kMostLag;
  if (lacks_late_claims) {
    const Duration lag = claims_as_of_ != 0 ? age_of(claims_as_of_, now_) : kUnknownAge;
    field.least_age = std::max(field.least_age, lag);
  }
  const bool is_below_last =
      evidence.has_lost_reader() ||
      evidence.left_out.most(&Candidate::send_count) > field.most(&Candidate::send_count);
  const bool has_all = (evidence.left_out.size() == 0 || make_up_for_left_out(subject, evidence)) &&
                       reach_floor(subject, field, evidence.lost_floor);
  if (!is_unknown(evidence.lost_at)) replace_outsider(subject, field);
  const bool is_below_best = field.most(&Candidate::event) < evidence.ceiling;
  // In a large fleet, the runners-up of a busy subject may lag by more than `kMostLag`.
  const Time patience = claim_patience(columns_);
  if (const Time lag = 2 * patience + kOfferTime;
      is_below_best && patience > kLeastClaimPatience && quiet_for < lag) {
    admit_lag(field, lag);
  }
  // Workers may forget what they have read of one that is retired, and then fill no place again.
  // A machine that has booted since sees only that there are no readers.
  const bool lacks_readers = !view_.is_member(subject) &&
                             ((is_below_last && !is_unknown(evidence.lost_at)) ||
                              (evidence.ceiling != 0 && field.most(&Candidate::send_count) == 0) ||
                              view_.column(subject).lasting.copy().has_lost_readings);
  // An empty answer has no age in which to admit that.
  if (lacks_late_claims && field.size() == 0) return false;
  return has_all && !lacks_readers && !lacks_claims_ && !is_beaten_by_unlisted(evidence) &&
         !((is_below_best || is_below_last) && is_refilling(evidence)) &&
         !awaits_last_claims(subject, field.incarnation());
}

}  // namespace hearsay
