#include "sim/checks/silences.hpp"

#include "protocol/epochs/numbers.hpp"
#include "protocol/record/record_service.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim {
namespace {

// For clocks that run at different rates.
constexpr Time kSlack = 10 * kMillisecond;
// An answer can be newer than the changes, which the agent writes.
constexpr Time kWatchLag = 200 * kMillisecond;
// For word of the last acceptance to reach the subject's agent, and its report the asker.
constexpr Time kStateLag = kLongestLull - kSilence;
constexpr Time kLongestFlight = 2 * kSecond;
// While routes mend, most machines can be heard late for a moment.
constexpr Time kLongestUnusable = 300 * kMillisecond;
// Before an idle worker's last sign of life is `kSilence` old.
constexpr Time kDeafnessNoticed = 700 * kMillisecond + kSlack;

const Presence* find_flag(const Silent& answer, WorkerId worker) {
  const auto found = std::ranges::find(answer.workers, worker, &Presence::worker);
  return found == answer.workers.end() ? nullptr : &*found;
}

}  // namespace

Time Silences::true_silence(WorkerId q) const {
  Time latest = 0;
  for (const Lifetime* life : lives_.of(q)) latest = std::max(latest, life->called_at);
  return timeline_.now() - latest;
}

const Silences::Watcher& Silences::catch_up(const Questioner& asker) {
  Watcher& watcher = watchers_[asker.computer.view_file];
  for (;;) {
    const std::uint64_t before_it = watcher.cursor;
    const auto change = asker.queries.next_change(watcher.cursor, asker.computer.now());
    if (!change) break;
    if (change->kind == Change::Kind::missed && change->cause == Cause::stalled) {
      if (health_.joined_to_all(asker.computer, timeline_.now() - change->age.count()))
        violate("watch", "c{} says `missed` though it has had word of all", asker.computer.index());
      continue;
    }
    if (change->kind == Change::Kind::missed) {
      watcher.missed_at = timeline_.now();
      if (change->cause == Cause::machine_unheard) {
        check_missed_boot(asker, watcher);
        continue;
      }
      // Unless the ring has been overrun, only an incarnation that came and went is missing.
      if (watcher.cursor == before_it + 1) {
        timeline_.trace("c{} sees w{} missed", asker.computer.index(), change->worker);
        watcher.skipped[change->worker] |= is_retired_unheard(asker, watcher, *change);
        continue;
      }
      if (watcher.cursor - before_it <= kChangeRing)
        violate("watch", "c{} has lost changes that its ring had room for", asker.computer.index());
      watcher.skipped.clear();
      watcher.last.clear();
      watcher.has_missed = true;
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
    check_skip(asker, watcher, before, *change);
    watcher.told.insert(lives_.find(change->worker, change->incarnation));
    watcher.seen_at[change->worker] = timeline_.now();
    ++tally_.changes;
  }
  return watcher;
}

// Each agent may say so once for each boot, and each but the first once for the time before it.
void Silences::check_missed_boot(const Questioner& asker, Watcher& watcher) {
  if (++watcher.boots_missed >= (health_.reboots() + 1) * health_.agents_run(asker.computer))
    violate("watch", "c{} says `missed` for a boot that there was not", asker.computer.index());
}

// A retirement's `missed` names the worker, whose next change may come long after its machine is
// heard again. So it is judged as of its own moment. An agent with no record goes by its file,
// whose retirement the first entry may then lack.
bool Silences::is_retired_unheard(const Questioner& asker, const Watcher& watcher,
                                  const Change& missed) const {
  const auto told = watcher.last.find(missed.worker);
  const Lifetime* life =
      told != watcher.last.end() ? lives_.find(missed.worker, told->second.incarnation) : nullptr;
  const WorkerEntry* listed = asker.computer.fleet.worker(missed.worker);
  return life != nullptr && listed != nullptr && listed->retired &&
         !health_.joined(*life->computer, asker.computer, timeline_.now() - missed.age.count());
}

// Whether the asker cannot know that it has been told of every start.
bool Silences::may_lack_word(const Questioner& asker, const Change& before,
                             const Change& change) const {
  const Computer& here = asker.computer;
  const Lifetime* started = lives_.find(change.worker, change.incarnation);
  const Lifetime* last = lives_.find(change.worker, before.incarnation);
  const Time told_at = timeline_.now() - change.age.count();
  const auto has_heard = [&](const Lifetime* life) {
    return life != nullptr ? health_.joined(*life->computer, here, told_at)
                           : health_.joined_to_all(here, told_at);
  };
  if (here.view()->is_retired(change.worker) && !has_heard(started)) return true;
  if (started == nullptr) return false;
  const bool has_moved = started->stay != (last != nullptr ? last->stay : 0);
  if (has_moved && !has_heard(last)) return true;
  if (!has_moved && last != nullptr && last->mailbox_file == started->mailbox_file) return false;
  const Time since = last != nullptr ? last->permitted_at : 0;
  // A machine that has been retired since still counted then.
  return !health_.joined_to_most(here, since) || health_.outnumbered_at(here) >= since;
}

// An old home can tell of a start after its successor's has been told. That excuses one `missed`.
bool Silences::spend_late_start(Watcher& watcher, const Change& before) const {
  const Lifetime* last = lives_.find(before.worker, before.incarnation);
  if (last == nullptr) return false;
  return std::ranges::any_of(lives_.of(before.worker), [&](const Lifetime* life) {
    const bool is_overtaken = std::ranges::any_of(watcher.told, [&](const Lifetime* told) {
      return told != nullptr && told->worker == life->worker && told->stay == life->stay &&
             told->incarnation > life->incarnation;
    });
    return life->stay < last->stay && !is_overtaken && watcher.told.insert(life).second;
  });
}

// `missed` comes just before a start, if the watch has been told nothing of an earlier one.
void Silences::check_skip(const Questioner& asker, Watcher& watcher, const Change& before,
                          const Change& change) const {
  const auto missed = watcher.skipped.extract(change.worker);
  const bool says_missed = !missed.empty();
  const Lifetime* started = lives_.find(change.worker, change.incarnation);
  const Lifetime* last = lives_.find(change.worker, before.incarnation);
  // It may have run in a stay of which nobody will ever tell.
  const bool has_skipped_stay =
      last != nullptr && started != nullptr && may_have_stays_between(last->stay, started->stay);
  bool has_skipped = has_skipped_stay;
  bool owes_missed = has_skipped_stay;
  for (const Lifetime* life : lives_.of(change.worker)) {
    const bool is_same_boot = started != nullptr && life->mailbox_file == started->mailbox_file;
    // While one copy of a machine was heard, the other may have started it under lower numbers.
    has_skipped |= last != nullptr && life->incarnation < before.incarnation && is_same_boot &&
                   (life->permitted_at > last->permitted_at ||
                    (last->mailbox_file != started->mailbox_file && !watcher.told.contains(life)));
    if (life->incarnation <= before.incarnation || life->incarnation >= change.incarnation)
      continue;
    has_skipped = true;
    // Its machine has counted it, or has booted since, of which the watch was told.
    const bool was_lost_in_boot =
        life->stay == started->stay && life->computer == started->computer &&
        std::max(watcher.missed_at, asker.computer.booted_at) < life->permitted_at;
    owes_missed |= before.incarnation != 0 && (is_same_boot || was_lost_in_boot);
  }
  if (!says_missed ? !owes_missed
                   : has_skipped || missed.mapped() || may_lack_word(asker, before, change) ||
                         spend_late_start(watcher, before))
    return;
  violate("watch", "c{} goes from w{}/{:x} to {:x} {} `missed`", asker.computer.index(),
          change.worker, before.incarnation, change.incarnation, says_missed ? "with" : "without");
}

void Silences::ask(const Questioner& asker) {
  const Time now = asker.computer.now();
  const Silent life = asker.queries.silent(Duration(kSilence), Silence::life, now);
  const Silent state = asker.queries.silent(Duration(kSilence), Silence::state, now);
  health_.note_if_outnumbered(asker.computer);
  check_usable(asker, life.coverage, state.coverage);
  check_modest(asker, life.coverage);
  check_one_side(asker.computer, life.coverage);
  check_evidence(asker.computer);
  tally_.silences_in_view += life.coverage.reliable_in_view && !life.coverage.reliable ? 1 : 0;
  for (const WorkerEntry& worker : asker.computer.in_force().workers) {
    if (worker.retired) {
      check_end_is_told(asker, worker.id, life.coverage.reliable_in_view);
      continue;
    }
    const Presence* flag = find_flag(life, worker.id);
    check_flag(asker, worker.id, flag, life.coverage.reliable_in_view);
    if (flag != nullptr) check_cause(asker, *flag);
    check_state_flag(asker, worker.id, find_flag(state, worker.id),
                     state.coverage.reliable_in_view);
    check_ages(asker, worker.id);
  }
}

void Silences::after_step(const Computer& here) {
  Time& checked_at = checked_at_[here.index()];
  if (timeline_.now() - checked_at < 12 * kMillisecond) return;
  checked_at = timeline_.now();
  check_evidence(here);
}

// Nothing that ails the asker or a relay excuses these, at the usual threshold or the least.
void Silences::check_evidence(const Computer& here) {
  if (!here.view() || health_.standing(here).since() == kEndOfTime) return;
  for (const Time threshold : {kSilence, Evidence::kLeastThreshold}) {
    const Silent answer =
        ViewReader(*here.view(), nullptr).silent(Duration(threshold), Silence::life, here.now());
    if (!answer.coverage.reliable) continue;
    ++tally_.on_evidence;
    for (const Presence& flag : answer.workers) {
      const Lifetime* life = lives_.current(flag.worker);
      if (flag.cause != Cause::machine_unheard || life == nullptr ||
          !health_.in_plain_sight(*life, timeline_.now() - kSilence))
        continue;
      violate("no evidence", "c{} reliably lists {} at {:.1f} s, though most hear its machine",
              here.index(), life->label(), seconds(threshold));
    }
  }
}

// A watch must not leave a retired worker running.
void Silences::check_end_is_told(const Questioner& asker, WorkerId q, bool reliable) {
  const Watcher& watcher = catch_up(asker);
  const auto last = watcher.last.find(q);
  if (!reliable || !asker.computer.serving() || last == watcher.last.end() ||
      last->second.kind == Change::Kind::went_silent || last->second.kind == Change::Kind::closed ||
      std::min(true_silence(q), timeline_.now() - watcher.seen_at.at(q)) < kSilence + kRecovery) {
    return;
  }
  violate("watch", "c{} never saw the retired w{} end", asker.computer.index(), q);
}

// Whether the answer is reliable or not, and whether the agent runs or not.
void Silences::check_ages(const Questioner& asker, WorkerId q) {
  const Presence presence = asker.queries.presence(q, asker.computer.now());
  const auto require = [&](std::string_view what, Duration said, Time truth) {
    if (said.count() >= truth - kSlack) return;
    violate("short age", "c{} has w{} {} for {:.3f} s, and it is {:.3f} s", asker.computer.index(),
            q, what, seconds(said.count()), seconds(truth));
  };
  ++tally_.ages;
  require("silent", presence.silent_for, true_silence(q));
  require("unheard", presence.unheard_for, timeline_.now() - lives_.hearing(q).last_spread_at);
}

// Two machines that have both booted, and that no entry has admitted since, may be all that is left
// of a fleet which has grown without them.
bool Silences::is_in_doubtful_pair(const Computer& here) const {
  std::size_t joined = 0;
  for (const Computer& one : health_.computers()) {
    if (!health_.joined(here, one, timeline_.now())) continue;
    if (one.agent() == nullptr || one.agent()->record().is_named()) return false;
    ++joined;
  }
  return joined == 2 && here.in_force().machines_in_service() == 3 && here.in_force().is_joinable();
}

// With half of four machines or more, and most of the witnesses.
bool Silences::is_in_deciding_half(const Computer& here) const {
  std::size_t machines = 0;
  int lead = 0;
  for (const MachineEntry& entry : here.in_force().machines) {
    if (entry.retired) continue;
    const bool is_joined = std::ranges::any_of(health_.computers(), [&](const Computer& one) {
      return one.machine() == entry.id && health_.joined(here, one, timeline_.now());
    });
    machines += is_joined ? 1 : 0;
    if (entry.witness) lead += is_joined ? 1 : -1;
  }
  return machines > 1 && 2 * machines == here.in_force().machines_in_service() && lead > 0;
}

// Each would replace the other's workers. A side that has changed the fleet counts by another one.
void Silences::check_one_side(const Computer& here, const Coverage& coverage) {
  if (!coverage.reliable || coverage.machines <= 2) return;
  const auto seat = [](const MachineEntry& one) {
    return std::tie(one.id, one.retired, one.witness);
  };
  for (const Computer& other : health_.computers()) {
    if (health_.apart_since(here, other) > timeline_.now() - kDeafnessNoticed - kAgentOverdue ||
        !here.serving() || !other.serving() ||
        !std::ranges::equal(here.in_force().machines, other.in_force().machines, {}, seat, seat)) {
      continue;
    }
    ++tally_.sides;
    if (ViewReader(*other.view(), nullptr).coverage(other.now()).reliable)
      violate("two sides", "c{} and c{} are both reliable across a cut", here.index(),
              other.index());
  }
}

// Saying that nothing is reliable would pass every other check. Only the asker's own troubles are
// a reason to, whatever has befallen the others.
void Silences::check_usable(const Questioner& asker, const Coverage& life, const Coverage& state) {
  const Time now = timeline_.now();
  const auto demand = [&](std::map<std::size_t, Time>& lacking, bool Coverage::*flag, bool is_bound,
                          std::string_view reach) {
    is_bound &= !health_.may_doubt_clock(asker.computer);
    Time& since = lacking.try_emplace(asker.computer.index(), kEndOfTime).first->second;
    since = (life.*flag && state.*flag) || !is_bound ? kEndOfTime : std::min(since, now);
    if (since > now - kLongestUnusable) return;
    violate("unreliable", "c{} reaches {}, but has not been reliable for them since {:.3f}",
            asker.computer.index(), reach, seconds(since));
  };
  demand(unreliable_since_, &Coverage::reliable,
         (health_.joined_to_most(asker.computer, now) || is_in_deciding_half(asker.computer)) &&
             !is_in_doubtful_pair(asker.computer),
         "most machines");
  demand(blind_since_, &Coverage::reliable_in_view, health_.joined_to_any(asker.computer, now),
         "some machines");
}

// One that hears nobody cannot tell its own fault from all the others'. In a fleet of two it is
// half of the machines by itself.
void Silences::check_modest(const Questioner& asker, const Coverage& coverage) {
  const Computer& here = asker.computer;
  if (coverage.reliable && !coverage.reliable_in_view)
    violate("unreliable", "c{} is reliable, but not for the machines that it hears", here.index());
  const Time judged_at = timeline_.now() - std::min(coverage.agent_age.count(), kAgentOverdue);
  if (coverage.machines <= 2 || health_.deaf_since(here) > judged_at - kDeafnessNoticed ||
      !health_.joined(here, here, timeline_.now())) {
    return;
  }
  ++tally_.deaf_answers;
  if (coverage.reliable_in_view)
    violate("deaf", "c{} hears nobody, but relies on its view", here.index());
}

void Silences::check_state_flag(const Questioner& asker, WorkerId q, const Presence* flag,
                                bool reliable) {
  const Time now = timeline_.now();
  const Lifetime* life = lives_.current(q);
  if (life == nullptr || health_.placement(q).since() > now - kSilence - kRecovery) return;
  const Hearing& hearing = lives_.hearing(q);
  if (flag == nullptr) {
    const Time since = now - kSilence - kStateLag;
    // The agent's own word that a message is in flight must not excuse it for ever.
    const Time long_ago = since - kLongestFlight;
    const bool may_be_in_flight =
        hearing.in_flight_at > since &&
        (std::max(hearing.last_spread_at, hearing.flights_began_at) > long_ago ||
         !health_.joined_to_all(*life->computer, long_ago));
    if (!reliable || hearing.last_spread_at > since || may_be_in_flight ||
        !asker.computer.view()->is_member(q) || !health_.joined_to_all(*life->computer, since)) {
      return;
    }
    violate("missed state flag", "c{} does not list w{}, unheard for {:.3f} s",
            asker.computer.index(), q, seconds(now - hearing.last_spread_at));
  }
  ++tally_.listed_for_state;
  if (flag->cause == Cause::machine_unheard) {
    if (!health_.in_view(*life, asker.computer, now - kSilence)) return;
    // A clean start counts as joined all along, but a new agent asks the others when its workers
    // were heard only once it has caught up. One that is cut off by then cannot, and must say so.
    const bool may_abstain = now - life->computer->agent_started_at < kRecovery ||
                             (!reliable && !health_.joined_to_any(*life->computer, now) &&
                              life->computer == &asker.computer);
    if (may_abstain && asker.computer.view()->life(q).is_undecided()) return;
    violate("false flag", "c{} hears the machine of {}, but calls it unheard",
            asker.computer.index(), life->label());
  }
  // The entry speaks of the second before the report, however late that has come.
  for (const Hearing::Moment& heard : hearing.recent) {
    if (heard.at < now - kSilence + kSlack || now - heard.at - kSlack < flag->report_age.count() ||
        !health_.joined(*life->computer, *heard.where, now - 2 * kSilence)) {
      continue;
    }
    violate("false state flag", "c{} lists w{} as unheard, though c{} heard of it {:.3f} s ago",
            asker.computer.index(), q, heard.where->index(), seconds(now - heard.at));
  }
}

void Silences::check_flag(const Questioner& asker, WorkerId q, const Presence* flag,
                          bool reliable) {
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
  // A machine that has just woken may have been paused for all of that lag.
  const bool has_run = now - health_.stepped_at(here) < kWatchLag * 7 / 8;
  const Time last_told = watched ? watcher.seen_at.at(q) : 0;
  if (!seen_to_go && has_run && (watched || (flag != nullptr && !watcher.has_missed)) &&
      std::min(silence - kSilence, now - last_told) > kWatchLag) {
    violate("watch", "c{} never saw w{} go silent", here.index(), q);
  }
  ++tally_.flagged;
}

// An agent closes a worker that the fleet file has taken from it.
bool Silences::may_be_called_closed(const Lifetime& life) const {
  return life.closed || health_.has_left(life);
}

// It must really have stopped calling, and not have called again before the report.
bool Silences::may_be_called_stalled(const Lifetime& life, Duration report_age) const {
  const Time now = timeline_.now();
  return now - life.called_at >= kLongPause || now - life.resumed_at - kSlack <= report_age.count();
}

void Silences::check_cause(const Questioner& asker, const Presence& flag) {
  const Lifetime* named = lives_.find(flag.worker, flag.incarnation);
  const bool says_ended = flag.cause == Cause::closed || flag.cause == Cause::crashed;
  if (named == nullptr
          ? flag.incarnation != 0 || says_ended
          : (flag.cause == Cause::closed && !may_be_called_closed(*named)) ||
                (flag.cause == Cause::crashed && (named->endpoint != nullptr || named->closed))) {
    violate("cause", "w{}/{:x} is wrongly called {}", flag.worker, flag.incarnation,
            name(flag.cause));
  }
  if (flag.cause == Cause::stalled &&
      (named == nullptr || !may_be_called_stalled(*named, flag.report_age))) {
    violate("blamed", "c{} calls the running w{}/{:x} stalled", asker.computer.index(), flag.worker,
            flag.incarnation);
  }
  if (flag.cause == Cause::never_started && flag.report_age.count() >= kHeardWithin) {
    violate("cause", "c{} says that w{} has not started, on no recent word of its machine",
            asker.computer.index(), flag.worker);
  }
  const auto find_heard = [&](MachineId machine) -> const Computer* {
    for (const Computer& one : health_.computers()) {
      if (one.machine() == machine && health_.joined(one, asker.computer, timeline_.now()))
        return &one;
    }
    return nullptr;
  };
  const Computer* home = find_heard(asker.computer.in_force().worker(flag.worker)->machine);
  // With rival histories of the record, that machine may disagree.
  if (home != nullptr && home->agent()->metrics().record_rivals != 0) home = nullptr;
  // Until its new machine has word of its release, it may be running on the old one.
  if (const Latch<Permit>* permit = home != nullptr ? home->view()->permit(flag.worker) : nullptr;
      permit != nullptr && permit->load().is_held) {
    // A machine that lacks the record names itself, since the worker may be anywhere.
    const MachineId holder = permit->load().held_by;
    home = holder != home->machine() ? find_heard(holder) : nullptr;
    // After a boot, that one has nothing to report.
    if (home != nullptr && home->view()->permit(flag.worker) == nullptr) home = nullptr;
  }
  // Word of an incarnation can overtake its own machine's report.
  const bool is_new = named != nullptr && timeline_.now() - named->opened_at < kSilence;
  if (flag.cause == Cause::machine_unheard && !is_new && home != nullptr &&
      health_.placement(flag.worker).since() <= timeline_.now() - kRecovery) {
    violate("cause", "c{} hears the machine of w{}/{:x}, but calls it unheard",
            asker.computer.index(), flag.worker, flag.incarnation);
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
