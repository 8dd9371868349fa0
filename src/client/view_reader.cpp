#include "client/view_reader.hpp"

#include <algorithm>
#include <memory>

namespace hearsay {
namespace {

constexpr Time kAgentOverdue = 250 * kMillisecond;

// The newest event that any worker is known to hold, and when one first did.
std::pair<Stamp, Time> best_held(const View& view, WorkerId q) {
  std::pair<Stamp, Time> best;
  const bool whole = view.lead(q).read([&](const Lead& lead) {
    best = {lead.best, lead.learnt_at};
  });
  return whole && best.first.known() ? best : std::pair(Stamp{}, kLongAgo);
}

}  // namespace

Presence ViewReader::presence_of(WorkerId q, Time as_of, Time threshold) const {
  Life life = view_.life(q);
  const auto [held, learnt_at] = best_held(view_, q);
  const Incarnation current = current_incarnation(life.incarnation, held.incarnation, asker_, q);
  if (life.incarnation != 0 && current != life.incarnation) {
    // No machine has spoken for this one, and how its predecessor ended says nothing about it.
    life = {.incarnation = current,
            .alive_at = life.alive_at,
            .restarts = life.restarts + 1,
            .phase = Phase::running};
  }
  return {.worker = q,
          .incarnation = current,
          .cause = life.cause(as_of, threshold),
          .silent_for = age_of(life.alive_at, as_of),
          .unheard_for = age_of(learnt_at, as_of),
          .restarts = life.restarts,
          .unread = life.unread,
          .optional = view_.is_optional(q)};
}

Stamp ViewReader::knows(WorkerId q) const {
  if (asker_ != nullptr) return asker_->knows(q);
  return q < view_.column_count() ? best_held(view_, q).first : Stamp{};
}

Claim ViewReader::knows(WorkerId p, WorkerId q, Time now) const {
  if (std::max(p, q) >= view_.column_count()) return {};
  if (asker_ == nullptr) return view_.matrix_cell(p, q, now);
  if (p == asker_->id()) return {asker_->incarnation(), asker_->knows(q), Duration(0)};
  const Claim claim = view_.matrix_cell(p, q, now);
  asker_->learn(q, claim.stamp);
  return claim;
}

Coverage ViewReader::coverage(Time now) const {
  const Pulse pulse = view_.header->pulse.load();
  return {.machines_heard = pulse.machines_heard,
          .machines = pulse.machines,
          .agent_age = age_of(pulse.beat, now),
          .reliable = pulse.state == AgentState::running && now - pulse.beat < kAgentOverdue &&
                      pulse.listened_until == 0 && !pulse.is_news_late &&
                      pulse.machines_heard * 2 >= pulse.machines};
}

Silent ViewReader::silent(Duration threshold, Silence kind, Time now) const {
  Silent answer{.workers = {}, .coverage = coverage(now)};
  const Pulse pulse = view_.header->pulse.load();
  const Time as_of = pulse.as_of(now);
  const Time life_threshold =
      kind == Silence::life ? threshold.count() : view_.header->silence_threshold.load();
  for (std::size_t q = 0, count = view_.column_count(); q < count; ++q) {
    const Vitals& vitals = view_.vitals(q);
    const bool lively =
        vitals.running.load() != 0 && as_of - vitals.alive_at.load() < threshold.count();
    if (!view_.is_member(q) || (kind == Silence::life && lively && threshold.count() > 0)) continue;
    const Presence entry = presence_of(static_cast<WorkerId>(q), as_of, life_threshold);
    if (entry.is_excused()) continue;
    // Only one that never started has been silent for decades.
    if (threshold.count() >= -kLongAgo && entry.cause != Cause::never_started) continue;
    if ((kind == Silence::life ? entry.silent_for : entry.unheard_for) >= threshold) {
      answer.workers.push_back(entry);
    }
  }
  // Late claims only make ages too long.
  if (kind == Silence::state && pulse.are_claims_late && !answer.workers.empty())
    answer.coverage.reliable = false;
  return answer;
}

Presence ViewReader::presence(WorkerId q, Time now) const {
  if (q >= view_.column_count())
    return {.worker = q,
            .cause = Cause::never_started,
            .silent_for = kUnknownAge,
            .unheard_for = kUnknownAge};
  return presence_of(q, view_.header->pulse.load().as_of(now),
                     view_.header->silence_threshold.load(std::memory_order_relaxed));
}

KnownBy ViewReader::known_by(std::span<const WorkerId> group, WorkerId q, Time now) const {
  KnownBy answer{.least = {}, .most = {}, .lagging = {}, .coverage = coverage(now), .age = {}};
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
    const Claim claim = knows(p, q, now);
    // What an earlier incarnation knew says nothing about the worker as it is now.
    const bool current =
        p < view_.column_count() && claim.incarnation >= view_.column(p).life.load().incarnation;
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
  const Pulse pulse = view_.header->pulse.load();
  Status status;
  status.machine = static_cast<MachineId>(view_.header->machine);
  status.state = now - pulse.beat < kHeardWithin ? pulse.state : AgentState::stopped;
  status.pid = pulse.pid;
  status.coverage = coverage(now);
  status.event_resolution = Duration(view_.header->event_resolution.load());

  const auto board = std::make_unique<StatusBoard>();
  view_.header->status.read([&](const StatusBoard& live) { *board = live; });
  const auto fill = [](auto& out, const auto& list) {
    out.assign(list.span().begin(), list.span().end());
  };
  fill(status.waiting_for, board->waiting_for);
  fill(status.links, board->links);
  fill(status.machines, board->machines);
  fill(status.queues, board->queues);
  fill(status.stuck, board->stuck);
  fill(status.fed_backlogs, board->fed_backlogs);
  fill(status.version, board->version);
  fill(status.stuck_totals, board->stuck_totals);
#define HEARSAY_COPY(name, is_counter, help) \
  status.metrics.push_back({#name, help, is_counter, board->metrics.name});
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
