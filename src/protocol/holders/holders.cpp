#include "protocol/holders/holders.hpp"

namespace hearsay {
namespace {

// Enough for the first one's table to have been fetched.
constexpr std::size_t kOffersAtOnce = 16;
constexpr Time kPass = 4 * kTick;  // What a review of all subjects usually takes.
// Claims are behind if nominations wait longer than the first, or two passes over all subjects take
// longer than the second.
constexpr Time kLongestPromptGap = 4 * kTick;
constexpr Time kLongestPromptPasses = 6 * kPass;
constexpr std::size_t kMostTurnedAway = 1024;
constexpr Time kReviewPause = kMillisecond;

}  // namespace

void Holders::grow() {
  doubts_.grow();
  tables_.grow();
  context_.grow_table(hesitations_);
  context_.grow_table(audits_);
  context_.grow_table(notices_);
  context_.grow_table(read_at_);
  context_.grow_table(lives_seen_);
  context_.grow_table(lost_readers_listed_);
  for (WorkerSet* set :
       {&straggling_, &earlier_, &to_restate_, &to_recall_, &risen_, &maybe_last_, &shaken_})
    set->grow(context_.columns);
  for (WorkerSet* set : {&touched_, &read_, &uninspected_}) set->grow(context_.columns, true);
}

void Holders::offer(const HolderClaim& claim) {
  if (const Holding& held = claim.holding; held.worker == claim.subject && held.event == 0) {
    return context_.view.column(claim.subject).lasting.edit([&](LastingLives& lives) {
      lives.note(claim.subject_incarnation, held.send_count);
    });
  }
  if (offers_.size() == kOffersAtOnce) place_offers();
  tables_.expect_lead(claim);
  offers_.push_back(claim);
}

void Holders::place_offers() {
  std::erase_if(offers_, [&](const HolderClaim& claim) {
    tables_.take_cue(claim);
    return tables_.place_in_lead(claim);
  });
  for (const HolderClaim& claim : offers_) tables_.expect_standings(claim.subject);
  for (const HolderClaim& claim : offers_) tables_.expect_rivals(claim.subject);
  for (const HolderClaim& claim : offers_) {
    const Holding& held = claim.holding;
    tables_.place(claim);
    if (held.worker == claim.subject) continue;
    if (!roster_.is_alive(held.worker, held.incarnation)) {
      has_unknown_holder_[claim.origin] = true;
      restate_new_lost_readers(claim.subject);
    } else if (claim.cue == Cue::none && !tables_.has_place(claim)) {
      if (turned_away_.size() >= std::min(context_.columns, kMostTurnedAway))
        turned_away_.pop_front();
      turned_away_.push_back(claim);
    }
  }
  offers_.clear();
}

void Holders::place_turned_away() {
  if (!std::exchange(is_any_shaken_, false)) return;
  std::erase_if(turned_away_, [&](const HolderClaim& claim) {
    if (!shaken_.has(claim.subject)) return false;
    if (tables_.rank(claim) != Rank::none) tables_.place(claim);
    return tables_.has_place(claim);
  });
  for (std::size_t word = 0; word < shaken_.blocks(); ++word) shaken_.drain(word, [](WorkerId) {});
}

// A hold-off is longer than the gap between a busy subject's claims, and their way here.
void Holders::review_pace() {
  const Time gap = announcement_gap(context_);
  const Time interval = std::max(interval_awaited(context_), gap);
  const Time deferral = has_previews(context_) ? context_.policy.claims.period(4 * kTick) : 0;
  hold_off_ = interval + 2 * gap + deferral;
  previewed_hold_off_ = hold_off_ + context_.tuning.answers.claim_gap_for_all;
  earlier_hold_off_ = std::min(interval, 4 * kTick) + 2 * gap;

  heard_at_.assign(1, context_.now - 4 * kTick);
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (machine.id != context_.self && roster_.is_heard(machine.id))
      heard_at_.push_back(roster_.heard_at(machine.id));
  }
  const auto middle = heard_at_.begin() + std::ssize(heard_at_) / 2;
  std::ranges::nth_element(heard_at_, middle);
  typically_heard_at_ = *middle;
}

// Every machine pays for a better runner-up, which the subject's next event makes useless.
Time Holders::runner_up_hold_off(WorkerId subject) const {
  return hold_off(subject) + static_cast<Time>(context_.fleet.machines.size()) * kMillisecond;
}

// Whether a reader here may be the subject's last, and should not wait for nominations that will
// never come. Its signs of life are compared with other machines', so that lateness here does not
// count. Hundreds of machines may have read more than the table shows, so the latest go first.
bool Holders::has_stopped(WorkerId subject) const {
  if (!read_.has(subject)) return false;
  const Time alive_at = roster_.alive_at(subject);
  const Time missed = typically_heard_at_ - alive_at;
  const Time least = context_.policy.life.period(6 * kTick);
  if (missed < least) return false;
  const std::uint32_t read_ms_ago =
      static_cast<std::uint32_t>(context_.now / kMillisecond) - read_at_[subject];
  const Time read_at = context_.now - read_ms_ago * kMillisecond;
  return missed >= least + kTick + (alive_at - read_at);
}

// A tie gives the first claim's time, since a machine that missed it must not take this for news.
Time Holders::first_learnt(WorkerId subject, Stamp stamp) {
  const Stamp best = tables_.best(subject);
  if (stamp == best) return tables_.learnt_at(subject);
  if (stamp < best) return tables_.first_reported(subject, stamp);
  return notice(subject, stamp);
}

Time Holders::notice(WorkerId subject, Stamp stamp) {
  Notice& last = notices_[subject];
  if (stamp.incarnation > last.stamp.incarnation) last.incarnation_at = context_.now;
  if (stamp > last.stamp) last = {stamp, context_.now, last.incarnation_at};
  return last.at;
}

void Holders::note_gap(Time from) {
  review_pace();
  // A boot's first agent has no worker yet. If it said that its claims were behind until it had
  // made two passes, every machine's answers would be in doubt meanwhile.
  if (is_unknown(updated_at_) && context_.identity.run == 1) passes_began_.fill(context_.now);
  from = std::max(from, updated_at_);
  // The last agent's dates are lost, and it may have been holding a claim back.
  const Time held_back = is_unknown(updated_at_) ? previewed_hold_off_ : 0;
  for (const auto& resident : residents_) {
    resident->absorb([&](WorkerId column) { touch(column); });
    // Nothing has been claimed for it since it went silent.
    const Time since = std::min(from, roster_.alive_at(resident->id)) - held_back;
    for (std::size_t index = 0; index < notices_.size(); ++index) {
      const auto subject = static_cast<WorkerId>(index);
      const Stamp known = resident->row.row().get(subject);
      if (subject == resident->id || known <= tables_.best(subject)) continue;
      if (known > notices_[subject].stamp) notices_[subject] = {known, since};
      if (context_.now >= behind_until_) gap_began_ = from;
      behind_until_ = context_.now + hold_off(subject) + kPass;
    }
  }
}

HolderClaim Holders::make_claim(WorkerId subject, Stamp stamp, Holding holding) {
  holding.event = stamp.event;
  holding.set_since(first_learnt(subject, stamp));
  return {subject, stamp.incarnation, holding};
}

// All that this machine's workers could claim about the subject, the strongest first. A worker that
// has read nothing is left out if it knows the bar's incarnation, and no more than the bar.
void Holders::gather(WorkerId subject, bool with_readings, Stamp bar) {
  candidates_.clear();
  for (const auto& resident : residents_) {
    if (with_readings) resident->mailbox.expect_readings(subject);
  }
  for (const auto& resident : residents_) {
    effort_ += with_readings ? 3 : 1;
    const Incarnation incarnation = resident->permit().incarnation;
    const Stamp known = resident->row.row().get(subject);
    if (!known.known() || resident->id == subject || !roster_.is_alive(resident->id, incarnation))
      continue;
    const auto add = [&](Stamp stamp, std::uint64_t send_count) {
      candidates_.push_back(make_claim(subject, stamp, {incarnation, 0, send_count, resident->id}));
    };
    const Contact& contact = resident->mailbox.contact(subject);
    std::uint64_t send_count = 0;
    for (const auto* latch :
         {&contact.read_earlier.before_last, &contact.read_earlier.last, &contact.read}) {
      if (!with_readings) break;
      const Reading read = latch->load();
      const Stamp stamp{read.mark.incarnation, read.event};
      if (read.reader != incarnation || !stamp.known() || stamp > known) continue;
      if (stamp.incarnation == known.incarnation) {
        send_count = read.send_count;
      } else {
        add(stamp, read.send_count);
      }
    }
    if (send_count != 0 || known.incarnation != bar.incarnation || known > bar)
      add(known, send_count);
  }
  std::ranges::sort(candidates_, std::greater{}, [](const HolderClaim& claim) {
    return std::tuple(claim.subject_incarnation, claim.holding.event, claim.holding.send_count,
                      WorkerId(claim.holding.worker));
  });
}

// A claim that nobody asked for is counted once for each machine that must read it. Without a
// bound, late nominations would set off a flood that makes them later still.
void Holders::pay_to_volunteer() {
  context_.budgets.claims.spend(static_cast<double>(context_.fleet.machines.size()));
}

void Holders::restate_later(WorkerId subject) {
  if (to_restate_.has(subject)) return;
  to_restate_.add(subject);
  const Time delay = context_.policy.claims.period(context_.tuning.answers.restate_after);
  restatements_.emplace_back(context_.now + delay, subject);
}

void Holders::restate_those_due() {
  while (!restatements_.empty() && restatements_.front().first <= context_.now && may_volunteer()) {
    const WorkerId subject = restatements_.front().second;
    restatements_.pop_front();
    to_restate_.remove(subject);
    const std::size_t before = outgoing_.size();
    list_standing(subject, outgoing_);
    list_lost_readers(subject, outgoing_);
    for (std::size_t index = before; index < outgoing_.size(); ++index) pay_to_volunteer();
  }
}

// Whether the table has gone long enough without this claim.
bool Holders::is_ripe(const HolderClaim& claim, Rank rank) const {
  if (is_waking()) return false;
  const Tables::Progress& progress = tables_.progress(claim.subject);
  const bool is_newest = claim.subject_incarnation >= tables_.of(claim.subject)[0].incarnation;
  Time still_for = context_.now - progress.improved_at[is_newest ? 0 : 1];
  // A table had no cause to move before its subject started. Messages tell a large fleet of that
  // sooner than the nominated claim does, and every machine would speak up.
  if (has_previews(context_) &&
      claim.subject_incarnation > tables_.of(claim.subject)[0].incarnation)
    still_for = std::min(still_for, context_.now - notices_[claim.subject].incarnation_at);
  // Each restart of a crash loop would begin the wait anew.
  if (claim.subject_incarnation < tables_.of(claim.subject)[1].incarnation) return true;
  const bool is_earlier =
      !is_newest || claim.subject_incarnation < roster_.life(claim.subject).incarnation;
  if (rank == Rank::runner_up) {
    return still_for >= runner_up_hold_off(claim.subject) ||
           (is_earlier && still_for >= claim_patience(context_.columns));
  }
  if (is_earlier) return still_for >= earlier_hold_off_;
  if (rank == Rank::outsider)
    return std::max(still_for, context_.now - progress.narrow_since) >= hold_off_;
  // An earlier incarnation's signs of life say nothing of this one.
  return still_for >= hold_off(claim.subject) ||
         (claim.subject_incarnation <= roster_.life(claim.subject).incarnation &&
          has_stopped(claim.subject));
}

// Many machines may have a runner-up.
bool Holders::is_my_turn(WorkerId subject) {
  const Tables::Progress& progress = tables_.progress(subject);
  const Time since = progress.narrow_since != 0 ? progress.narrow_since : progress.improved_at[0];
  Hesitation& hesitation = hesitations_[subject];
  if (std::exchange(hesitation.since, since) != since) hesitation.count = 0;
  return context_.takes_turn(hesitation.count);
}

// A channel keeps its order across incarnations, so none of them will then read an earlier one.
bool Holders::have_all_read_current(WorkerId subject) const {
  return std::ranges::all_of(residents_, [&](const auto& resident) {
    return resident->id == subject ||
           !roster_.is_alive(resident->id, resident->permit().incarnation) ||
           resident->mailbox.contact(subject).read.load().mark.incarnation >=
               roster_.life(subject).incarnation;
  });
}

void Holders::volunteer(const HolderClaim& claim) {
  tables_.place(claim);
  outgoing_.push_back(claim);
  pay_to_volunteer();
}

// Returns whether anything is left that may have to be claimed later.
bool Holders::consider(WorkerId subject) {
  audit(subject);
  const Tables::Progress& progress = tables_.progress(subject);
  const bool is_busy =
      context_.now - progress.improved_at[0] < hold_off(subject) && !has_stopped(subject);
  const bool for_earlier = earlier_.has(subject);
  if (is_busy && progress.narrow_since == 0 && !for_earlier) {
    // This machine may have to make the next claim, and say since when it knows. The subject's
    // agent allows for no longer a delay than this, however far apart claims usually are.
    if (context_.now - progress.improved_at[0] <= 2 * kPass) return true;
    for (const auto& resident : residents_) {
      if (resident->id != subject) notice(subject, resident->row.row().get(subject));
    }
    return true;
  }
  tables_.settle(subject);
  earlier_.remove(subject);
  if (for_earlier && have_all_read_current(subject)) straggling_.remove(subject);
  const bool winners_only = progress.narrow_since == 0 &&
                            context_.now - progress.improved_at[0] < runner_up_hold_off(subject);
  gather(subject, read_.has(subject), winners_only ? tables_.best(subject) : tables_.bar(subject));
  bool left = false;
  std::optional<bool> my_turn;
  for (const HolderClaim& candidate : candidates_) {
    Rank rank = tables_.rank(candidate);
    if (rank == Rank::none) continue;
    // A receiver that is never nominated may always be ahead of a busy subject's table.
    if (rank == Rank::top && is_busy && progress.narrow_since != 0 && tables_.widens(candidate))
      rank = Rank::outsider;
    const bool ripe = is_ripe(candidate, rank);
    if (ripe && rank != Rank::top && !my_turn) my_turn = is_my_turn(subject);
    if (!ripe || (rank != Rank::top && !my_turn.value_or(false)) || !may_volunteer()) {
      left = true;
      if (for_earlier && candidate.subject_incarnation < roster_.life(subject).incarnation)
        earlier_.add(subject);
      continue;
    }
    volunteer(candidate);
    has_news_ |= rank == Rank::top;
  }
  if (read_.has(subject)) left |= claim_lost_readings(subject, is_busy);
  if (!left) read_.remove(subject);
  return left || winners_only;
}

void Holders::inspect(WorkerId subject) {
  effort_ += 2;
  const LifeRecord& life = roster_.life(subject);
  const auto current = static_cast<std::uint32_t>(life.incarnation);
  const std::uint32_t seen = std::exchange(lives_seen_[subject], current);
  const bool is_shaken = tables_.inspect(subject);
  const Standings& standings = tables_.of(subject);
  const bool has_earlier =
      life.restarts != 0 || (seen != 0 && seen != current) || standings[1].incarnation != 0 ||
      (standings[0].incarnation != 0 && standings[0].incarnation < life.incarnation);
  const bool restarted = has_earlier && seen != current;
  if (has_earlier && (restarted || is_shaken)) straggling_.add(subject);
  if (restarted || is_shaken) note_reading(subject);
  if (tables_.progress(subject).doubt_fades_at != 0) uninspected_.add(subject);
  if (tables_.take_need_of_recall(subject)) to_recall_.add(subject);
  restate_new_lost_readers(subject);
  if (!is_shaken) return;
  audits_[subject].due_at = 0;
  shaken_.add(subject);
  is_any_shaken_ = true;
  restate_later(subject);
}

void Holders::review(std::size_t word) {
  uninspected_.drain(word, [&](WorkerId subject) { inspect(subject); });
  touched_.drain(word, [&](WorkerId subject) {
    if (consider(subject)) touched_.add(subject);
  });
}

void Holders::update() {
  updated_at_ = context_.now;
  place_offers();
  if (context_.now < next_due()) return;
  for (effort_ = 0; words_due_ != 0 && effort_ < context_.tuning.answers.review_effort;
       --words_due_) {
    if (!may_volunteer()) {
      words_due_ = 0;
      return;
    }
    next_word_ = (next_word_ + 1) % touched_.blocks();
    if (next_word_ == 0) passes_began_ = {context_.now, passes_began_[0]};
    review(next_word_);
  }
  review_at_ = context_.now + kReviewPause;
}

Time Holders::claimed_until() const {
  Time until = context_.now < behind_until_ ? gap_began_ : context_.now;
  if (const Time gap = announcement_gap(context_); gap > kLongestPromptGap)
    until = std::min(until, context_.now - 2 * gap);
  if (context_.now - passes_began_[1] > kLongestPromptPasses)
    until = std::min(until, passes_began_[1]);
  return until;
}

// A holder that is lost or in doubt leaves a place in any table, and one of this machine's that
// starts or comes back may deserve one.
void Holders::follow_roster() {
  const std::uint64_t version = roster_.version() + doubts_.version();
  if (roster_version_ == version ||
      context_.now - all_touched_at_ < context_.policy.claims.period(100 * kMillisecond)) {
    return;
  }
  roster_version_ = version;
  all_touched_at_ = context_.now;
  uninspected_.add_all();
  const std::uint64_t revivals = roster_.revivals_here() + doubts_.cleared_here();
  if (std::exchange(revivals_, revivals) == revivals) return;
  touched_.add_all();
  read_.add_all();
  std::ranges::fill(lives_seen_, 0);
}

std::size_t Holders::words_per_tick() const {
  return std::max(std::min<std::size_t>(touched_.blocks(), 8), (touched_.blocks() + 3) / 4);
}

// A starved machine takes seconds over a pass. Other machines soon learn all that it knows, but no
// other can name its readers. So a subject that has stopped gets one look at the usual pace.
void Holders::review_last_readings() {
  for (std::size_t left = words_per_tick(); left != 0 && may_volunteer(); --left) {
    next_read_word_ = (next_read_word_ + 1) % maybe_last_.blocks();
    maybe_last_.drain(next_read_word_, [&](WorkerId subject) {
      if (!has_stopped(subject)) return maybe_last_.add(subject);
      if (consider(subject)) touched_.add(subject);
    });
  }
}

void Holders::tick() {
  if (touched_.blocks() == 0) return;
  admit_dropped_readings();
  review_pace();
  if (context_.policy.claims.is_shed()) review_last_readings();
  if (++ticks_ % context_.policy.claims.factor != 0) return;
  stand_in_for_previews();
  if (ticks_ % (2 * announcement_gap(context_) / kTick) == 0) review_doubts();
  place_turned_away();
  follow_roster();
  words_due_ = std::min(words_due_ + words_per_tick(), touched_.blocks());
  restate_those_due();
  if (ticks_ % (2 * announcement_gap(context_) / kTick) != 0) return;
  claim_forgotten();
  make_recalls();
}

}  // namespace hearsay
