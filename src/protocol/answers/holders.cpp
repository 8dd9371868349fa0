#include "protocol/answers/holders.hpp"

#include "base/prefetch.hpp"

namespace hearsay {

namespace {

constexpr std::uint64_t kRecentMs = 1000;

}  // namespace

void Holders::grow() {
  subjects_.reserve(context_.plan.max_columns);
  for (std::size_t subject = subjects_.size(); subject < context_.columns; ++subject) {
    Seqlock<Standings>& standings = context_.view.columns[subject].standings;
    if (standings.torn()) standings.edit([](Standings& all) { all = {}; });
  }
  subjects_.resize(context_.columns);
  touched_.resize(blocks_for(context_.columns), ~std::uint64_t{0});
}

void Holders::touch(const Raised& raised) {
  if (raised.count == 0) return;
  for (std::size_t block = 0; block < raised.masks.size(); ++block)
    touched_[block] |= raised.masks[block];
}

void Holders::nominate(WorkerId subject) {
  if (!std::exchange(subjects_[subject].nominated, true)) nominated_.push_back(subject);
}

// Longer than the gap between a busy subject's nominations, and their way here.
Time Holders::hold_off() const {
  const Time gap = announcement_gap(context_);
  return std::max(context_.view.header->event_resolution.load(std::memory_order_relaxed), gap) +
         2 * gap;
}

// The lowest place that can go while holders stay on two machines besides the subject's. Whoever
// then wins a tie, a runner-up would outlive both its machine and the subject's.
std::size_t Holders::least_missed(std::span<const Holding> ranked, WorkerId subject) const {
  const auto machines_without = [&](std::size_t skipped) {
    std::optional<MachineId> first;
    for (std::size_t index = 0; index < ranked.size(); ++index) {
      const MachineId machine = roster_.life(ranked[index].worker).machine;
      if (index == skipped || machine == roster_.life(subject).machine) continue;
      if (first && *first != machine) return 2;
      first = machine;
    }
    return first ? 1 : 0;
  };
  const int machines = machines_without(ranked.size());
  std::size_t place = ranked.size() - 1;
  while (machines_without(place) < machines) --place;
  return place;
}

// Among equals the older entry stays, so that a table settles.
template <class Key>
Holders::Rank Holders::insert(Holdings& holdings, const Holding& fresh, WorkerId subject,
                              Key key) const {
  // In a large fleet nearly every claim is a new winner. Looking up the others' lives and machines
  // would then be most of the cost, and they are recent winners from all over the fleet anyway.
  if (context_.fleet.machines.size() > 64 && key(fresh) > key(holdings[0]) &&
      holdings.back().incarnation != 0 && fresh.since_ms < holdings.back().since_ms + kRecentMs) {
    Holding carried = fresh;
    for (Holding& held : holdings) {
      std::swap(held, carried);
      if (carried.worker == fresh.worker) break;
    }
    return Rank::top;
  }
  std::array<Holding, Ranking::kCapacity + 1> all;
  std::size_t count = 0;
  for (const Holding& held : holdings) {
    if (held.incarnation == 0 || !roster_.is_alive(held.worker, held.incarnation)) continue;
    if (held.worker != fresh.worker) {
      all[count++] = held;
    } else if (key(held) >= key(fresh)) {
      return Rank::none;
    }
  }
  std::size_t place = count++;
  for (; place > 0 && key(all[place - 1]) < key(fresh); --place) all[place] = all[place - 1];
  all[place] = fresh;

  if (count == all.size()) {
    const std::size_t loser = least_missed(all, subject);
    if (loser == place) return Rank::none;
    std::shift_left(all.begin() + loser, all.end(), 1);
    --count;
  }
  holdings = {};
  std::copy_n(all.begin(), count, holdings.begin());
  return place == 0 ? Rank::top : Rank::runner_up;
}

Holders::Rank Holders::place(const HolderClaim& claim, bool apply) {
  const Holding& fresh = claim.holding;
  if (fresh.worker == claim.subject || !roster_.is_alive(fresh.worker, fresh.incarnation))
    return Rank::none;
  Column& column = context_.view.columns[claim.subject];
  const Standings& standings = column.standings.peek();
  const std::size_t index = claim.subject_incarnation >= standings[0].incarnation ? 0 : 1;
  if (claim.subject_incarnation < standings[index].incarnation) return Rank::none;
  const bool is_new = claim.subject_incarnation != standings[index].incarnation;

  Generation next =
      is_new ? Generation{.incarnation = claim.subject_incarnation} : standings[index];
  Rank rank =
      insert(next.holders, fresh, claim.subject, [](const Holding& held) { return held.event; });
  // When a winner is lost, every machine that ties could take its place. Few need to.
  if (fresh.event <= next.best_event) rank = std::min(rank, Rank::runner_up);
  if (fresh.send_count != 0) {
    rank = std::max(rank, insert(next.readers, fresh, claim.subject,
                                 [](const Holding& held) { return held.send_count; }));
  }
  if (rank == Rank::none || !apply) return rank;

  if (index == 0 && fresh.event > next.best_event) {
    column.learnt_at.store(static_cast<Time>(fresh.since_ms) * kMillisecond,
                           std::memory_order_relaxed);
  }
  next.best_event = std::max(next.best_event, fresh.event);
  Subject& subject = subjects_[claim.subject];
  const bool shifts = is_new && index == 0;
  column.standings.edit([&](Standings& all) {
    if (shifts) all[1] = all[0];
    all[index] = next;
  });
  if (shifts) subject.improved_at[1] = subject.improved_at[0];
  if (rank == Rank::top) {
    subject.improved_at[index] = context_.now;
    subject.hesitations = 0;
  }
  return rank;
}

void Holders::offer(std::span<const HolderClaim> claims) {
  for (const HolderClaim& claim : claims) {
    const Column& column = context_.view.columns[claim.subject];
    __builtin_prefetch(&column.learnt_at);
    __builtin_prefetch(&subjects_[claim.subject]);
    prefetch_to_write(reinterpret_cast<const std::byte*>(&column.standings),
                      sizeof(Generation) + kCacheLine);
  }
  for (const HolderClaim& claim : claims) place(claim, true);
}

// All that this machine's workers could claim about the subject, the strongest first.
void Holders::gather(WorkerId subject) {
  candidates_.clear();
  const Column& column = context_.view.columns[subject];
  const Generation& newest = column.standings.peek()[0];
  for (const auto& resident : residents_) {
    const Incarnation incarnation = resident->grant().incarnation;
    const Stamp known = resident->row.row().get(subject);
    if (!known.known() || resident->id == subject || !roster_.is_alive(resident->id, incarnation))
      continue;
    const auto add = [&](Stamp stamp, std::uint64_t send_count) {
      // A machine that missed the first claim to an event must not take this one for fresh news.
      const bool is_news = stamp > Stamp{newest.incarnation, newest.best_event};
      const Time since = is_news ? context_.now : column.learnt_at.load(std::memory_order_relaxed);
      candidates_.push_back({subject,
                             stamp.incarnation,
                             {incarnation, stamp.event, send_count, resident->id,
                              static_cast<std::uint64_t>(since / kMillisecond)}});
    };
    const Contact& contact = resident->mailbox.contact(subject);
    std::uint64_t send_count = 0;
    for (const Latch<Reading>* latch : {&contact.read_earlier, &contact.read}) {
      const Reading read = latch->load();
      const Stamp stamp{read.mark.incarnation, read.event};
      if (read.reader != incarnation || !stamp.known() || stamp > known) continue;
      if (stamp.incarnation == known.incarnation) {
        send_count = read.send_count;
      } else {
        add(stamp, read.send_count);
      }
    }
    add(known, send_count);
  }
  std::ranges::sort(candidates_, std::greater{}, [](const HolderClaim& claim) {
    return std::tuple(claim.subject_incarnation, claim.holding.event, claim.holding.send_count,
                      WorkerId(claim.holding.worker));
  });
}

void Holders::volunteer(const HolderClaim& claim) {
  outgoing_.push_back(claim);
  volunteer_budget_.spend(static_cast<double>(context_.fleet.machines.size() * context_.slowdown));
}

// Returns whether anything is left that may have to be claimed later.
bool Holders::consider(WorkerId id, bool nominated) {
  Subject& subject = subjects_[id];
  const Time quiet_before = context_.now - hold_off();
  const bool recently_restarted = context_.now - subject.improved_at[1] < 5 * kSecond;
  if (!nominated && subject.improved_at[0] > quiet_before && !recently_restarted) return true;
  const std::array quiet{subject.improved_at[0] <= quiet_before,
                         subject.improved_at[1] <= quiet_before};
  const Incarnation newest = context_.view.columns[id].standings.peek()[0].incarnation;

  // Many machines may have a runner-up. About eight speak at first, and twice as many each time.
  const bool my_turn =
      context_.random() % context_.fleet.machines.size() < (8U << subject.hesitations);
  bool left = false;
  bool hesitated = false;
  bool announced = false;
  gather(id);
  for (const HolderClaim& claim : candidates_) {
    const Rank rank = place(claim, false);
    if (rank == Rank::none) continue;
    const bool is_quiet = quiet[claim.subject_incarnation >= newest ? 0 : 1];
    const bool speaks = rank == Rank::top ? nominated || is_quiet : is_quiet && my_turn;
    if (!speaks || !(nominated ? has_room() : may_volunteer())) {
      left = true;
      hesitated |= is_quiet;
      continue;
    }
    place(claim, true);
    nominated ? outgoing_.push_back(claim) : volunteer(claim);
    announced = has_news_ = true;
  }
  if (hesitated && subject.hesitations < 10) ++subject.hesitations;
  if (announced && repeats_.size() < subjects_.size())
    repeats_.emplace_back(context_.now + hold_off() + 100 * kMillisecond, id);
  return left;
}

void Holders::repeat(WorkerId subject) {
  const Standings& standings = context_.view.columns[subject].standings.peek();
  for (std::size_t index = 0; index < standings.size(); ++index) {
    const Generation& generation = standings[index];
    if (generation.incarnation == 0) return;
    if (context_.now - subjects_[subject].improved_at[index] < hold_off()) continue;
    for (const Holdings* holdings : {&generation.readers, &generation.holders}) {
      for (const Holding& held : *holdings) {
        const auto same = [&](const Holding& other) {
          return other.worker == held.worker && other.event == held.event &&
                 other.incarnation == held.incarnation;
        };
        if (held.incarnation == 0 || residents_.find(held.worker) == nullptr ||
            !roster_.is_alive(held.worker, held.incarnation) || !may_volunteer() ||
            (holdings == &generation.holders && std::ranges::any_of(generation.readers, same))) {
          continue;
        }
        volunteer({subject, generation.incarnation, held});
      }
    }
  }
}

void Holders::tick() {
  for (const WorkerId subject : nominated_) {
    subjects_[subject].nominated = false;
    consider(subject, true);
  }
  nominated_.clear();
  if (touched_.empty() || ++ticks_ % context_.slowdown != 0) return;

  // A holder that is lost leaves a place in any table.
  if (roster_version_ != roster_.version() &&
      context_.now - all_touched_at_ >= 100 * kMillisecond * context_.slowdown) {
    roster_version_ = roster_.version();
    all_touched_at_ = context_.now;
    std::ranges::fill(touched_, ~std::uint64_t{0});
  }
  for (std::size_t words =
           std::max(std::min<std::size_t>(touched_.size(), 8), (touched_.size() + 3) / 4);
       words > 0 && may_volunteer(); --words) {
    next_word_ = (next_word_ + 1) % touched_.size();
    for_each_bit(std::exchange(touched_[next_word_], 0), [&](std::size_t bit) {
      const auto subject = static_cast<WorkerId>(next_word_ * 64 + bit);
      if (consider(subject, false)) touch(subject);
    });
  }

  for (; !repeats_.empty() && repeats_.front().first <= context_.now; repeats_.pop_front()) {
    repeat(repeats_.front().second);
  }
  // Every subject comes round in 0.8 s in a small fleet, and in 3.2 s in a large one.
  const std::size_t count = subjects_.size() / (subjects_.size() <= 512 ? 32 : 128);
  for (std::size_t done = 0; done < count && volunteer_budget_.is_ample(); ++done) {
    next_to_repeat_ = (next_to_repeat_ + 1) % subjects_.size();
    repeat(static_cast<WorkerId>(next_to_repeat_));
  }
}

}  // namespace hearsay
