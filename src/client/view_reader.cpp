#include "client/view_reader.hpp"

#include <algorithm>

#include "client/public_ids.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kShortList = 64;

// The newest event that any worker is known to hold.
Stamp best_held(const View& view, WorkerId q) {
  Stamp best;
  const bool whole = view.lead(q).read([&](const Lead& lead) { best = lead.best; });
  return whole && best.known() ? best : Stamp{};
}

// The newest incarnation that `freshest` goes by. Word of a start can come with the standings
// alone, and they are stored before the lead.
Incarnation newest_in_tables(const View& view, WorkerId q) {
  Incarnation newest = 0;
  const bool whole = view.stored_standings(q).read([&](const StoredStandings& stored) {
    newest = std::max(stored.head.newest, stored.newest.incarnation);
  });
  return std::max(whole ? newest : 0, best_held(view, q).incarnation);
}

// What is left of an earlier owner of the column says nothing of this one. But a machine that
// reports on the column, and does not name that owner, has seen neither start.
Life life_of_next_owner(const Life& last) {
  if (last.is_firsthand()) return {.alive_at = kLongAgo, .heard_after = last.heard_after};
  return {.alive_at = kLongAgo,
          .machine_heard_at = last.machine_heard_at,
          .transit = last.transit,
          .heard_after = last.heard_after,
          .heard_before = last.heard_before,
          .machine = last.machine,
          .steady = last.steady};
}

// No machine has spoken for this one, and how its predecessor ended says nothing about it. But only
// the predecessor's boot can draw the very next number, and had not done so by its last report. The
// same goes for the first number on the machine to which it has moved.
Life life_of_successor(const View& view, WorkerId q, const Life& last, Incarnation successor) {
  Life life{.alive_at = last.alive_at,
            .heard_after = last.heard_after,
            .restarts = last.restarts + 1,
            .phase = Phase::running};
  const auto began_after = [&](MachineId machine, Time heard_at) {
    life.alive_at = std::max(last.alive_at, heard_at);
    life.machine_heard_at = life.heard_before = heard_at;
    life.transit = view.transit(machine);
    life.machine = machine;
    return life;
  };
  if (last.is_firsthand() && successor == last.incarnation + 1)
    return began_after(last.machine, last.machine_heard_at);
  const Column& column = view.column(q);
  if (column.awaited_start.load() != successor) return life;
  const auto home = static_cast<MachineId>(column.homes[0].load().machine % kMaxMachines);
  const Time beat = view.header->beats[home].load();
  // The agent clears it before either of those says anything else.
  return column.awaited_start.load() == successor ? began_after(home, beat) : life;
}

// The report on the newest incarnation that the asker has heard of.
Life current_life(const View& view, const Asker* asker, WorkerId q) {
  Life life = view.life(q);
  if (view.is_bygone(q, life.incarnation)) life = life_of_next_owner(life);
  Incarnation current = current_incarnation(life.incarnation, newest_in_tables(view, q), asker, q);
  if (view.is_bygone(q, current)) current = 0;
  const bool is_lost_too = life.phase == Phase::lost && current <= life.binding;
  if (life.incarnation != 0 && current != life.incarnation && !is_lost_too)
    life = life_of_successor(view, q, life, current);
  life.incarnation = current;
  return life;
}

// What its own agent saw holds whatever ails the asker's. A worker that showed life when the
// asker's agent was last listening is given the benefit of the doubt. Looking back only ever
// spares: a report that is too old to blame a worker for a healthy asker is too old for any.
Cause cause_of(const Life& life, Time as_of, Time now, Time threshold) {
  const Cause cause = life.cause(now, threshold);
  return cause == Cause::machine_unheard && life.shows_life(as_of, threshold) ? Cause::none : cause;
}

Presence presence_of(const View& view, WorkerId q, const Life& life, Cause cause, Time now) {
  const Time reported_at =
      life.is_machine_heard(now) ? life.machine_heard_at : view.if_sure(life.machine_heard_at);
  return {.worker = q,
          .incarnation = life.incarnation,
          .cause = cause,
          .silent_for = age_of(view.sign_if_sure(q, life.alive_at), now),
          .unheard_for = age_of(view.if_sure(life.heard_after), now),
          .restarts = life.restarts,
          .unread = life.unread,
          .optional = view.is_optional(q),
          .report_age = life.machine_heard_at != 0 ? age_of(reported_at, now) : kUnknownAge};
}

Coverage coverage_of(const Pulse& pulse, Time now) {
  return {.machines_heard = pulse.machines_heard,
          .machines = pulse.machines,
          .agent_age = age_of(pulse.beat, now),
          .reliable = pulse.is_reliable(now),
          .reliable_in_view = pulse.is_reliable_in_view(now),
          .doubt = pulse.doubt(now)};
}

// A lesser side has a better reason, for as long as it is one.
void await_word_unless(Coverage& coverage, bool has_come) {
  rely_only_if(coverage, has_come, coverage.reliable ? Doubt::awaited : coverage.doubt);
}

// The cause with which to list a worker whose state is not known to have been heard within the
// threshold. Nothing while its agent, which is heard, has yet to say that it was not. Once that
// agent is unheard, the worker or a successor may have been sending, and the cause says so, unless
// the agent had seen both its end and the whole silence.
std::optional<Cause> cause_if_unheard(const View& view, const Life& life, Cause cause, Time as_of,
                                      Time threshold) {
  // It may have been running on this machine's other copy.
  if (life.machine == view.header->machine && view.header->superseded.load() != 0)
    return Cause::machine_unheard;
  // To abstain is no better than to be unheard, and is borne for as long. This machine's own agent
  // begins to abstain again when it hears most.
  const bool is_asking_most = life.machine == view.header->machine && view.pulse().hears_most;
  const Time judged_at =
      std::max(life.heard_before, is_asking_most ? view.header->outnumbered_at.load() : kLongAgo);
  const bool is_judged = life.is_machine_heard(as_of - life.transit) &&
                         (!life.is_undecided() || as_of - life.transit - judged_at < kHeardWithin);
  if (life.is_surely_unheard(threshold))
    return is_judged || cause != Cause::none ? cause : Cause::machine_unheard;
  if (is_judged || age_of(life.heard_after, as_of).count() < threshold) return std::nullopt;
  return Cause::machine_unheard;
}

// The worker may then be within the threshold or past it, and nothing here can tell which. By
// state, any other cause comes with its own agent's verdict.
bool may_be_listed_for_distance(const Life& life, Silence kind, Cause cause, Time now,
                                Duration threshold) {
  // `kReportLag` leaves room for this much, and a starved hop on a short way can take it.
  constexpr Time kLeastDistance = 50 * kMillisecond;
  if (life.transit < kLeastDistance) return false;
  if (kind == Silence::life) return life.may_show_life(now, threshold.count());
  return cause == Cause::machine_unheard &&
         age_of(life.heard_after, now - life.transit) < threshold;
}

}  // namespace

Stamp ViewReader::knows(WorkerId q) const {
  if (asker_ != nullptr) return asker_->knows(q);
  if (q >= view_.column_count()) return {};
  return best_held(view_, q);
}

Claim ViewReader::knows(WorkerId p, WorkerId q, Time now) const {
  if (std::max(p, q) >= view_.column_count()) return {};
  if (asker_ != nullptr && p == asker_->id())
    return {asker_->incarnation(), asker_->knows(q), Duration(0)};
  Claim claim = view_.matrix_cell(p, q, now);
  if (view_.is_unsure(now - claim.age.count())) claim.age = kUnknownAge;
  if (asker_ != nullptr) asker_->learn(q, claim.stamp);
  return claim;
}

Claim ViewReader::knows_publicly(WorkerId p, WorkerId q, Time now) const {
  Claim claim = knows(column_of(p), column_of(q), now);
  if (!view_.is_of(q, claim.stamp.incarnation)) claim.stamp = {};
  return view_.is_of(p, claim.incarnation) ? claim : Claim{};
}

Coverage ViewReader::coverage(Time now) const {
  const Pulse pulse = view_.pulse();
  Coverage coverage = coverage_of(pulse, now);
  const Time threshold = view_.header->silence_threshold.load(std::memory_order_relaxed);
  await_word_unless(coverage, view_.evidence(pulse).covers(now, threshold));
  return coverage;
}

[[gnu::flatten]] Silent ViewReader::silent(Duration threshold, Silence kind, Time now) const {
  threshold = std::max(threshold, Duration(0));
  const Pulse pulse = view_.pulse();
  Silent answer{.workers = {}, .coverage = coverage_of(pulse, now)};
  const Time as_of = pulse.as_of(now);
  const Evidence evidence = view_.evidence(pulse);
  bool is_confirmed = true;
  // A worker that has shown no life since may be past the threshold by time that was never counted.
  // One that runs is given the time to show it.
  const Time unsure_before = std::min(view_.header->unsure_before.load(), now - kHeardWithin);
  const bool of_life = kind == Silence::life;
  const Time life_threshold = of_life ? threshold.count() : view_.header->silence_threshold.load();
  for (std::size_t index = 0, count = view_.column_count(); index < count; ++index) {
    const auto q = static_cast<WorkerId>(index);
    const Time last = of_life ? view_.alive_at(q) : view_.heard_after(q);
    // A sign of the column's last owner says nothing of this one.
    const Incarnation running = of_life ? view_.vitals(q).running.load() : 0;
    const bool may_have_ended = of_life && (running == 0 || view_.is_bygone(q, running));
    if (age_of(last, now) < threshold && !may_have_ended) {
      if (of_life && last <= unsure_before && age_of(view_.earliest(last), now) >= threshold)
        rely_only_if(answer.coverage, !view_.is_member(q), Doubt::distance);
      continue;
    }
    if (!view_.is_member(q)) continue;
    const Life life = current_life(view_, asker_, q);
    std::optional cause = cause_of(life, as_of, now, life_threshold);
    // One that has ended is listed at once.
    if (!of_life || life.incarnation == 0 || life.phase == Phase::running) {
      if (age_of(of_life ? life.alive_at : life.heard_after, now) < threshold) continue;
      // Only one that never started has been silent for decades.
      if (threshold.count() >= -kLongAgo && cause != Cause::never_started) continue;
    }
    Presence entry = presence_of(view_, q, life, *cause, now);
    if (entry.is_excused()) continue;
    if (!of_life) cause = cause_if_unheard(view_, life, *cause, as_of, threshold.count());
    if (!cause || (of_life && cause == Cause::none && threshold.count() > 0)) continue;
    entry.cause = *cause;
    // A long list that grew by doubling would take fresh pages at every call.
    if (answer.workers.size() == kShortList) answer.workers.reserve(kShortList + count - index);
    answer.workers.push_back(entry);
    rely_only_if(answer.coverage, !may_be_listed_for_distance(life, kind, *cause, now, threshold),
                 Doubt::distance);
    is_confirmed &= of_life ? evidence.confirms_silence(life, now, threshold.count())
                            : evidence.confirms(life, now, kHeardWithin);
  }
  if (answer.coverage.reliable_in_view && view_.unchecked_for(now) != 0)
    rely_only_if(answer.coverage, lists_all_elsewhere(answer.workers, now), Doubt::distance);
  await_word_unless(answer.coverage, is_confirmed);
  return answer;
}

// Then no pause of this machine, however long, could add to the list.
bool ViewReader::lists_all_elsewhere(std::span<const Presence> listed, Time now) const {
  for (WorkerId q = 0; q < view_.column_count(); ++q) {
    if (view_.is_member(q) && view_.vitals(q).machine.load() != view_.header->machine &&
        !std::ranges::binary_search(listed, q, {}, &Presence::worker) &&
        !presence(q, now).is_excused())
      return false;
  }
  return true;
}

Presence ViewReader::presence(WorkerId q, Time now) const {
  if (q >= view_.column_count()) return presence_of_stranger(q);
  const Life life = current_life(view_, asker_, q);
  const Cause cause = cause_of(life, view_.pulse().as_of(now), now,
                               view_.header->silence_threshold.load(std::memory_order_relaxed));
  return presence_of(view_, q, life, cause, now);
}

KnownBy ViewReader::known_by(std::span<const WorkerId> group, WorkerId q, Time now) const {
  // It goes by nobody's silence, and its `age` admits late word.
  const Coverage own = coverage_of(view_.pulse(), now);
  KnownBy answer{.least = {}, .most = {}, .lagging = {}, .coverage = own, .age = {}};
  std::vector<std::pair<Stamp, WorkerId>> cells;
  cells.reserve(group.size());
  for (const WorkerId p : group) cells.emplace_back(Stamp{}, p);
  std::ranges::sort(cells);
  for (std::size_t index = 0; index < cells.size(); ++index) {
    auto& [stamp, p] = cells[index];
    // Read twice, a member that is named twice could lag behind itself.
    if (index != 0 && cells[index - 1].second == p) {
      stamp = cells[index - 1].first;
      continue;
    }
    const Claim claim = knows_publicly(p, q, now);
    // What an earlier incarnation knew says nothing about the worker as it is now.
    const bool current = column_of(p) < view_.column_count() &&
                         claim.incarnation >= view_.column(column_of(p)).life.load().incarnation;
    if (current) stamp = claim.stamp;
    answer.age = std::max(answer.age, current ? claim.age : kUnknownAge);
  }
  if (cells.empty()) return answer;
  std::ranges::sort(cells);
  answer.least = cells.front().first;
  answer.most = cells.back().first;
  for (const auto& [stamp, p] : cells) {
    if (stamp < answer.most) answer.lagging.push_back(p);
  }
  return answer;
}

Status ViewReader::status(Time now) const {
  const Pulse pulse = view_.pulse();
  Status status;
  status.machine = static_cast<MachineId>(view_.header->machine);
  status.state = now - pulse.beat < kHeardWithin ? pulse.state : AgentState::stopped;
  status.pid = pulse.pid;
  status.coverage = coverage(now);
  status.event_resolution = Duration(view_.header->event_resolution.load());

  const Impasse impasse = view_.header->dealings.impasse.load();
  status.state_obstacle = impasse.obstacle;
  status.state_awaited = impasse.machines();

  Metrics metrics;
  // Only what the lists have in use, so that the pages beyond stay untouched.
  const auto take = [&](const StatusBoard& board) {
    const auto fill = [](auto& out, const auto& list) {
      const auto used = list.span();
      out.assign(used.begin(), used.end());
    };
    fill(status.waiting_for, board.waiting_for);
    fill(status.links, board.links);
    fill(status.machines, board.machines);
    fill(status.queues, board.queues);
    fill(status.stuck, board.stuck);
    fill(status.fed_backlogs, board.fed_backlogs);
    fill(status.version, board.version);
    fill(status.stuck_totals, board.stuck_totals);
    metrics = board.metrics;
  };
  view_.header->status.read(take);
#define HEARSAY_COPY(name, is_counter, help) \
  status.metrics.push_back({#name, help, is_counter, metrics.name});
  HEARSAY_METRICS(HEARSAY_COPY)
#undef HEARSAY_COPY
  return status;
}

std::uint64_t ViewReader::changes_end() const { return view_.header->changes_written.load(); }

std::optional<Change> ViewReader::next_change(std::uint64_t& cursor, Time now) const {
  const std::uint64_t end = changes_end();
  if (cursor == end) return std::nullopt;
  const ChangeEntry entry = view_.header->changes[cursor % kChangeRing].load();
  if (cursor > end || entry.index != cursor) {
    cursor = end;
    return Change{.kind = Change::Kind::missed};
  }
  ++cursor;
  return Change{entry.kind, entry.worker, entry.incarnation, entry.cause, age_of(entry.at, now)};
}

}  // namespace hearsay
