// Turns the view's health reports and incidents into the answer to `health`.
#include <algorithm>
#include <cmath>

#include "client/view_reader.hpp"
#include "ipc/incarnation.hpp"

namespace hearsay {
namespace {

Backlog backlog_in(const HealthRecord& report, WorkerId worker, Time now) {
  const BacklogRecord& record = report.backlog;
  Backlog backlog{.worker = worker,
                  .unread = report.unread,
                  .oldest_unread = age_of(record.oldest_at, report.reported_at),
                  .growth = std::lround(record.growth / 60.0),
                  .senders = record.senders,
                  .growth_per_minute = record.growth,
                  .report_age = age_of(report.reported_at, now)};
  for (std::size_t rank = 0; rank < record.named(); ++rank)
    backlog.feeders.push_back({record.feeders[rank], record.counts[rank]});
  return backlog;
}

std::vector<Incident> incidents_in(const IncidentRing& ring, Time now) {
  std::vector<Incident> incidents;
  const std::uint64_t end = ring.written.load();
  for (std::uint64_t index = end; index > end - std::min(end, ring.entries.size()); --index) {
    const IncidentEntry entry = ring.entries[(index - 1) % ring.entries.size()].load();
    if (entry.index != static_cast<std::uint32_t>(index - 1)) break;  // Overwritten just now.
    incidents.push_back({entry.kind, entry.subject, entry.times, age_of(entry.at, now),
                         age_of(entry.first_at, now)});
  }
  // An incident is dated when it began, which may be before others that were noticed sooner.
  std::ranges::stable_sort(incidents, {}, &Incident::age);
  return incidents;
}

// Most workers have nothing to tell, and copying a report costs several times as much as this look.
bool may_have_news(const View& view, std::size_t q, Time now) {
  bool is_loop = false;
  Incarnation incarnation = 0;
  view.health(q).read([&](const HealthRecord& report) {
    is_loop = report.crashes.is_loop(now);
    incarnation = report.incarnation;
  });
  return is_loop || incarnation != 0;
}

// The count of a loop begins again with each move and boot, of which no report tells. So does that
// of restarts, and any later start is of another stay or epoch.
bool are_still_counted(const CrashRecord& crashes, const Life& life) {
  return life.restarts != 0 &&
         crashes.incarnation >> kMovesShift >= life.incarnation >> kMovesShift &&
         serial_of(crashes.incarnation) >= life.machine_epoch;
}

}  // namespace

Health ViewReader::health(Time now) const {
  Health answer{.history = incidents_in(view_.header->incidents, now), .coverage = coverage(now)};
  for (std::size_t q = 0, count = view_.column_count(); q < count; ++q) {
    if (!view_.is_member(q) || !may_have_news(view_, q, now)) continue;
    const auto worker = static_cast<WorkerId>(q);
    const HealthRecord report = view_.health(q).copy();
    if (const CrashRecord& crashes = report.crashes;
        crashes.is_loop(now) && are_still_counted(crashes, view_.life(q))) {
      answer.crash_loops.push_back(
          {worker, crashes.streak, age_of(crashes.first_at, now), age_of(crashes.last_at, now)});
    }
    if (!report.stands(view_.vitals(q).running.load(), view_.reported_at(q))) continue;
    // A report from a machine that has since fallen silent says nothing of now.
    if (const SlownessRecord& slow = report.slowness;
        slow.percent != 0 && now - report.reported_at < 10 * kHealthReportEvery) {
      answer.slow.push_back({worker, slow.sender, slow.holdup, slow.machine, slow.percent,
                             std::chrono::milliseconds(slow.wait_ms)});
    }
    if (report.saving && now - report.reported_at < 10 * kHealthReportEvery)
      answer.saving.push_back({worker, report.saving.obstacle, report.saving.machines()});
    if (report.busy_until > now) answer.busy.push_back({worker, Duration(report.busy_until - now)});
    if (report.backlog.senders != 0 && view_.vitals(q).unread.load() != 0)
      answer.backlogs.push_back(backlog_in(report, worker, now));
  }
  return answer;
}

}  // namespace hearsay
