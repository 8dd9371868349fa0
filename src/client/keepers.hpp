// Turns a subject's table of keepers into that part of the answer to `freshest`.
#pragma once

#include "ipc/view.hpp"

namespace hearsay {

inline Duration feed_age(const View& view, MachineId machine, std::atomic<Time> FeedTimes::*feed,
                         Time now) {
  const Time time = (view.header->feeds[machine % kMaxMachines].*feed).load();
  return time != 0 ? age_of(time, now) : kUnknownAge;
}

// Says how recent the feed is that the holder's claim came by.
inline void date_by_feed(Duration age, Holder& holder) {
  holder.feed_age = age;
  holder.behind = holder.feed_age >= Duration(kFeedBehind);
}

// A machine's feed no longer speaks for a worker that has left it, and nor do its signs of life.
inline Duration keeper_feed_age(const View& view, WorkerId keeper, Time now) {
  const Vitals& vitals = view.vitals(keeper);
  return std::max(feed_age(view, vitals.machine.load(), &FeedTimes::keepers, now),
                  age_of(view.reported_at(keeper), now));
}

// Sends may share a stamp. A count of 0 is not known, and so is not earlier.
inline bool is_later(const Keeping& held, Stamp stamp, std::uint64_t send_count) {
  return held.stamp != stamp ? held.stamp > stamp : send_count != 0 && held.detail > send_count;
}

// The ages of one table's keepers. They must be taken while the table is read: a later look at a
// feed could vouch for changes that the copy lacks.
class KeeperAges {
 public:
  void note(std::size_t place, WorkerId keeper, Duration age) {
    keepers_[place] = keeper;
    ages_[place] = age;
  }
  [[nodiscard]] Duration of(const Keeping& held) const {
    return ages_[std::ranges::find(keepers_, held.keeper) - keepers_.begin()];
  }

 private:
  std::array<WorkerId, KeeperTable::kCapacity> keepers_{};
  std::array<Duration, KeeperTable::kCapacity> ages_{};
};

// A keeper whose feed is far behind may have let go long ago, so it is left out. But if it is
// better than all the others it stays, or an older state would pass for the newest. Returns how
// many are left at the front of `ranked`, and whether all of those are in date.
inline std::pair<std::size_t, bool> drop_far_behind(std::span<Keeping> ranked,
                                                    const KeeperAges& ages) {
  std::size_t count = 0;
  std::size_t late = 0;  // Those before the best that is in date.
  for (const Keeping held : ranked) {
    const bool is_late = ages.of(held) >= Duration(kFeedFarBehind);
    if (count == late) {
      while (!is_late && late != 0 && !is_later(ranked[late - 1], held.stamp, held.detail))
        count = --late;
      late += is_late ? 1 : 0;
    } else if (is_late) {
      continue;
    }
    ranked[count++] = held;
  }
  return {count, late == 0};
}

// `may_name(keeping)` leaves out those that are silent, restarted or excluded. An
// `incarnation` of 0 takes the state of any. Returns false if a better keeper may be missing, or
// if the best is far behind. Keepers whose stamps could not be checked come last, with none.
template <class MayName>
bool rank_keepers(const View& view, WorkerId subject, Incarnation incarnation, Time now,
                  MayName may_name, Ranking& out, Stamp& best_proven) {
  std::array<Keeping, KeeperTable::kCapacity> table;
  KeeperAges ages;
  std::size_t count = 0;
  bool may_lack = false;
  const bool whole = view.keepers(subject).read([&](const KeeperTable& all) {
    count = 0;
    bool has_passed_better = false;
    for (const Keeping held : all.ranked) {
      if (!held.stamp.known() || view.is_bygone(subject, held.stamp.incarnation)) break;
      if (incarnation != 0 && held.stamp.incarnation != incarnation) continue;
      if (may_name(held)) {
        ages.note(count, held.keeper, keeper_feed_age(view, held.keeper, now));
        table[count++] = held;
      } else {
        has_passed_better |= count == 0;
      }
    }
    // A table keeps one keeper for its machine's sake, though better ones have no place. That is
    // never its best, and no other that can be named comes after it under the same stamp.
    const bool wins_ties =
        count == 0 || !has_passed_better || (count > 1 && table[1].stamp == table[0].stamp);
    const Incarnation latest = std::max(all.left_out, all.left_out_before).incarnation;
    may_lack = !view.is_bygone(subject, latest) &&
               all.may_lack(incarnation, count != 0 ? table[0].stamp : Stamp{}, wins_ties);
  });
  if (!whole) return false;
  Stamp unchecked;
  for (std::size_t place = count; place-- != 0;) {
    if (table[place].is_reached != 0) continue;
    unchecked = std::exchange(table[place].stamp, {});
    const std::span rest = std::span(table).first(count).subspan(place);
    std::ranges::rotate(rest, rest.begin() + 1);
  }
  bool is_in_date = false;
  std::tie(count, is_in_date) = drop_far_behind(std::span(table).first(count), ages);
  if (count > Ranking::kCapacity) {
    const std::size_t outsider =
        find_outsider(std::span(table).first(count), view.vitals(subject).machine.load(),
                      [&](const Keeping& one) { return view.vitals(one.keeper).machine.load(); });
    if (outsider >= Ranking::kCapacity && outsider < count)
      table[Ranking::kCapacity - 1] = table[outsider];
  }
  for (const Keeping& held : std::span(table).first(std::min(count, Ranking::kCapacity))) {
    if (held.is_proven != 0) best_proven = std::max(best_proven, held.stamp);
    out.entries[out.count++] = {.worker = view.id_at(held.keeper, held.incarnation),
                                .incarnation = held.incarnation,
                                .stamp = held.stamp,
                                .age = age_of(view.if_sure(held.since()), now),
                                .send_count = held.detail};
    date_by_feed(ages.of(held), out.entries[out.count - 1]);
  }
  return !may_lack && is_in_date && (count == 0 || unchecked <= table[0].stamp);
}

}  // namespace hearsay
