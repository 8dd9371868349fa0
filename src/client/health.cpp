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
    if (entry.times == 0) continue;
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

// A loop is over with each move and boot, of which no report tells, until the worker crashes again.
bool are_still_counted(const CrashRecord& crashes, const Life& life) {
  return crashes.total != 0 && life.is_firsthand() &&
         crashes.incarnation >= first_incarnation_of(life.stay) &&
         serial_of(crashes.incarnation) >= life.machine_epoch;
}

std::vector<Relocation> relocations_in(const View& view, Time now) {
  std::vector<Relocation> all;
  for (WorkerId q = 0, count = view.column_count(); q < count; ++q) {
    const Home home = view.is_member(q) ? view.column(q).homes[0].load() : Home{};
    if (home.since_ms == 0 || is_unknown(home.since())) continue;
    Relocation& one = all.emplace_back();
    one.worker = q;
    one.age = age_of(home.since(), now);
    if (const Home last = view.column(q).homes[1].load(); last.since_ms != 0) {
      one.from = static_cast<MachineId>(last.machine);
      one.from_age = age_of(last.since(), now);
    }
    if (const Home before = view.column(q).homes[2].load();
        before.since_ms != 0 && before.machine == home.machine)
      one.earlier_age = age_of(before.since(), now);
  }
  return all;
}

}  // namespace

Health ViewReader::health(Time now) const {
  Health answer{.history = incidents_in(view_.header->incidents, now), .coverage = coverage(now)};
  if (std::ranges::any_of(answer.history, &Incident::is_about_machine))
    answer.relocations = relocations_in(view_, now);
  for (std::size_t q = 0, count = view_.column_count(); q < count; ++q) {
    if (!view_.is_member(q) || !may_have_news(view_, q, now)) continue;
    const auto worker = static_cast<WorkerId>(q);
    const HealthRecord report = view_.health(q).copy();
    if (view_.is_bygone(worker, report.incarnation)) continue;
    if (const CrashRecord& crashes = report.crashes;
        crashes.is_loop(now) && are_still_counted(crashes, view_.life(q))) {
      answer.crash_loops.push_back(
          {worker, crashes.streak, age_of(crashes.first_at, now), age_of(crashes.last_at, now)});
    }
    const Incarnation latest = view_.column(q).life.load().incarnation;
    if (!report.stands(latest, view_.reported_at(q))) continue;
    // A queue can outlast its reader.
    if (report.backlog.exists && view_.vitals(q).unread.load() != 0)
      answer.backlogs.push_back(backlog_in(report, worker, now));
    if (view_.vitals(q).running.load() != latest) continue;
    // A report from a machine that has since fallen silent says nothing of now.
    if (const SlownessRecord& slow = report.slowness;
        slow.percent != 0 && now - report.reported_at < 10 * kHealthReportEvery) {
      answer.slow.push_back({worker, slow.sender, slow.holdup, slow.machine, slow.percent,
                             std::chrono::milliseconds(slow.wait_ms)});
    }
    if (report.saving && now - report.reported_at < 10 * kHealthReportEvery)
      answer.saving.push_back({worker, report.saving.obstacle, report.saving.machines()});
    if (report.busy_until > now) answer.busy.push_back({worker, Duration(report.busy_until - now)});
  }
  return answer;
}

}  // namespace hearsay
