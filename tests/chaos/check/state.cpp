// Keepers must have held what they are named for, and fetches must return what was published.
#include <algorithm>
#include <optional>

#include "check/history.hpp"

namespace hearsay::chaos {
namespace {

// For a claim to reach every machine, or a silent keeper's place to be filled.
constexpr Micros kClaimSpreadTime = 2 * kSecond;

Stamp owed(const HoldCalled& hold) { return hold.is_boast != 0 ? Stamp{} : hold.stamp; }

// One keeper's calls about one subject.
struct Holds {
  std::vector<HoldCalled> all;
  std::map<Stamp, std::size_t> past_last;  // The place in `all` after the last with each stamp.
  bool has_boasted = false;
};

// One call of `hold`, among all about its subject.
struct Keeping {
  Micros earliest;  // On the first machine's clock.
  const Life* keeper;
  Stamp stamp;
  Stamp most_so_far = {};
};

class StateCheck {
 public:
  StateCheck(const History& history, Findings& findings) : history_(history), findings_(findings) {
    for_each_life([&](const Life& life) {
      for (const HoldCalled& hold : life.holds) {
        Holds& holds = holds_[hold.subject][&life];
        holds.all.push_back(hold);
        holds.past_last[hold.stamp] = holds.all.size();
        holds.has_boasted |= hold.is_boast != 0;
        const Span time = history_.clocks().on_first_clock(hold.time, life.summary.machine);
        claims_[hold.subject].push_back({time.from, &life, owed(hold)});
      }
    });
    for (auto& [subject, claims] : claims_) {
      std::ranges::stable_sort(claims, {}, &Keeping::earliest);
      Stamp most;
      for (Keeping& claim : claims) claim.most_so_far = most = std::max(most, claim.stamp);
    }
  }

  void run() {
    for_each_life([&](const Life& life) {
      for (const KeeperNamed& named : life.keepers) check_keeper(life, named);
      for (const BestKept& answer : life.best_kept) check_best(life, answer);
      for (const Fetched& fetched : life.fetched) {
        check_version(life, fetched);
        for (const Life* subject : history_.lives_of(fetched.subject))
          check_not_older(life, fetched, *subject);
      }
    });
  }

 private:
  template <class Visit>
  void for_each_life(Visit visit) const {
    for (const auto& [worker, lives] : history_.workers()) {
      for (const Life* life : lives) visit(*life);
    }
  }

  [[nodiscard]] Span convert(Micros time, const Life& from, const Life& to) const {
    return history_.clocks().convert(time, from.summary.machine, to.summary.machine);
  }

  void check_keeper(const Life& asker, const KeeperNamed& named) {
    if (history_.lost(named.keeper, named.incarnation)) return;
    const Life* keeper = history_.find(named.keeper, named.incarnation);
    const auto& by_keeper = holds_[named.subject];
    const auto holds = by_keeper.find(keeper);
    const bool held = holds != by_keeper.end() &&
                      (named.stamp.known() ? holds->second.past_last.contains(named.stamp)
                                           : holds->second.has_boasted);
    findings_.expect(held, Rule::keeper_held, "worker {} was told that {} ({}) keeps {} of {}",
                     asker.summary.worker, named.keeper, named.incarnation, named.stamp,
                     named.subject);
    if (held && named.stamp.known()) check_feed_age(asker, *keeper, holds->second, named);
  }

  // A hold has ended by the time that a later one has been made.
  void check_feed_age(const Life& asker, const Life& keeper, const Holds& holds,
                      const KeeperNamed& named) {
    const std::size_t next = holds.past_last.at(named.stamp);
    bool had_ended = false;
    if (next != holds.all.size()) {
      const auto made = std::find_if(
          std::ranges::upper_bound(keeper.holds_made, holds.all[next].time, {}, &HoldMade::time),
          keeper.holds_made.end(),
          [&](const HoldMade& one) { return one.subject == named.subject; });
      had_ended = made != keeper.holds_made.end() &&
                  made->time < convert(named.kept_at, asker, keeper).from;
    }
    findings_.expect(!had_ended, Rule::keeper_has_its_age,
                     "worker {} was told that {} kept {} of {} at {}, but it had let go",
                     asker.summary.worker, named.keeper, named.stamp, named.subject, named.kept_at);
  }

  // The least that the keeper held throughout the last while. Nothing if it had made no claim by
  // then, or was not active.
  std::optional<Stamp> kept_throughout(const Life& asker, const BestKept& answer,
                                       const Life& keeper) {
    const Micros since = answer.asked - kClaimSpreadTime;
    const std::vector<HoldCalled>& holds = holds_[answer.subject][&keeper].all;
    const Span span{convert(since, asker, keeper).from, convert(answer.answered, asker, keeper).to};
    const auto later = std::ranges::upper_bound(holds, span.from, {}, &HoldCalled::time);
    const auto covers = [&](const Span& one) { return one.from <= span.from && one.to >= span.to; };
    if (later == holds.begin() || std::ranges::none_of(keeper.active, covers) ||
        !history_.sound(since, asker.summary.worker, keeper.summary.worker)) {
      return std::nullopt;
    }
    Stamp least = owed(later[-1]);
    for (auto next = later; next != holds.end() && next->time <= span.to; ++next)
      least = std::min(least, owed(*next));
    return least;
  }

  // The best keeper has at least what any active one has held throughout the last while. Only one
  // that had claimed more than the answer by then can break that, so the search goes back through
  // the claims until none that high is left.
  void check_best(const Life& asker, const BestKept& answer) {
    const Micros since = answer.asked - kClaimSpreadTime;
    if (!history_.sound(since, asker.summary.worker, asker.summary.worker)) return;
    const std::vector<Keeping>& claims = claims_[answer.subject];
    const Micros latest = history_.clocks().on_first_clock(since, asker.summary.machine).to;
    for (auto next = std::ranges::upper_bound(claims, latest, {}, &Keeping::earliest);
         next != claims.begin() && next[-1].most_so_far > answer.stamp; --next) {
      const Keeping& claim = next[-1];
      if (claim.stamp <= answer.stamp) continue;
      if (const auto kept = kept_throughout(asker, answer, *claim.keeper); kept > answer.stamp) {
        return findings_.expect(
            false, Rule::keepers_keep_up,
            "worker {} was told at {} that the best kept of {} is {}, and {} kept {}",
            asker.summary.worker, answer.answered, answer.subject, answer.stamp,
            claim.keeper->summary.worker, *kept);
      }
    }
    // An answer counts as checked only if some keeper could have shown it wrong.
    const auto could = [&](const auto& entry) {
      return kept_throughout(asker, answer, *entry.first).has_value();
    };
    if (std::ranges::any_of(holds_[answer.subject], could))
      findings_.expect(true, Rule::keepers_keep_up, "");
  }

  void check_version(const Life& asker, const Fetched& fetched) {
    if (!fetched.stamp.known() || history_.lost(fetched.subject, fetched.stamp.incarnation)) return;
    bool is_whole = false;
    if (const Life* subject = history_.find(fetched.subject, fetched.stamp.incarnation)) {
      const auto version =
          std::ranges::lower_bound(subject->published, fetched.stamp, {}, &Published::stamp);
      // It may have been killed in the call.
      is_whole = version == subject->published.end()
                     ? fetched.checksum == subject->summary.checksum_being_published
                     : version->stamp == fetched.stamp && version->checksum == fetched.checksum;
    }
    findings_.expect(is_whole && (!fetched.newer.known() || fetched.newer > fetched.stamp),
                     Rule::fetched_was_published,
                     "worker {} fetched {} of {}, with {} out of reach", asker.summary.worker,
                     fetched.stamp, fetched.subject, fetched.newer);
  }

  void check_not_older(const Life& asker, const Fetched& fetched, const Life& subject) {
    if (!history_.sound(fetched.asked, asker.summary.worker, fetched.subject)) return;
    const Micros asked = convert(fetched.asked, asker, subject).from;
    const auto next = std::ranges::lower_bound(subject.published, asked, {}, &Published::time);
    if (next != subject.published.begin() &&
        history_.sound(next[-1].time, asker.summary.worker, fetched.subject)) {
      findings_.expect(fetched.stamp >= next[-1].stamp, Rule::fetch_is_the_newest,
                       "worker {} fetched {} of {} from {}, after {} was published",
                       asker.summary.worker, fetched.stamp, fetched.subject, fetched.asked,
                       next[-1].stamp);
    }
  }

  const History& history_;
  Findings& findings_;
  std::map<Word, std::map<const Life*, Holds>> holds_;  // By subject.
  std::map<Word, std::vector<Keeping>> claims_;         // The same, in order of time.
};

}  // namespace

void check_state(const History& history, Findings& findings) {
  StateCheck(history, findings).run();
}

}  // namespace hearsay::chaos
