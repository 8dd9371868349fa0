#include "protocol/answers/holders.hpp"

namespace hearsay {
namespace {

constexpr std::uint64_t kAll = ~std::uint64_t{0};
// Enough for the first one's table to have been fetched.
constexpr std::size_t kOffersAtOnce = 16;
// A review stops for a while after about 50 microseconds.
constexpr std::size_t kMostEffort = 512;
constexpr Time kReviewPause = kMillisecond;
constexpr std::size_t kMostRepeats = 128;  // In one tick.
constexpr Time kSecondRepeat = 16 * kTick;

}  // namespace

void Holders::grow() {
  doubts_.grow();
  tables_.grow();
  hesitations_.reserve(context_.plan.max_columns);
  hesitations_.resize(context_.columns);
  restarts_seen_.reserve(context_.plan.max_columns);
  restarts_seen_.resize(context_.columns);
  for (auto* set : {&straggling_, &earlier_}) set->resize(blocks_for(context_.columns));
  for (auto* set : {&touched_, &read_, &uninspected_})
    set->resize(blocks_for(context_.columns), kAll);
}

void Holders::touch(const Raised& raised) {
  if (raised.count == 0) return;
  for (std::size_t block = 0; block < raised.masks.size(); ++block)
    touched_[block] |= raised.masks[block];
}

void Holders::nominate(WorkerId subject) {
  if (std::ranges::find(nominated_, subject) == nominated_.end()) nominated_.push_back(subject);
}

void Holders::offer(const HolderClaim& claim) {
  if (offers_.size() == kOffersAtOnce) place_offers();
  tables_.expect(claim);
  offers_.push_back(claim);
}

void Holders::place_offers() {
  for (const HolderClaim& claim : offers_) tables_.expect_rivals(claim.subject);
  for (const HolderClaim& claim : offers_) tables_.place(claim);
  offers_.clear();
}

// Longer than the gap between a busy subject's nominations, and their way here.
Time Holders::hold_off() const {
  const Time gap = announcement_gap(context_);
  return std::max(context_.view.header->event_resolution.load(std::memory_order_relaxed), gap) +
         2 * gap;
}

// Every machine pays for a better runner-up, which the subject's next event makes useless.
Time Holders::runner_up_hold_off() const {
  return hold_off() + static_cast<Time>(context_.fleet.machines.size()) * kMillisecond;
}

// All that this machine's workers could claim about the subject, the strongest first. A worker that
// has read nothing is left out if it knows the bar's incarnation, and no more than the bar.
void Holders::gather(WorkerId subject, bool with_readings, Stamp bar) {
  candidates_.clear();
  for (const auto& resident : residents_) {
    effort_ += with_readings ? 3 : 1;
    const Incarnation incarnation = resident->grant().incarnation;
    const Stamp known = resident->row.row().get(subject);
    if (!known.known() || resident->id == subject || !roster_.is_alive(resident->id, incarnation))
      continue;
    const auto add = [&](Stamp stamp, std::uint64_t send_count) {
      // A machine that missed the first claim to an event must not take this one for fresh news.
      const Time since = stamp > tables_.best(subject)
                             ? context_.now
                             : context_.view.column(subject).learnt_at.load();
      candidates_.push_back({subject,
                             stamp.incarnation,
                             {incarnation, stamp.event, send_count, resident->id,
                              static_cast<std::uint64_t>(since / kMillisecond)}});
    };
    const Contact& contact = resident->mailbox.contact(subject);
    std::uint64_t send_count = 0;
    for (const Latch<Reading>* latch : {&contact.read_earlier, &contact.read}) {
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

void Holders::pay_to_volunteer() {
  volunteer_budget_.spend(static_cast<double>(context_.fleet.machines.size() * context_.slowdown));
}

void Holders::claim(const HolderClaim& claim, Rank rank) {
  tables_.place(claim);
  outgoing_.push_back(claim);
  has_news_ |= rank == Rank::top;
}

void Holders::repeat_later(WorkerId subject) {
  auto& first = repeats_[0];
  const std::pair entry(context_.now + hold_off() + 100 * kMillisecond, subject);
  if (first.size() < context_.columns && (first.empty() || first.back() != entry))
    first.push_back(entry);
}

void Holders::repeat_those_due() {
  auto& [first, second] = repeats_;
  const auto is_due = [&](const auto& queue) {
    return !queue.empty() && queue.front().first <= context_.now;
  };
  for (std::size_t done = 0; done < kMostRepeats && is_due(first); ++done, first.pop_front()) {
    repeat(first.front().second);
    second.emplace_back(context_.now + kSecondRepeat, first.front().second);
  }
  for (std::size_t done = 0; done < kMostRepeats && is_due(second); ++done, second.pop_front()) {
    if (volunteer_budget_.is_ample()) repeat(second.front().second);
  }
}

void Holders::answer_nominations() {
  place_offers();
  for (const WorkerId subject : nominated_) {
    gather(subject, true, tables_.best(subject));
    for (const HolderClaim& candidate : candidates_) {
      if (!has_room() || tables_.rank(candidate) != Rank::top) continue;
      claim(candidate, Rank::top);
      repeat_later(subject);
    }
  }
  nominated_.clear();
}

// Whether the table has gone long enough without this claim.
bool Holders::is_ripe(const HolderClaim& claim, Rank rank) const {
  const Tables::Progress& progress = tables_.progress(claim.subject);
  const bool is_newest = claim.subject_incarnation >= tables_.of(claim.subject)[0].incarnation;
  Time since = progress.improved_at[is_newest ? 0 : 1];
  if (rank == Rank::outsider && is_newest) since = std::min(since, progress.narrow_since);
  return context_.now - since >= (rank == Rank::runner_up ? runner_up_hold_off() : hold_off());
}

// Many machines may have a runner-up. About eight speak at first, and twice as many each time.
bool Holders::is_my_turn(WorkerId subject) {
  const Tables::Progress& progress = tables_.progress(subject);
  const Time since = progress.narrow_since != 0 ? progress.narrow_since : progress.improved_at[0];
  Hesitation& hesitation = hesitations_[subject];
  if (std::exchange(hesitation.since, since) != since) hesitation.count = 0;
  if (context_.random() % context_.fleet.machines.size() < (8U << hesitation.count)) return true;
  ++hesitation.count;
  return false;
}

// A channel keeps its order across incarnations, so none of them will then read an earlier one.
bool Holders::have_all_read_current(WorkerId subject) const {
  return std::ranges::all_of(residents_, [&](const auto& resident) {
    return resident->id == subject ||
           !roster_.is_alive(resident->id, resident->grant().incarnation) ||
           resident->mailbox.contact(subject).read.load().mark.incarnation >=
               roster_.life(subject).incarnation;
  });
}

// Returns whether anything is left that may have to be claimed later.
bool Holders::consider(WorkerId subject) {
  const Tables::Progress& progress = tables_.progress(subject);
  const bool is_busy = context_.now - progress.improved_at[0] < hold_off();
  std::uint64_t& earlier = earlier_[subject / 64];
  const bool for_earlier = (earlier & bit_of(subject)) != 0;
  if (is_busy && progress.narrow_since == 0 && !for_earlier) return true;
  earlier &= ~bit_of(subject);
  if (for_earlier && have_all_read_current(subject)) straggling_[subject / 64] &= ~bit_of(subject);
  std::uint64_t& read = read_[subject / 64];
  const bool winners_only =
      progress.narrow_since == 0 && context_.now - progress.improved_at[0] < runner_up_hold_off();
  gather(subject, (read & bit_of(subject)) != 0,
         winners_only ? tables_.best(subject) : tables_.bar(subject));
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
        earlier |= bit_of(subject);
      continue;
    }
    const Stamp best = tables_.best(subject);
    claim(candidate, rank);
    if (tables_.best(subject) != best) tables_.note_age_guessed(subject);
    pay_to_volunteer();
    repeat_later(subject);
  }
  if (!left) read &= ~bit_of(subject);
  return left || winners_only;
}

void Holders::inspect(WorkerId subject) {
  effort_ += 2;
  const std::uint32_t restarts = roster_.life(subject).restarts;
  const bool restarted = std::exchange(restarts_seen_[subject], restarts) != restarts;
  const bool is_shaken = tables_.inspect(subject);
  if (restarts != 0 && (restarted || is_shaken)) straggling_[subject / 64] |= bit_of(subject);
  if (restarted || is_shaken) note_reading(subject);
  // Tables that break ties differently lose different holders, so others may now need ours.
  if (is_shaken) repeat_later(subject);
}

void Holders::review(std::size_t word) {
  for_each_bit(std::exchange(uninspected_[word], 0),
               [&](std::size_t bit) { inspect(static_cast<WorkerId>(word * 64 + bit)); });
  for_each_bit(std::exchange(touched_[word], 0), [&](std::size_t bit) {
    const auto subject = static_cast<WorkerId>(word * 64 + bit);
    if (consider(subject)) touch(subject);
  });
}

void Holders::update() {
  place_offers();
  if (context_.now < next_due()) return;
  for (effort_ = 0; words_due_ != 0 && effort_ < kMostEffort; --words_due_) {
    if (!may_volunteer()) {
      words_due_ = 0;
      return;
    }
    next_word_ = (next_word_ + 1) % touched_.size();
    review(next_word_);
  }
  review_at_ = context_.now + kReviewPause;
}

void Holders::repeat(WorkerId subject) {
  const Standings& standings = tables_.of(subject);
  for (std::size_t index = 0; index < standings.size(); ++index) {
    // A busy subject's winners are soon replaced, but its outsiders may stand for good.
    const bool is_busy = context_.now - tables_.progress(subject).improved_at[index] < hold_off();
    const Generation& generation = standings[index];
    if (generation.incarnation == 0) return;
    for (const Holdings* holdings : {&generation.readers, &generation.holders}) {
      for (const Holding& held : *holdings) {
        const auto same = [&](const Holding& other) {
          return other.worker == held.worker && other.event == held.event &&
                 other.incarnation == held.incarnation;
        };
        const Time age = context_.now - static_cast<Time>(held.since_ms) * kMillisecond;
        if (held.incarnation == 0 || (is_busy && age < 4 * hold_off()) ||
            residents_.find(held.worker) == nullptr ||
            !roster_.is_alive(held.worker, held.incarnation) || !may_volunteer() ||
            (holdings == &generation.holders && std::ranges::any_of(generation.readers, same))) {
          continue;
        }
        outgoing_.push_back({subject, generation.incarnation, held});
        pay_to_volunteer();
      }
    }
  }
}

void Holders::review_doubts() {
  doubts_.review();
  for (const WorkerId worker : doubts_.objections()) {
    if (!may_volunteer() || !volunteer_budget_.is_ample()) return;
    const auto now_ms = static_cast<std::uint64_t>(context_.now / kMillisecond);
    outgoing_.push_back({worker, 0, {roster_.life(worker).incarnation, 0, 0, worker, now_ms}});
    pay_to_volunteer();
    doubts_.note_objection(worker);
  }
}

// A holder that is lost or in doubt leaves a place in any table, and one of this machine's that
// starts or comes back may deserve one.
void Holders::follow_roster() {
  const std::uint64_t version = roster_.version() + doubts_.version();
  if (roster_version_ == version ||
      context_.now - all_touched_at_ < 100 * kMillisecond * context_.slowdown) {
    return;
  }
  roster_version_ = version;
  all_touched_at_ = context_.now;
  std::ranges::fill(uninspected_, kAll);
  const std::uint64_t revivals = roster_.revivals_here() + doubts_.cleared_here();
  if (std::exchange(revivals_, revivals) == revivals) return;
  std::ranges::fill(touched_, kAll);
  std::ranges::fill(read_, kAll);
  std::ranges::fill(restarts_seen_, 0);
}

void Holders::tick() {
  if (touched_.empty() || ++ticks_ % context_.slowdown != 0) return;
  if (ticks_ % (2 * announcement_gap(context_) / kTick) == 0) review_doubts();
  follow_roster();
  const std::size_t words =
      std::max(std::min<std::size_t>(touched_.size(), 8), (touched_.size() + 3) / 4);
  words_due_ = std::min(words_due_ + words, touched_.size());

  repeat_those_due();
  // Every subject comes round in 0.8 s in a small fleet, and in 3.2 s in a large one.
  const std::size_t count = context_.columns / (context_.columns <= 512 ? 32 : 128);
  for (std::size_t done = 0; done < count && volunteer_budget_.is_ample(); ++done) {
    next_to_repeat_ = (next_to_repeat_ + 1) % context_.columns;
    repeat(static_cast<WorkerId>(next_to_repeat_));
  }
}

}  // namespace hearsay
