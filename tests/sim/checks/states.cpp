#include "sim/checks/states.hpp"

#include <ranges>

namespace hearsay::sim {
namespace {

// A lost claim must be repaired, and a silent keeper's place be filled, in this time.
constexpr Time kKeepersDue = 2 * kSilence;
// For clocks that run at different rates.
constexpr Time kDrift = 10 * kMillisecond;

}  // namespace

bool States::is_reached(WorkerId q, Stamp stamp) {
  const Lifetime* life = lives_.find(q, stamp.incarnation);
  const auto version = versions_[q].lower_bound(stamp);
  return (life != nullptr && stamp <= life->stamp()) ||
         (version != versions_[q].end() && version->first.incarnation == stamp.incarnation);
}

void States::held(const Lifetime& keeper, WorkerId q, Stamp stamp) {
  // Above a resolution of 0, a published version may be this far ahead of its worker's events.
  const std::uint64_t lead = keeper.computer->view()->header->event_resolution.load() > 0 ? 256 : 0;
  const Stamp known = keeper.endpoint->knows(q);
  if (stamp > Stamp{known.incarnation, known.event + lead})
    violate("overstated", "{} holds w{} at {}, which it does not know", keeper.label(), q, stamp);
  std::vector<Held>& history = holds_[q][{keeper.worker, keeper.incarnation}];
  if (!history.empty()) history.back().until = timeline_.now();
  history.push_back({stamp, timeline_.now(),
                     stamp.incarnation == known.incarnation && stamp <= known,
                     is_reached(q, stamp)});
}

void States::published(const Lifetime& life, Stamp stamp, Bytes bytes) {
  timeline_.trace("{} publishes {} bytes as {}", life.label(), bytes.size(), stamp);
  if (!versions_[life.worker].emplace(stamp, Version{bytes, &life, timeline_.now()}).second)
    violate("reused", "{} published {} twice", life.label(), stamp);
}

void States::check_entries(const Lifetime& reader, const Message& message,
                           const NewsSubjects& wanted) {
  const News& news = message.news;
  const bool wants_all = wanted.front() == ~std::uint64_t{0};
  const Mailbox mailbox = reader.mailbox();
  if (news.entries_cut) told_of_cuts_.insert(&reader);
  if (message.id.track != Track::ordinary) {
    if (wants_all && news.count != 0 && !news.entries_cut)
      violate("named news", "{} is not told that an urgent message names nobody", reader.label());
    return;
  }
  // It was queued for a predecessor that may have wanted other names.
  if (news.entries_cut && news.entries.empty() && reader.queue != reader.incarnation &&
      message.waited >= Duration(reader.computer->now() - mailbox.header->subjects_changed_at))
    return;
  if ((news.entries_cut && mailbox.port->drops.any.load() == 0) ||
      (news.verdict != News::Verdict::cannot_tell &&
       (wants_all ? news.entries.size() != news.count : news.entries.size() > news.count))) {
    violate("named news", "{} has {} entries for news of {}", reader.label(), news.entries.size(),
            news.count);
  }
  const bool has_seen_all =
      !told_of_cuts_.contains(&reader) && mailbox.port->inbox.load().binding == reader.queue;
  for (const auto& [q, before, after] : news.entries) {
    lives_.require_reached(q, before, "news");
    lives_.require_reached(q, after, "news");
    const Stamp earlier = std::exchange(named_[{&reader, q}], after);
    if ((wanted[q / kBlockCells] & bit_of(q)) == 0 || q == message.sender || q == reader.worker ||
        before < earlier || after <= before || after > reader.endpoint->knows(q) ||
        (news.exact && after > lives_.best_row(message.sender)[q])) {
      violate("named news", "{} is told by w{} that w{} rose from {} to {}", reader.label(),
              message.sender, q, before, after);
    }
    // Other rises come from the reader's queries, and from messages of `q` itself.
    if (earlier.known() && before > std::max(earlier, mailbox.learnt(q).load()) && has_seen_all &&
        reader.computer->view()->is_member(q) && mailbox.contact(q).accepted.load().letters == 0) {
      violate("named news", "{} was never told that w{} rose from {} to {}", reader.label(), q,
              earlier, before);
    }
    ++tally_.entries;
  }
}

void States::check_keeper(const Questioner& asker, WorkerId q, const Holder& keeper) {
  const std::vector<Held>& history = holds_[q][{keeper.worker, keeper.incarnation}];
  // Only a stamp that the keeper did not know may be left out.
  const auto held = std::find_if(history.rbegin(), history.rend(), [&](const Held& one) {
    return keeper.stamp.known() ? one.stamp == keeper.stamp
                                : one.stamp.known() && !one.of_newest_known;
  });
  if (keeper.stamp.known() && !is_reached(q, keeper.stamp))
    violate("overstated", "w{} is said to keep w{} at {}, which it never reached", keeper.worker, q,
            keeper.stamp);
  if (held == history.rend()) {
    violate("overstated", "w{}/{:x} never held w{} at {}", keeper.worker, keeper.incarnation, q,
            keeper.stamp);
  }
  // A stamp of an earlier incarnation may be only the keeper's word, which nobody must learn.
  const bool is_proven = std::ranges::all_of(
      history, [&](const Held& one) { return one.stamp != keeper.stamp || one.of_newest_known; });
  if (is_proven && asker.life != nullptr && asker.life->worker != q &&
      asker.queries.knows(q) < keeper.stamp)
    violate("knowledge", "{} was shown w{} at {}", asker.life->label(), q, keeper.stamp);
  const Lifetime& life = *lives_.find(keeper.worker, keeper.incarnation);
  const Time until = std::min(held->until, life.ended_at);
  const Time due = timeline_.now() - kKeepersDue;
  if (until < due && health_.joined(*life.computer, asker.computer, due) &&
      health_.placement(life.worker).since() < due - kRecovery) {
    violate("stale keeper", "c{} says that {} keeps w{} at {}, which ended at {:.3f}",
            asker.computer.index(), life.label(), q, keeper.stamp, seconds(until));
  }
  const Time age = timeline_.now() - std::min(held->until, timeline_.now());
  if (keeper.feed_age.count() < age - kDrift || (!keeper.behind && age > kSilence + kDrift)) {
    violate("feed age", "c{} says that {} kept w{} at {} {:.3f} s ago, but it let go {:.3f} s ago",
            asker.computer.index(), life.label(), q, keeper.stamp, seconds(keeper.feed_age.count()),
            seconds(age));
  }
  // Marking every claim would pass that.
  if (keeper.behind && health_.in_view(life, asker.computer, due)) {
    violate("feed age", "c{} needlessly has the claims of {} as {:.3f} s behind",
            asker.computer.index(), life.label(), seconds(keeper.feed_age.count()));
  }
  ++tally_.keepers;
}

void States::ask_keepers(const Questioner& asker, WorkerId q) {
  const Freshest answer = asker.queries.freshest(q, {}, asker.computer.now());
  const Ranking& keepers = answer.keepers;
  if (asker.life != nullptr) lives_.refresh(*asker.life);
  for (const Holder& keeper : keepers) {
    check_keeper(asker, q, keeper);
    if (answer.coverage.reliable && keeper.feed_age.count() > kKeepersDue + kDrift) {
      violate("feed age", "c{} relies on a claim of w{} that is {:.3f} s behind",
              asker.computer.index(), keeper.worker, seconds(keeper.feed_age.count()));
    }
  }
  if (!std::ranges::is_sorted(keepers, std::greater{}, &Holder::stamp))
    violate("freshest", "the keepers of w{} are out of order", q);

  const Time due = timeline_.now() - kKeepersDue;
  if (health_.placement(q).since() > due - kRecovery) return;
  const Time settled = timeline_.now() - kRecovery;
  const bool may_be_refilling = std::ranges::any_of(holds_[q], [&](const auto& entry) {
    const Lifetime& life = *lives_.find(entry.first.first, entry.first.second);
    return (!entry.second.empty() && entry.second.back().since > settled) ||
           (life.ended_at > settled && !health_.in_view(life, asker.computer, settled));
  });
  for (const auto& [name, history] : holds_[q]) {
    if (history.empty() || !history.back().stamp.known() || history.back().since > due) continue;
    if (!history.back().was_reached) continue;
    const Lifetime& life = *lives_.find(name.first, name.second);
    // Whatever is slow, an answer that admits to no gap has every keeper that it shows to be alive.
    const Presence seen = asker.queries.presence(life.worker, asker.computer.now());
    const bool is_vouched_for = answer.coverage.reliable && answer.machines_behind == 0 &&
                                holds_[q].size() <= KeeperTable::kCapacity &&
                                seen.incarnation == life.incarnation && seen.cause == Cause::none &&
                                asker.computer.view()->is_member(life.worker) &&
                                life.ended_at == kEndOfTime;
    const bool is_in_view = health_.in_view(life, asker.computer, due);
    if (!is_in_view && !is_vouched_for) continue;
    ++tally_.fresh_keepers;
    if (!keepers.empty() && keepers[0].stamp >= history.back().stamp) continue;
    // A table whose keepers have all just gone takes a moment to fill again, and says so.
    if (!answer.coverage.reliable && holds_[q].size() > KeeperTable::kCapacity && may_be_refilling)
      continue;
    // So does one with a stamp that cannot be checked, which the subject's own agent always can.
    const Held& held = history.back();
    const Lifetime& subject = *lives_.find(q, held.stamp.incarnation);
    if (!answer.coverage.reliable && !held.of_newest_known &&
        (subject.ended_at != kEndOfTime || !health_.in_view(subject, *life.computer, held.since))) {
      continue;
    }
    violate(is_in_view ? "stale keeper" : "feed age",
            "c{} does not know that {} has kept w{} at {} since {:.3f}", asker.computer.index(),
            life.label(), q, history.back().stamp, seconds(history.back().since));
  }
}

void States::check_fetched(const Computer& computer, const Fetch& fetch, const State& state) {
  const auto& versions = versions_[state.worker];
  const auto version = versions.find(state.stamp);
  if (state.stamp.known() &&
      (version == versions.end() || !std::ranges::equal(state.bytes, version->second.bytes) ||
       (fetch.incarnation != 0 && state.stamp.incarnation != fetch.incarnation))) {
    violate("garbled state", "c{} fetched {} bytes of w{} as {}, which it did not publish",
            computer.index(), state.bytes.size(), state.worker, state.stamp);
  }
  if (state.newer.known() && (!versions.contains(state.newer) || state.newer <= state.stamp))
    violate("overstated", "w{} has no version {} after {}", state.worker, state.newer, state.stamp);
  if (!state.out_of_reach && fetch.incarnation == 0) check_nothing_missed(computer, fetch, state);
  tally_.fetched += state.stamp.known() ? 1 : 0;
  tally_.out_of_reach += state.newer.known() ? 1 : 0;

  // What a worker in view published before the fetch began is returned, or else said to exist.
  for (const auto& [stamp, published] : versions | std::views::reverse) {
    if (published.published_at > fetch.began_at - kKeepersDue) continue;
    // A commit whose pages its own disk has not taken is kept from readers.
    if (keeps_all_as_logs() &&
        health_.disk(*published.life->computer).since() > published.published_at - kKeepersDue)
      break;
    if ((fetch.incarnation == 0 || fetch.incarnation == stamp.incarnation) &&
        std::max(state.stamp, state.newer) < stamp &&
        health_.in_view(*published.life, computer, fetch.began_at - kKeepersDue)) {
      violate("stale state", "c{} fetched w{} at {}, though it published {} at {:.3f}",
              computer.index(), state.worker, state.stamp, stamp, seconds(published.published_at));
    }
    break;
  }
}

void States::begin_fetch(Computer& computer) {
  Random& random = timeline_.random;
  std::vector<WorkerId> subjects = lives_.ids();
  Incarnation incarnation = 0;
  if (!random.one_in(5)) subjects = {random.pick(subjects)};
  if (const auto& lives = lives_.of(subjects[0]); !lives.empty() && random.one_in(4))
    incarnation = random.pick(lives)->incarnation;
  // A fetch that is under way is killed, with its leases.
  fetches_.erase(computer.index());
  fetches_.emplace(computer.index(),
                   Fetch{{computer, subjects, incarnation}, incarnation, timeline_.now()});
}

void States::keep_fetching() {
  if (stopped_) return;
  Random& random = timeline_.random;
  std::erase_if(fetches_, [](const auto& entry) {
    return entry.second.process.is_stranded() || entry.second.process.is_done();
  });
  for (auto& [index, fetch] : fetches_) {
    while (const auto state = fetch.process.poll())
      check_fetched(site_.computers[index], fetch, *state);
  }
  Computer& computer = site_.computers[random.below(site_.computers.size())];
  if (const std::optional<View> view = computer.view(); view && computer.state_file) {
    ask_keepers({computer, {*view, nullptr}}, random.pick(lives_.ids()));
    if (random.one_in(fetches_.contains(computer.index()) ? 30 : 3)) begin_fetch(computer);
  }
  timeline_.after(random.between(0, 40 * kMillisecond), [this] { keep_fetching(); });
}

}  // namespace hearsay::sim
