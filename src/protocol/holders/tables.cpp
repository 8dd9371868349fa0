#include "protocol/holders/tables.hpp"

#include "base/prefetch.hpp"

namespace hearsay {
namespace {

constexpr Generation kEmpty;
constexpr std::size_t kLastPlace = std::tuple_size_v<Standings> - 1;
// Two machines, counted both with the holders in doubt and without.
constexpr int kWide = 4;
// From a loss until every machine has offered what it has for the place, with room to spare.
constexpr Time kRefilledAfter = 3 * kSecond;
// What some twenty slow hops can add to an age.
constexpr Time kLargestCorrection = 250 * kMillisecond;

}  // namespace

// One list's living entries, with perhaps a claim among them. It points into both.
class Tables::Lineup {
 public:
  Lineup(const Tables& tables, WorkerId subject, const Generation& generation,
         Holdings Generation::*list)
      : tables_(tables),
        home_(tables.roster_.machine_of(subject)),
        is_of_readers_(list == &Generation::readers) {
    for (const Holding& held : generation.*list) {
      if (held.incarnation == 0) break;
      if (tables.roster_.is_alive(held.worker, held.incarnation)) {
        entries_[count_++] = enter(held);
      } else {
        has_lost_ = true;
      }
    }
  }

  [[nodiscard]] bool has_lost() const { return has_lost_; }
  [[nodiscard]] bool has_doubted() const { return has_doubted_; }
  [[nodiscard]] bool has_dropped_in_doubt() const { return has_dropped_in_doubt_; }
  [[nodiscard]] bool is_shaken() const { return has_lost_ || has_doubted_; }

  // How well the entries are spread over machines, up to `kWide`.
  [[nodiscard]] int spread(std::size_t skipped = kNobody) const {
    const int all = machines(skipped, true);
    return all + (has_doubted_ ? machines(skipped, false) : all);
  }

  // A tie is no reason to make a claim, or a table would never settle. But among claims that were
  // made it goes to the lower id, so that every machine keeps the same ones in whatever order.
  Rank insert(const Holding& fresh, bool settles_ties) {
    const auto key = is_of_readers_ ? &Holding::send_count : &Holding::event;
    const auto beats = [&](const Holding& other) {
      return fresh.*key > other.*key ||
             (settles_ties && fresh.*key == other.*key && fresh.worker < other.worker);
    };
    for (std::size_t index = 0; index < count_; ++index) {
      if (entries_[index].holding->worker != fresh.worker) continue;
      if (entries_[index].holding->*key >= fresh.*key) return Rank::none;
      remove(index);
      break;
    }
    std::size_t place = count_++;
    for (; place > 0 && beats(*entries_[place - 1].holding); --place)
      entries_[place] = entries_[place - 1];
    entries_[place] = enter(fresh);

    if (count_ > Ranking::kCapacity) {
      const int whole = is_of_readers_ ? 0 : spread();
      const std::size_t heir = first_beyond_doubt();
      std::size_t loser = count_ - 1;
      while (loser == heir || spread(loser) < whole) --loser;
      // The two best are then in doubt, and not all that would replace them fit.
      if (loser < kLeastExact) {
        for (loser = count_ - 1; machines(loser, true) < machines(kNobody, true);) --loser;
      }
      has_dropped_in_doubt_ = has_doubted_ && loser != count_ - 1;
      remove(loser);
      if (loser == place) return Rank::none;
    }
    return place == 0 ? Rank::top : Rank::runner_up;
  }

  // Whether this worker would be first if those in doubt were lost.
  [[nodiscard]] bool is_heir(std::size_t worker) const {
    const std::size_t heir = first_beyond_doubt();
    return heir != count_ && entries_[heir].holding->worker == worker;
  }

  [[nodiscard]] Holdings holdings() const {
    Holdings result{};
    for (std::size_t index = 0; index < count_; ++index) result[index] = *entries_[index].holding;
    return result;
  }

 private:
  static constexpr std::size_t kNobody = Ranking::kCapacity + 1;

  struct Entry {
    const Holding* holding;
    MachineId machine;
    bool doubted;
  };

  Entry enter(const Holding& holding) {
    const bool doubted = tables_.doubts_.covers(holding.worker);
    has_doubted_ |= doubted;
    return {&holding, tables_.roster_.machine_of(holding.worker), doubted};
  }

  // How many besides the subject's the entries are on, up to two.
  [[nodiscard]] int machines(std::size_t skipped, bool with_doubted) const {
    MachineId first = home_;
    for (std::size_t index = 0; index < count_; ++index) {
      const Entry& entry = entries_[index];
      if (index == skipped || entry.machine == home_ || entry.machine == first) continue;
      if (entry.doubted && !with_doubted) continue;
      if (first != home_) return 2;
      first = entry.machine;
    }
    return first != home_ ? 1 : 0;
  }

  [[nodiscard]] std::size_t first_beyond_doubt() const {
    std::size_t index = 0;
    while (index < count_ && entries_[index].doubted) ++index;
    return index;
  }

  void remove(std::size_t index) {
    for (--count_; index < count_; ++index) entries_[index] = entries_[index + 1];
  }

  const Tables& tables_;
  MachineId home_;
  bool is_of_readers_;
  bool has_lost_ = false;
  bool has_doubted_ = false;
  bool has_dropped_in_doubt_ = false;
  std::size_t count_ = 0;
  std::array<Entry, Ranking::kCapacity + 1> entries_;
};

struct Tables::Placing {
  Rank rank = Rank::none;
  std::size_t generation = 0;
  bool is_new = false;  // The claim is the first about its incarnation of the subject.
  bool widens = false;
  std::optional<Lineup> holders;
  std::optional<Lineup> readers;  // Empty if the claim is of no reading.
};

void Tables::grow() {
  progress_.reserve(context_.plan.max_columns);
  for (std::size_t subject = progress_.size(); subject < context_.columns; ++subject) {
    Seqlock<Standings>& standings = context_.view.column(subject).standings;
    if (standings.torn()) standings.edit([](Standings& all) { all = {}; });
    if (Seqlock<LastingLives>& lasting = context_.view.column(subject).lasting; lasting.torn())
      lasting.edit([](LastingLives& torn) { torn = {}; });
    if (Seqlock<Preview>& last = context_.view.preview(subject); last.torn())
      last.edit([](Preview& torn) { torn = {}; });
    // The last agent may have died in an edit, or between the two.
    const Stamp best{standings.peek()[0].incarnation, standings.peek()[0].best_event};
    if (Seqlock<Lead>& lead = context_.view.lead(subject);
        lead.torn() || lead.peek().best < best || lead.peek().best.incarnation != best.incarnation)
      lead.edit([&](Lead& live) { live = {.best = best}; });
  }
  progress_.resize(context_.columns);
}

void Tables::expect_rivals(WorkerId subject) const {
  const Generation& newest = of(subject)[0];
  for (const Holding& held : newest.holders) roster_.expect(held.worker);
  for (const Holding& held : newest.readers) roster_.expect(held.worker);
}

void Tables::expect_lead(const HolderClaim& claim) const {
  roster_.expect(claim.holding.worker);
  prefetch(&progress_[claim.subject]);
  prefetch_to_write(&context_.view.lead(claim.subject), sizeof(Seqlock<Lead>));
}

void Tables::expect_standings(WorkerId subject) const {
  roster_.expect(subject);
  prefetch_to_write(&context_.view.column(subject), Column::kNewestBytes);
}

Tables::Placing Tables::plan(const HolderClaim& claim, bool settles_ties) const {
  Placing placing;
  const Holding& fresh = claim.holding;
  const Standings& standings = of(claim.subject);
  while (placing.generation != kLastPlace &&
         claim.subject_incarnation < standings[placing.generation].incarnation) {
    ++placing.generation;
  }
  const Generation& stored = standings[placing.generation];
  placing.is_new = claim.subject_incarnation != stored.incarnation;
  if (placing.is_new && placing.generation == kLastPlace && stored.incarnation != 0 &&
      !lasting(claim.subject).outlasts(claim.subject_incarnation, stored.incarnation)) {
    return placing;
  }
  const Generation& old = placing.is_new ? kEmpty : stored;

  Lineup& holders = placing.holders.emplace(*this, claim.subject, old, &Generation::holders);
  if (fresh.worker == claim.subject || !roster_.is_alive(fresh.worker, fresh.incarnation))
    return placing;
  const int spread = holders.spread();
  placing.rank = holders.insert(fresh, settles_ties);
  placing.widens = holders.spread() > spread;
  // When a winner is lost, every machine that ties could take its place. Few need to.
  if (placing.rank != Rank::none && fresh.event <= old.best_event)
    placing.rank = placing.widens ? Rank::outsider : Rank::runner_up;
  if (fresh.send_count != 0) {
    Lineup& readers = placing.readers.emplace(*this, claim.subject, old, &Generation::readers);
    Rank rank = readers.insert(fresh, settles_ties);
    // It must be in place before the readers above it are lost, so it cannot wait as runners-up do.
    if (rank == Rank::runner_up && readers.is_heir(fresh.worker)) rank = Rank::top;
    placing.rank = std::max(placing.rank, rank);
  }
  return placing;
}

Rank Tables::rank(const HolderClaim& claim) const { return plan(claim, false).rank; }

bool Tables::widens(const HolderClaim& claim) const {
  const Placing placing = plan(claim, false);
  return placing.widens && placing.generation == 0 && !placing.is_new;
}

Stamp Tables::bar(WorkerId subject) const {
  const Generation& newest = of(subject)[0];
  const Lineup holders(*this, subject, newest, &Generation::holders);
  if (holders.has_lost() || holders.spread() != kWide) return {};
  return {newest.incarnation, newest.holders.back().event};
}

Time Tables::first_reported(WorkerId subject, Stamp stamp) const {
  if (const Lead& lead = lead_of(subject); lead.best.incarnation == stamp.incarnation) {
    for (const Holding& held : lead.winners) {
      if (held.incarnation != 0 && held.event == stamp.event) return held.since();
    }
  }
  for (const Generation& generation : of(subject)) {
    if (generation.incarnation != stamp.incarnation) continue;
    for (const Holding& held : generation.holders) {
      if (held.incarnation != 0 && held.event == stamp.event) return held.since();
    }
  }
  return kLongAgo;
}

void Tables::note_spread(WorkerId subject, bool wide) {
  progress_[subject].is_wide = wide;
  Time& since = progress_[subject].narrow_since;
  since = wide ? 0 : since != 0 ? since : context_.now;
}

// Each hop makes a claim's time a little too early, so of close ones the latest is the best. A
// holder that missed the first claim gives its own time, so of distant ones the earliest is.
void Tables::correct_age(const HolderClaim& claim) {
  if (Stamp{claim.subject_incarnation, claim.holding.event} != best(claim.subject)) return;
  const Time known = learnt_at(claim.subject);
  const Time since = claim.holding.since();
  Progress& progress = progress_[claim.subject];
  const Time latest =
      std::min(known + progress.transit + kLargestCorrection, progress.improved_at[0]);
  const bool is_closer = known < since && since <= latest;
  if (!is_closer && since + claim.transit + kLargestCorrection >= known) return;
  progress.transit = claim.transit;
  context_.view.lead(claim.subject).edit([&](Lead& lead) { lead.learnt_at = since; });
}

// A tie goes to the later, so that a nominee replaces a worker that stood in for it.
bool Tables::preview(const HolderClaim& claim) const {
  Seqlock<Preview>& shown = context_.view.preview(claim.subject);
  const Preview& old = shown.peek();
  const Holding& fresh = claim.holding;
  if (fresh.worker != claim.subject && Stamp{claim.subject_incarnation, fresh.event}.known() &&
      std::tuple(claim.subject_incarnation, fresh.event, fresh.send_count) >=
          std::tuple(old.subject_incarnation, old.holding.event, old.holding.send_count)) {
    shown.edit([&](Preview& live) { live = {claim.subject_incarnation, fresh}; });
    return true;
  }
  return false;
}

// Claims come from different machines, in any order.
void Tables::take_cue(const HolderClaim& claim) {
  if (claim.cue != Cue::none &&
      Stamp{claim.subject_incarnation, claim.holding.event} >= best(claim.subject))
    progress_[claim.subject].is_previewed = claim.cue != Cue::last;
}

bool Tables::place_in_lead(const HolderClaim& claim) {
  Progress& progress = progress_[claim.subject];
  const Lead& lead = lead_of(claim.subject);
  const Holding& fresh = claim.holding;
  if (!progress.is_wide || claim.subject_incarnation != lead.best.incarnation ||
      fresh.event <= lead.best.event || fresh.worker == claim.subject ||
      !roster_.is_alive(fresh.worker, fresh.incarnation) || doubts_.covers(fresh.worker)) {
    return false;
  }
  // No claim may be dropped here that the standings would keep.
  std::size_t loser = 0;
  while (lead.winners[loser].incarnation != 0 && lead.winners[loser].worker != fresh.worker) {
    if (++loser == lead.winners.size()) return false;
  }
  if (lead.winners[loser].send_count > fresh.send_count) return false;
  context_.view.lead(claim.subject).edit([&](Lead& live) {
    for (; loser > 0; --loser) live.winners[loser] = live.winners[loser - 1];
    live.winners[0] = fresh;
    live.best.event = fresh.event;
    live.learnt_at = fresh.since();
  });
  progress.improved_at[0] = context_.now;
  progress.transit = claim.transit;
  progress.has_winners = true;
  return true;
}

void Tables::settle(WorkerId subject) {
  if (!std::exchange(progress_[subject].has_winners, false)) return;
  const Lead& lead = lead_of(subject);
  if (lead.winners[0].incarnation == 0) return;
  for (std::size_t index = lead.winners.size(); index-- > 0;) {
    const Holding& winner = lead.winners[index];
    if (winner.incarnation == 0) continue;
    progress_[subject].was_shaken |= !roster_.is_alive(winner.worker, winner.incarnation);
    enter({subject, lead.best.incarnation, winner});
  }
  context_.view.lead(subject).edit([](Lead& live) { live.winners = {}; });
}

void Tables::place(const HolderClaim& claim) {
  settle(claim.subject);
  correct_age(claim);
  enter(claim);
  const Stamp stamp{claim.subject_incarnation, claim.holding.event};
  if (stamp <= best(claim.subject)) return;
  progress_[claim.subject].improved_at[0] = context_.now;
  progress_[claim.subject].transit = claim.transit;
  context_.view.lead(claim.subject).edit([&](Lead& lead) {
    lead = {stamp, claim.holding.since()};
  });
}

std::uint8_t Tables::lost_places(const Generation& generation) const {
  unsigned places = 0;
  for (std::size_t place = 0; place < Ranking::kCapacity; ++place) {
    if (is_lost(generation.holders[place])) places |= 1U << place;
    if (is_lost(generation.readers[place])) places |= 1U << (Ranking::kCapacity + place);
  }
  return static_cast<std::uint8_t>(places);
}

void Tables::note_lost_reader(Generation& generation, const Holding& lost) const {
  if (lost.send_count > (is_lost(generation.lost_reader) ? generation.lost_reader.send_count : 0))
    generation.lost_reader = lost;
}

void Tables::note_losses(WorkerId subject, Generation& generation) {
  const std::uint8_t places = lost_places(generation);
  if ((places & ~std::exchange(generation.lost_places, places)) == 0) return;
  last_loss_at_ = context_.now;
  generation.note_loss(context_.now);
  for (const Holding& held : generation.readers) {
    if (is_lost(held)) note_lost_reader(generation, held);
  }
  const Holdings& holders = generation.holders;
  progress_[subject].has_lost_when_full |=
      holders.back().incarnation != 0 || generation.readers.back().incarnation != 0;
  if (holders.back().incarnation == 0) return;
  std::array<MachineId, Ranking::kCapacity> machines{};
  std::ranges::transform(holders, machines.begin(),
                         [&](const Holding& held) { return roster_.machine_of(held.worker); });
  const std::size_t exact = generation.has_doubted || doubts_.are_shown()
                                ? kLeastExact
                                : count_exact(machines, roster_.machine_of(subject));
  generation.lost_floor = std::max(generation.lost_floor, holders[exact - 1].event);
}

// The subject's agent may yet say that it has lasted.
void Tables::note_dropped(WorkerId subject, Incarnation incarnation) {
  progress_[subject].awaits_verdict |= roster_.life(subject).incarnation <= incarnation;
}

// For the generation that is new here, which goes in `place`.
void Tables::make_place(WorkerId subject, Standings& all, std::size_t place) {
  if (all[kLastPlace].incarnation == 0) {
    if (place != kLastPlace) all[kLastPlace] = all[1];
  } else if (place == kLastPlace) {
    // Its earlier claims may have been turned away.
    lacks_claims_ = true;
    if (std::ranges::count(displaced_, subject) == 0) displaced_.push_back(subject);
  } else if (lasting(subject).outlasts(all[1].incarnation, all[kLastPlace].incarnation)) {
    all[kLastPlace] = all[1];
  } else {
    note_dropped(subject, all[1].incarnation);
  }
  if (place != 0) return;
  all[1] = all[0];
  // The places of those that were lost long ago have been filled.
  if (all[1].lost_places == 0 && context_.now - all[1].lost_at() > kRefilledAfter)
    all[1].lost_floor = 0;
}

void Tables::take_verdict(WorkerId subject) {
  const Standings& all = of(subject);
  if (!progress_[subject].awaits_verdict || roster_.life(subject).incarnation < all[1].incarnation)
    return;
  progress_[subject].awaits_verdict = false;
  lacks_claims_ |= std::ranges::any_of(lasting(subject).incarnations, [&](Incarnation one) {
    return one < all[1].incarnation && one != all[kLastPlace].incarnation &&
           lasting(subject).outlasts(one, all[kLastPlace].incarnation);
  });
}

bool Tables::has_place(const HolderClaim& claim) const {
  const Standings& all = of(claim.subject);
  const auto* generation =
      std::ranges::find(all, claim.subject_incarnation, &Generation::incarnation);
  const auto has = [&](const Holdings& list, std::uint64_t Holding::*key) {
    return claim.holding.*key == 0 || std::ranges::any_of(list, [&](const Holding& held) {
             return held.worker == claim.holding.worker && held.*key >= claim.holding.*key;
           });
  };
  return generation != all.end() && has(generation->holders, &Holding::event) &&
         has(generation->readers, &Holding::send_count);
}

bool Tables::is_last_reading(const HolderClaim& claim) const {
  const Placing placing = plan(claim, false);
  if (!placing.holders || placing.is_new) return placing.holders.has_value();
  const Generation& generation = of(claim.subject)[placing.generation];
  return claim.holding.send_count >
         std::max(generation.readers[0].send_count, generation.lost_reader.send_count);
}

// Changes the standings alone.
void Tables::enter(const HolderClaim& claim) {
  const Placing placing = plan(claim, true);
  if (!placing.holders) return note_dropped(claim.subject, claim.subject_incarnation);
  if (placing.holders->has_dropped_in_doubt() ||
      (placing.readers && placing.readers->has_dropped_in_doubt())) {
    progress_[claim.subject].has_dropped_in_doubt = true;
    doubts_.show();
  }
  const Holding& fresh = claim.holding;
  const Generation& old = placing.is_new ? kEmpty : of(claim.subject)[placing.generation];
  const bool is_new_event = placing.is_new || fresh.event > old.best_event;
  const bool tells_of_loss = fresh.worker != claim.subject && is_lost(fresh) &&
                             (is_new_event || fresh.send_count > old.lost_reader.send_count);
  const std::uint64_t floor = fresh.worker == claim.subject ? fresh.send_count : 0;
  if (placing.rank == Rank::none && !is_new_event && !tells_of_loss && floor <= old.lost_floor)
    return;
  const bool is_shaken =
      placing.holders->is_shaken() || (placing.readers && placing.readers->is_shaken());
  context_.view.column(claim.subject).standings.edit([&](Standings& all) {
    Generation& generation = all[placing.generation];
    if (placing.is_new) {
      const bool displaces = placing.generation == kLastPlace && generation.incarnation != 0;
      make_place(claim.subject, all, placing.generation);
      generation = {.incarnation = claim.subject_incarnation};
      if (displaces) generation.note_loss(context_.now);
    }
    if (is_shaken) note_losses(claim.subject, generation);
    generation.holders = placing.holders->holdings();
    if (placing.readers) generation.readers = placing.readers->holdings();
    if (generation.lost_places != 0) generation.lost_places = lost_places(generation);
    generation.has_doubted |=
        placing.holders->has_doubted() || (placing.readers && placing.readers->has_doubted());
    generation.best_event = std::max(generation.best_event, fresh.event);
    generation.lost_floor = std::max(generation.lost_floor, floor);
    if (!tells_of_loss) return;
    if (is_new_event || fresh.send_count > generation.readers.back().send_count)
      generation.note_loss(context_.now);
    note_lost_reader(generation, fresh);
  });
  progress_[claim.subject].was_shaken |= is_shaken;
  if (placing.generation != 0) return;
  if (placing.is_new) progress_[claim.subject].improved_at[1] = context_.now;
  note_spread(claim.subject, placing.holders->spread() == kWide);
}

bool Tables::take_need_of_recall(WorkerId subject) {
  Progress& progress = progress_[subject];
  const bool is_doubt_over =
      !doubts_.has_any() && std::exchange(progress.has_dropped_in_doubt, false);
  return std::exchange(progress.has_lost_when_full, false) || is_doubt_over;
}

bool Tables::inspect(WorkerId subject) {
  settle(subject);
  take_verdict(subject);
  bool& was_shaken = progress_[subject].was_shaken;
  bool is_shaken = std::exchange(was_shaken, false);
  Time& doubt_fades_at = progress_[subject].doubt_fades_at;
  const bool has_faded = doubt_fades_at != 0 && context_.now >= doubt_fades_at;
  bool is_fading = false;
  for (std::size_t index = 0; index < of(subject).size(); ++index) {
    const Generation& generation = of(subject)[index];
    if (generation.incarnation == 0) break;
    const Lineup holders(*this, subject, generation, &Generation::holders);
    if (index == 0) note_spread(subject, holders.spread() == kWide);
    const Lineup readers(*this, subject, generation, &Generation::readers);
    bool has_doubted = holders.has_doubted() || readers.has_doubted();
    const bool has_lost = holders.has_lost() || readers.has_lost();
    is_shaken |= has_lost || has_doubted;
    was_shaken |= has_doubted;
    if (generation.has_doubted && !has_doubted && !has_faded) has_doubted = is_fading = true;
    if (has_doubted == generation.has_doubted &&
        (has_lost ? lost_places(generation) : 0) == generation.lost_places) {
      continue;
    }
    context_.view.column(subject).standings.edit([&](Standings& all) {
      note_losses(subject, all[index]);
      all[index].has_doubted = has_doubted;
    });
  }
  if (!is_fading || doubt_fades_at == 0) doubt_fades_at = is_fading ? context_.now + kDoubtFade : 0;
  return is_shaken;
}

}  // namespace hearsay
