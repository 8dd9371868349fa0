// The part of `Clerk` that keeps standings proven: by ceilings where it can, and else by canvasses.
#include "protocol/holders/clerk.hpp"
#include "protocol/liveness/own_pulse.hpp"

namespace hearsay {
namespace {

// A ceiling of these ages calls for a canvass: the winner's, and that of the last runner-up.
constexpr Time kWinnerOverdue = kSecond;
constexpr Time kRunnerUpOverdue = 1200 * kMillisecond;
constexpr Time kBusyWithin = 300 * kMillisecond;
// By then the receiver of a last message has claimed it, unless it is behind or lost.
constexpr Time kLastClaimDue = 150 * kMillisecond;
// The least time between a subject's canvasses: if urgent, while a client asks, and otherwise.
constexpr Time kUrgentGap = 100 * kMillisecond;
constexpr Time kKeenGap = 200 * kMillisecond;
constexpr Time kCalmGap = 600 * kMillisecond;
// Looking up one subject in so many workers costs about as much as asking a machine.
constexpr std::size_t kLookUpsPerAsk = 500;
// An exact question has a client waiting for it, and may cost so many times as much.
constexpr Time kExactAllowance = 8;

// A canvass begins with a look at each of its subjects in each worker here.
constexpr std::size_t kMostLooksToBegin = kMostCanvassed * 128;
// A deputy for many machines has thousands, which then take turns.
constexpr std::size_t kMostWeighed = 512;

// Long enough for the next to come, after a burst has used up the budget.
Time canvass_lasts(Time cycle) { return std::max(kCeilingLasts, kSecond + 3 * cycle); }

}  // namespace

// The time is from before the loads, so the worker had got no further by then.
void Clerk::take_step(Resident& resident) const {
  Trail& trail = resident.trail;
  const Incarnation incarnation = resident.permit().incarnation;
  if (std::exchange(trail.incarnation, incarnation) != incarnation) trail.steps = {};
  const Stamp stamp = resident.mailbox.header->stamp.load();
  if (incarnation == 0 || stamp.incarnation != incarnation) return;
  if (trail.steps[0].at - trail.steps[1].at >= 3 * kTick)
    std::shift_right(trail.steps.begin(), trail.steps.end(), 1);
  trail.steps[0] = {stamp.event, resident.mailbox.header->sends.load(), context_.now};
}

void Clerk::vouch(Resident& resident) {
  take_step(resident);
  Trail& trail = resident.trail;
  Standings& standings = tables_.load(resident.id);
  for (Generation& generation : standings.kept()) {
    const auto cap = [&](Proof& proof, Measure value, std::uint64_t Trail::Step::*part) {
      if (generation.incarnation == trail.ended) proof.ceilings[0] = {trail.end.*part, kEndOfTime};
      if (generation.incarnation != trail.incarnation) return;
      const Ladder ladder = tables_.ladder(generation, value);
      const std::size_t last =
          std::clamp<std::size_t>(ladder.rungs.size(), 1, Ranking::kCapacity) - 1;
      for (const auto& [index, rank] : {std::pair<std::size_t, std::size_t>{0, 0}, {1, last}}) {
        if (const Ceiling found = trail.ceiling(part, ladder.at(rank)); !is_unknown(found.at))
          proof.ceilings[index] = found;
      }
    };
    cap(generation.events, &event_held, &Trail::Step::event);
    cap(generation.sends, &send_read, &Trail::Step::sends);
    if (generation.incarnation != trail.ended) continue;
    generation.successor = trail.incarnation;
    trail.ended = 0;
    note_change(resident.id, Tables::kAnyChange, true);
  }
  if (resident.permit().hosted && trail.incarnation != 0 &&
      !context_.stays.is_over(resident.id, trail.incarnation) &&
      standings.generations[0].incarnation == trail.incarnation) {
    standings.newest = trail.incarnation;
    standings.newest_at = context_.now;
  }
  tables_.store(resident.id);
}

std::uint32_t Clerk::digest_losses(WorkerId subject, Standings& standings) const {
  std::uint64_t sum = roster_.is_alive(subject, standings.generations[0].incarnation) ? 1 : 0;
  for (const Generation& generation : standings.kept()) {
    sum = sum * 31 + generation.incarnation;
    for (const Holding& holding : generation.listed()) {
      if (holding.worker < context_.columns &&
          !roster_.is_alive(holding.worker, holding.incarnation))
        sum = sum * 31 + holding.worker + 1;
    }
  }
  return static_cast<std::uint32_t>(sum);
}

Clerk::Need Clerk::need_of(WorkerId subject, const Watched& watched, Time cycle) {
  const Time now = context_.now;
  Standings& standings = tables_.load(subject);
  const bool has_canvass = has_own_canvass(standings) &&
                           context_.view.trusts(standings.canvass, now + kSecond + cycle / 2);
  const bool has_new_loss = digest_losses(subject, standings) != watched.losses;
  // Only a canvass shows that nobody knows of an incarnation which is not kept.
  Need need = !watched.wants_earlier ? Need::none : has_canvass ? Need::some : Need::urgent;
  const auto weigh = [&](bool is_capped, bool is_deep, bool is_floored) {
    const bool is_urgent = !is_capped && (!has_canvass || (has_new_loss && !is_floored));
    need = std::max(need, is_urgent              ? Need::urgent
                          : is_capped && is_deep ? Need::none
                                                 : Need::some);
  };
  const Resident* resident = residents_.find(subject);
  // A busy subject's runners-up may lag. They do when the fleet is short of CPU, and a canvass
  // would then add to every machine's work.
  const bool spares_canvass = resident != nullptr && now - resident->trail.left_at < kBusyWithin &&
                              (context_.policy.claims.is_shed() || context_.turn.is_behind(now));
  const Generation& newest = standings.generations[0];
  weigh(newest.incarnation != 0 && standings.newest == newest.incarnation &&
            now - standings.newest_at < kWinnerOverdue,
        true, true);
  for (const Generation& generation : standings.kept()) {
    const bool runs = roster_.is_alive(subject, generation.incarnation);
    const bool is_wide = tables_.is_wide(subject, generation);
    bool has_holder = false;
    for (const auto& [proof, value] :
         {std::pair(&generation.events, &event_held), {&generation.sends, &send_read}}) {
      const Ladder ladder = tables_.ladder(generation, value);
      has_holder |= !ladder.rungs.empty();
      if (value == &event_held && ladder.at(0) < generation.holdings[0].event)
        weigh(false, false, false);
      if (context_.view.floor_of(*proof, standings.canvass) > std::max(proof->floor, ladder.at(0)))
        need = Need::urgent;
      weigh(proof->capped_at(ladder.at(0)) >
                now - (runs && resident != nullptr ? kWinnerOverdue : kLastClaimDue),
            (runs && spares_canvass) ||
                (is_wide &&
                 proof->capped_at(ladder.at(Ranking::kCapacity - 1)) > now - kRunnerUpOverdue),
            runs && proof->floor <= ladder.at(0));
    }
    if (has_holder && !watched.wants_earlier) break;
  }
  return need;
}

std::size_t Clerk::most_canvassed() const {
  return std::min(kMostCanvassed, kMostLooksToBegin / std::max<std::size_t>(residents_.size(), 1));
}

// The time in which the budget pays for such a canvass.
Time Clerk::cost_of(std::size_t machines, std::size_t subjects) const {
  const std::size_t rounds = (subjects + most_canvassed() - 1) / most_canvassed();
  return static_cast<Time>(rounds * machines + subjects * context_.columns / kLookUpsPerAsk) *
         context_.tuning.answers.canvass_time_per_ask;
}

// Canvasses that can wait leave enough of the budget for a few that cannot.
void Clerk::plan_canvasses() {
  const Time now = context_.now;
  const Time cycle = cost_of(context_.fleet.machines.size(), watched_.size());
  if (watched_.empty() || !canvasses_.has_room() || paid_at_ - now > 4 * cycle) return;
  std::vector<std::tuple<bool, Time, WorkerId>> due;
  auto next = watched_.upper_bound(last_weighed_);
  for (std::size_t left = std::min(watched_.size(), kMostWeighed); left != 0; --left, ++next) {
    if (next == watched_.end()) next = watched_.begin();
    const auto& [subject, watched] = *next;
    last_weighed_ = subject;
    const Time since = now - watched.canvassed_at;
    if (since < kUrgentGap) continue;
    // While one machine holds up a canvass, another still finds what the rest have.
    const Need need = std::min(need_of(subject, watched, cycle),
                               canvasses_.is_asking_about(subject) ? Need::some : Need::urgent);
    if (need != Need::none) due.emplace_back(need != Need::urgent, watched.canvassed_at, subject);
  }
  const auto is_worth_one = [&](const auto& entry) {
    const auto [can_wait, last_at, subject] = entry;
    const bool is_keen = watched_[subject].is_keen && !context_.policy.claims.is_shed();
    return !can_wait ||
           (paid_at_ - now <= cycle && now - last_at >= (is_keen ? kKeenGap : kCalmGap));
  };
  if (std::ranges::none_of(due, is_worth_one)) return;
  // The others come along for next to nothing.
  std::ranges::sort(due);
  std::vector<Canvasses::Subject> subjects;
  for (const auto& [can_wait, last_at, subject] :
       std::span(due).first(std::min(due.size(), most_canvassed()))) {
    Standings& standings = tables_.load(subject);
    subjects.push_back({subject, begins_recall(subject) || !has_own_canvass(standings)});
    watched_[subject].canvassed_at = now;
    if (!canvasses_.is_asking_about(subject))
      watched_[subject].losses = digest_losses(subject, standings);
  }
  const std::size_t asked = canvasses_.begin(subjects, canvass_lasts(cycle), false);
  paid_at_ = std::max(paid_at_, now) + cost_of(asked, subjects.size());
}

// Whether a canvass that begins now must ask what other machines' tables have of the subject.
bool Clerk::begins_recall(WorkerId subject) {
  return !canvasses_.is_asking_about(subject) && to_recall_.erase(subject) != 0;
}

// Only other machines know what became of a worker before this one booted, or before it came here.
void Clerk::recall() {
  const Time now = context_.now;
  if (!context_.ready() || !own_pulse(context_).is_reliable_in_view(now)) return;
  for (const auto& resident : residents_) {
    if (resident->testimony.needs_recall() && !canvasses_.is_recalling(resident->id))
      to_recall_.insert(resident->id);
  }
  if (to_recall_.empty() || now < recall_at_) return;
  std::vector<Canvasses::Subject> subjects;
  for (const WorkerId subject : std::set(to_recall_)) {
    if (subjects.size() < most_canvassed() && begins_recall(subject))
      subjects.push_back({subject, true});
  }
  if (subjects.empty()) return;
  const std::size_t asked = canvasses_.begin(subjects, canvass_lasts(0), false);
  // The rest follow at the next tick.
  if (subjects.size() < most_canvassed()) recall_at_ = now + cost_of(asked, subjects.size());
}

void Clerk::canvass_soon(WorkerId subject) {
  if (exact_.size() < kMostCanvassed && std::ranges::count(exact_, subject) == 0)
    exact_.push_back(subject);
}

void Clerk::plan_exact_canvass() {
  const Time now = context_.now;
  const Time cycle = cost_of(context_.fleet.machines.size(), 1);
  if (exact_.empty() || exact_paid_at_ - now > cycle / kExactAllowance ||
      !canvasses_.has_room_to_show())
    return;
  std::vector<Canvasses::Subject> subjects;
  for (const WorkerId subject : std::exchange(exact_, {})) subjects.push_back({subject, true});
  const std::size_t asked = canvasses_.begin(subjects, canvass_lasts(cycle), true);
  exact_paid_at_ =
      std::max(exact_paid_at_, now) + cost_of(asked, subjects.size()) / kExactAllowance;
}

}  // namespace hearsay
