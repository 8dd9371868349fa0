#include "protocol/answers/tables.hpp"

#include "base/prefetch.hpp"

namespace hearsay {
namespace {

constexpr Generation kEmpty;
constexpr int kWide = 2;
// What some twenty slow hops can add to an age.
constexpr Time kLargestCorrection = 250 * kMillisecond;

}  // namespace

// One list's living entries, with perhaps a claim among them. It points into both.
class Tables::Lineup {
 public:
  Lineup(const Roster& roster, WorkerId subject, const Holdings& holdings)
      : roster_(roster), home_(roster.machine_of(subject)) {
    for (const Holding& held : holdings) {
      if (held.incarnation == 0) break;
      if (roster.is_alive(held.worker, held.incarnation)) {
        entries_[count_++] = {&held, roster.machine_of(held.worker)};
      } else {
        has_lost_ = true;
      }
    }
  }

  [[nodiscard]] bool has_lost() const { return has_lost_; }

  // How many machines besides the subject's the entries are on, up to `kWide`.
  [[nodiscard]] int spread(std::size_t skipped = kNobody) const {
    MachineId first = home_;
    for (std::size_t index = 0; index < count_; ++index) {
      const MachineId machine = entries_[index].machine;
      if (index == skipped || machine == home_ || machine == first) continue;
      if (first != home_) return kWide;
      first = machine;
    }
    return first != home_ ? 1 : 0;
  }

  // Among equals the older entry stays, so that a table settles.
  Rank insert(const Holding& fresh, std::uint64_t Holding::*key) {
    for (std::size_t index = 0; index < count_; ++index) {
      if (entries_[index].holding->worker != fresh.worker) continue;
      if (entries_[index].holding->*key >= fresh.*key) return Rank::none;
      remove(index);
      break;
    }
    std::size_t place = count_++;
    for (; place > 0 && entries_[place - 1].holding->*key < fresh.*key; --place)
      entries_[place] = entries_[place - 1];
    entries_[place] = {&fresh, roster_.machine_of(fresh.worker)};

    if (count_ > Ranking::kCapacity) {
      const int machines = spread();
      std::size_t loser = count_ - 1;
      while (spread(loser) < machines) --loser;
      remove(loser);
      if (loser == place) return Rank::none;
    }
    return place == 0 ? Rank::top : Rank::runner_up;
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
  };

  void remove(std::size_t index) {
    for (--count_; index < count_; ++index) entries_[index] = entries_[index + 1];
  }

  const Roster& roster_;
  MachineId home_;
  bool has_lost_ = false;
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
  }
  progress_.resize(context_.columns);
}

void Tables::expect_rivals(WorkerId subject) const {
  const Generation& newest = of(subject)[0];
  for (const Holding& held : newest.holders) roster_.expect(held.worker);
  for (const Holding& held : newest.readers) roster_.expect(held.worker);
}

void Tables::expect(const HolderClaim& claim) const {
  const WorkerId subject = claim.subject;
  roster_.expect(subject);
  roster_.expect(claim.holding.worker);
  prefetch(&progress_[subject]);
  prefetch_to_write(reinterpret_cast<const std::byte*>(&context_.view.column(subject)),
                    Column::kNewestBytes);
}

Tables::Placing Tables::plan(const HolderClaim& claim) const {
  Placing placing;
  const Holding& fresh = claim.holding;
  if (fresh.worker == claim.subject || !roster_.is_alive(fresh.worker, fresh.incarnation))
    return placing;
  const Standings& standings = of(claim.subject);
  placing.generation = claim.subject_incarnation >= standings[0].incarnation ? 0 : 1;
  const Generation& stored = standings[placing.generation];
  if (claim.subject_incarnation < stored.incarnation) return placing;
  placing.is_new = claim.subject_incarnation != stored.incarnation;
  const Generation& old = placing.is_new ? kEmpty : stored;

  Lineup& holders = placing.holders.emplace(roster_, claim.subject, old.holders);
  const int spread = holders.spread();
  placing.rank = holders.insert(fresh, &Holding::event);
  placing.widens = holders.spread() > spread;
  // When a winner is lost, every machine that ties could take its place. Few need to.
  if (placing.rank != Rank::none && fresh.event <= old.best_event)
    placing.rank = placing.widens ? Rank::outsider : Rank::runner_up;
  if (fresh.send_count != 0) {
    Lineup& readers = placing.readers.emplace(roster_, claim.subject, old.readers);
    placing.rank = std::max(placing.rank, readers.insert(fresh, &Holding::send_count));
  }
  return placing;
}

Rank Tables::rank(const HolderClaim& claim) const { return plan(claim).rank; }

bool Tables::widens(const HolderClaim& claim) const {
  const Placing placing = plan(claim);
  return placing.widens && placing.generation == 0 && !placing.is_new;
}

Stamp Tables::bar(WorkerId subject) const {
  const Generation& newest = of(subject)[0];
  const Lineup holders(roster_, subject, newest.holders);
  if (holders.has_lost() || holders.spread() != kWide) return {};
  return {newest.incarnation, newest.holders.back().event};
}

void Tables::note_spread(WorkerId subject, bool wide) {
  Time& since = progress_[subject].narrow_since;
  since = wide ? 0 : since != 0 ? since : context_.now;
}

// Each hop makes a claim's time too early, so of those for one event the latest is the best. But a
// holder that missed the first claim gives its own time, which may be much later than the first's.
void Tables::correct_age(const HolderClaim& claim) const {
  if (Stamp{claim.subject_incarnation, claim.holding.event} != best(claim.subject)) return;
  std::atomic<Time>& learnt_at = context_.view.column(claim.subject).learnt_at;
  const Time known = learnt_at.load(std::memory_order_relaxed);
  const Time since = static_cast<Time>(claim.holding.since_ms) * kMillisecond;
  const Time latest = std::min(known + kLargestCorrection, progress_[claim.subject].improved_at[0]);
  if (known < since && since <= latest) learnt_at.store(since, std::memory_order_relaxed);
}

Rank Tables::place(const HolderClaim& claim) {
  correct_age(claim);
  const Placing placing = plan(claim);
  if (placing.rank == Rank::none || !placing.holders) return Rank::none;
  const bool is_newest = placing.generation == 0;
  Column& column = context_.view.column(claim.subject);
  const bool is_new_event =
      placing.is_new || claim.holding.event > of(claim.subject)[placing.generation].best_event;
  column.standings.edit([&](Standings& all) {
    if (placing.is_new && is_newest) all[1] = all[0];
    Generation& generation = all[placing.generation];
    if (placing.is_new) generation = {.incarnation = claim.subject_incarnation};
    generation.holders = placing.holders->holdings();
    if (placing.readers) generation.readers = placing.readers->holdings();
    if (claim.holding.event <= generation.best_event) return;
    generation.best_event = claim.holding.event;
    if (!is_newest) return;
    column.learnt_at.store(static_cast<Time>(claim.holding.since_ms) * kMillisecond,
                           std::memory_order_relaxed);
  });
  progress_[claim.subject].dropped_lost |=
      placing.holders->has_lost() || (placing.readers && placing.readers->has_lost());
  std::array<Time, 2>& improved_at = progress_[claim.subject].improved_at;
  if (placing.is_new && is_newest) improved_at[1] = improved_at[0];
  // A later reader of the same event does not count, or each would make the last one wait again.
  if (is_new_event) improved_at[placing.generation] = context_.now;
  if (is_newest) note_spread(claim.subject, placing.holders->spread() == kWide);
  return placing.rank;
}

bool Tables::inspect(WorkerId subject) {
  bool has_lost = std::exchange(progress_[subject].dropped_lost, false);
  for (const Generation& generation : of(subject)) {
    if (generation.incarnation == 0) break;
    const Lineup holders(roster_, subject, generation.holders);
    if (&generation == of(subject).data()) note_spread(subject, holders.spread() == kWide);
    has_lost |= holders.has_lost() || Lineup(roster_, subject, generation.readers).has_lost();
  }
  return has_lost;
}

}  // namespace hearsay
