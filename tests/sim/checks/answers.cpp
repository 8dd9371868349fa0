#include "sim/checks/answers.hpp"

namespace hearsay::sim {
namespace {

// For clocks that run at different rates.
constexpr Time kSlack = 10 * kMillisecond;
constexpr Time kAgentLate = 100 * kMillisecond;
// How far claims may be behind signs of life in a reliable answer.
constexpr Time kLateNews = 600 * kMillisecond;
constexpr Time kLongestDoubt = 3 * kSecond;
// An answer can be newer than the changes, which the agent writes.
constexpr Time kWatchLag = 2 * kAgentLate;

}  // namespace

void Answers::ask_anything(const Questioner& asker) {
  Random& random = timeline_.random;
  const auto anyone = [&] { return random.pick(lives_.ids()); };
  note_learnings();
  const WorkerId q = anyone();
  const std::array group{anyone(), anyone(), anyone()};
  switch (random.below(5)) {
    case 0:
      for (const WorkerId column : lives_.ids()) knows(asker, group[0], column);
      break;
    case 1:
      known_by(asker, group, q);
      break;
    case 2:
      silent(asker);
      break;
    default:
      lives_.require_reached(q, asker.queries.knows(q), "knows(q)");
      const auto& lives = lives_.of(q);
      const bool by_name = !lives.empty() && random.one_in(3);
      freshest(asker, q,
               {std::span(group).first(random.below(3)), random.one_in(3),
                by_name ? random.pick(lives)->incarnation : 0});
  }
  if (asker.life != nullptr) lives_.refresh(*asker.life);
}

void Answers::note_learnings() {
  if (timeline_.now() - noted_at_ < 10 * kMillisecond) return;
  noted_at_ = timeline_.now();
  for (const WorkerId q : lives_.ids()) {
    std::deque<Learning>& recent = learnings_[q];
    const Learning& last = lives_.last_learnt(q);
    if (last.by != nullptr && (recent.empty() || recent.back().stamp != last.stamp))
      recent.push_back(last);
    while (recent.size() > 1 && noted_at_ - recent.front().at > kSilence) recent.pop_front();
  }
}

void Answers::require_learnt(const Questioner& asker, WorkerId q, Stamp stamp) {
  if (asker.life == nullptr || q == asker.life->worker || asker.queries.knows(q) >= stamp) return;
  violate("knowledge", "{} was shown w{} at {}, and does not know it", asker.life->label(), q,
          stamp);
}

Claim Answers::knows(const Questioner& asker, WorkerId p, WorkerId q) {
  // On the other computers, rows must come by reports and their repair alone.
  if (asker.computer.index() % 2 == 0) asker.computer.asked_rows.insert(p);
  const Claim claim = asker.queries.knows(p, q, asker.computer.now());
  if (claim.stamp == Stamp{}) return claim;
  if (asker.life != nullptr && p == asker.life->worker) lives_.refresh(*asker.life);
  lives_.require_knew(p, claim.incarnation, q, claim.stamp, "knows(p, q)");
  require_learnt(asker, q, claim.stamp);
  ++tally_.claims;
  return claim;
}

void Answers::known_by(const Questioner& asker, std::span<const WorkerId> group, WorkerId q) {
  const KnownBy answer = asker.queries.known_by(group, q, asker.computer.now());
  if (asker.life != nullptr) lives_.refresh(*asker.life);
  lives_.require_reached(q, answer.most, "known_by");
  require_learnt(asker, q, answer.most);
  for (const WorkerId p : group) {
    const bool lags = std::ranges::count(answer.lagging, p) != 0;
    if (lives_.best_row(p)[q] < (lags ? answer.least : answer.most)) {
      violate("overstated", "known_by credits w{} with more of w{} than it knew", p, q);
    }
  }
}

const Lifetime& Answers::check_holder(const Questioner& asker, WorkerId q, const Holder& holder,
                                      const FreshestOptions& options) {
  const Lifetime& life =
      lives_.require_knew(holder.worker, holder.incarnation, q, holder.stamp, "freshest");
  require_learnt(asker, q, holder.stamp);
  if (holder.worker == q || (asker.life != nullptr && holder.worker == asker.life->worker) ||
      std::ranges::count(options.exclude, holder.worker) != 0) {
    violate("freshest", "w{} should have been left out for w{}", holder.worker, q);
  }
  if (options.incarnation != 0 && holder.stamp.incarnation != options.incarnation)
    violate("freshest", "asked about w{}/{:x}, it names {}", q, options.incarnation, holder.stamp);
  const auto read = life.read.find(lives_.find(q, holder.stamp.incarnation));
  if (holder.send_count > (read == life.read.end() ? 0 : read->second)) {
    violate("overstated", "{} never read w{}'s send {}", life.label(), q, holder.send_count);
  }
  return life;
}

Freshest Answers::freshest(const Questioner& asker, WorkerId q, const FreshestOptions& options) {
  const Freshest answer = asker.queries.freshest(q, options, asker.computer.now());
  const bool listening = health_.joined(asker.computer, asker.computer, timeline_.now());
  for (const Ranking* ranking : {&answer.holders, &answer.readers}) {
    for (const Holder& holder : *ranking) {
      const Lifetime& life = check_holder(asker, q, holder, options);
      if (listening && timeline_.now() - life.called_at > kSilence + kSlack) {
        violate("freshest", "c{} names {}, which is silent", asker.computer.index(), life.label());
      }
    }
  }
  if (!std::ranges::is_sorted(answer.holders, std::greater{}, &Holder::stamp) ||
      !std::ranges::is_sorted(answer.readers, std::greater{}, &Holder::send_count)) {
    violate("freshest", "the answer for w{} is out of order", q);
  }
  if (!answer.readers.empty() && answer.readers[0].stamp == answer.holders[0].stamp &&
      answer.readers[0].send_count > answer.holders[0].send_count) {
    violate("freshest", "a tie for w{} did not go to its last reader", q);
  }
  tally_.holders += answer.holders.size();
  tally_.readers += answer.readers.size();
  return answer;
}

Time Answers::true_silence(WorkerId q) const {
  Time latest = 0;
  for (const Lifetime* life : lives_.of(q)) latest = std::max(latest, life->called_at);
  return timeline_.now() - latest;
}

const Answers::Watcher& Answers::catch_up(const Questioner& asker) {
  Watcher& watcher = watchers_[asker.computer.view_file];
  while (const auto change = asker.queries.next_change(watcher.cursor, asker.computer.now())) {
    if (change->kind == Change::Kind::missed) {
      watcher.last.clear();
      continue;
    }
    timeline_.trace("c{} sees w{}/{:x} {}", asker.computer.index(), change->worker,
                    change->incarnation, name(change->kind));
    const Change before = std::exchange(watcher.last[change->worker], *change);
    const bool starts = change->kind >= Change::Kind::started;
    if ((change->incarnation != 0 && lives_.find(change->worker, change->incarnation) == nullptr) ||
        change->incarnation < before.incarnation + (starts ? 1 : 0)) {
      violate("watch", "w{}/{:x} {} after {:x}", change->worker, change->incarnation,
              name(change->kind), before.incarnation);
    }
    watcher.seen_at[change->worker] = timeline_.now();
    ++tally_.changes;
  }
  return watcher;
}

void Answers::silent(const Questioner& asker) {
  const Time now = asker.computer.now();
  const Silent answer = asker.queries.silent(Duration(kSilence), Silence::life, now);
  // While the agent is late, silence is judged as of when it was last listening.
  const bool current = answer.coverage.reliable && answer.coverage.agent_age.count() < kAgentLate;
  for (const WorkerEntry& worker : asker.computer.fleet.workers) {
    if (worker.retired) continue;
    const auto found = std::ranges::find(answer.workers, worker.id, &Presence::worker);
    const Presence* flag = found == answer.workers.end() ? nullptr : &*found;
    check_flag(asker, worker.id, flag, current);
    if (flag != nullptr) check_cause(asker, *flag);
    if (current && asker.computer.serving()) check_age(asker, worker.id);
  }
  silent_about_state(asker);
}

void Answers::check_age(const Questioner& asker, WorkerId q) {
  const Presence presence = asker.queries.presence(q, asker.computer.now());
  ++tally_.ages;
  if (presence.silent_for.count() >= true_silence(q) - kSlack) return;
  violate("short age", "c{} has w{} silent for {:.3f} s, and it is {:.3f} s",
          asker.computer.index(), q, seconds(presence.silent_for.count()),
          seconds(true_silence(q)));
}

// Saying that nothing is reliable would pass every other check.
void Answers::check_reliability(const Questioner& asker, bool reliable) {
  const Time now = timeline_.now();
  Time& since = unreliable_since_.try_emplace(asker.computer.index(), kEndOfTime).first->second;
  since =
      reliable || !health_.joined_to_all(asker.computer, now) ? kEndOfTime : std::min(since, now);
  if (since > now - kLongestDoubt) return;
  violate("unreliable", "c{} has reached every machine, but not been reliable since {:.3f}",
          asker.computer.index(), seconds(since));
}

// Whatever is starved, slow or just back: a worker whose state has been spreading all along, among
// machines that are all heard, is not listed by an answer that calls itself reliable.
void Answers::silent_about_state(const Questioner& asker) {
  const Time now = asker.computer.now();
  const Silent answer = asker.queries.silent(Duration(kSilence), Silence::state, now);
  check_reliability(asker, answer.coverage.reliable);
  if (!answer.coverage.reliable || !asker.computer.serving() ||
      answer.coverage.agent_age.count() >= kAgentLate)
    return;
  for (const Presence& entry : answer.workers) {
    ++tally_.listed_for_state;
    const Stamp heard_of = ViewReader(*asker.computer.view(), nullptr).knows(entry.worker);
    for (const Learning& learning : learnings_[entry.worker]) {
      const Time age = timeline_.now() - learning.at;
      const Presence learner = asker.queries.presence(learning.by->worker, now);
      // The asker has heard from the learner since well after it learnt.
      if (learning.stamp <= heard_of || age > kSilence - kAgentLate ||
          learner.incarnation != learning.by->incarnation || learner.cause != Cause::none ||
          learning.by->lively_since > learning.at || learner.silent_for.count() > age - kLateNews) {
        continue;
      }
      violate("false flag", "c{} has w{} unheard for {:.3f} s, though {} learnt of it {:.3f} s ago",
              asker.computer.index(), entry.worker, seconds(entry.unheard_for.count()),
              learning.by->label(), seconds(age));
    }
  }
}

void Answers::check_flag(const Questioner& asker, WorkerId q, const Presence* flag, bool reliable) {
  const Computer& here = asker.computer;
  const Time now = timeline_.now();
  const Lifetime* life = lives_.current(q);
  const Watcher& watcher = catch_up(asker);
  const auto& changes = watcher.last;
  const bool watched = changes.contains(q);
  const bool seen_to_go = watched && changes.at(q).kind == Change::Kind::went_silent;
  if (life != nullptr && health_.in_view(*life, here, now - kSilence)) {
    ++tally_.not_flagged;
    if (flag == nullptr && seen_to_go)
      violate("watch", "c{} never saw w{} return", here.index(), q);
    if (flag == nullptr) return;
    violate("false flag", "c{} lists the live {} as {} for {:.3f} s", here.index(), life->label(),
            name(flag->cause), seconds(flag->silent_for.count()));
  }
  // A watch tells of a worker that it has never seen only once it could have.
  const Time placed_at = health_.placement(q).since();
  const Time listening_since =
      placed_at < 0 ? here.agent_started_at : std::max(here.fleet_read_at, placed_at);
  const Time silence = std::min(true_silence(q), now - std::min(now, listening_since));
  if (!reliable || !here.serving() || true_silence(q) <= kSilence + kSlack) return;
  if (flag == nullptr && here.view()->is_member(q)) {
    violate("missed flag", "c{} does not list w{}, silent for {:.3f} s", here.index(), q,
            seconds(true_silence(q)));
  }
  if (watched && !seen_to_go &&
      std::min(silence - kSilence, now - watcher.seen_at.at(q)) > kWatchLag) {
    violate("watch", "c{} never saw w{} go silent", here.index(), q);
  }
  ++tally_.flagged;
}

// An agent closes a worker that the fleet file has taken from it.
bool Answers::may_be_called_closed(const Lifetime& life) const {
  return life.closed || health_.has_left(life);
}

// What a later boot of its machine does not report has crashed. That boot may be a copy's, or may
// follow a close that was never passed on.
bool Answers::may_be_called_crashed(const Lifetime& life) const {
  if (life.endpoint == nullptr && !life.closed) return true;
  return (life.closed && life.computer->booted_at >= life.ended_at) ||
         health_.records(life.computer->machine()).since() >= life.granted_at;
}

void Answers::check_cause(const Questioner& asker, const Presence& flag) {
  const Lifetime* named = lives_.find(flag.worker, flag.incarnation);
  const bool says_ended = flag.cause == Cause::closed || flag.cause == Cause::crashed;
  if (named == nullptr ? flag.incarnation != 0 || says_ended
                       : (flag.cause == Cause::closed && !may_be_called_closed(*named)) ||
                             (flag.cause == Cause::crashed && !may_be_called_crashed(*named))) {
    violate("cause", "w{}/{:x} is wrongly called {}", flag.worker, flag.incarnation,
            name(flag.cause));
  }
  // Once the news has had time to spread, the cause must be the very one.
  const auto& lives = lives_.ranked(flag.worker);
  if (lives.empty() || lives.back()->opened_at == kEndOfTime) return;
  const Lifetime& life = *lives.back();
  const Time since = life.endpoint != nullptr ? life.called_at : life.ended_at;
  if (timeline_.now() - since < kSilence ||
      !health_.joined(*life.computer, asker.computer, life.called_at) ||
      health_.placement(life.worker).since() > life.called_at - kRecovery) {
    return;
  }
  const Cause ending = life.closed ? Cause::closed : Cause::crashed;
  const Cause cause = life.endpoint != nullptr ? Cause::stalled : ending;
  if (flag.cause != cause || flag.incarnation != life.incarnation) {
    violate("cause", "c{} calls w{}/{:x} {}, but {} is {}", asker.computer.index(), flag.worker,
            flag.incarnation, name(flag.cause), life.label(), name(cause));
  }
  ++tally_.causes;
}

}  // namespace hearsay::sim
