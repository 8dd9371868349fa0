#include "protocol/health/health_reports.hpp"

#include <cmath>

namespace hearsay {
namespace {

constexpr unsigned kIsBusy = 1;
constexpr unsigned kHasBacklog = 2;
constexpr unsigned kHasCrashes = 4;
constexpr unsigned kIsSlow = 8;
constexpr unsigned kSavesBadly = 16;

constexpr std::uint64_t kCountEnd = std::uint64_t{1} << 32;

// Reads the rest of a report, after its worker.
HealthRecord take_report(Reader& in, Time written_at) {
  HealthRecord report{.incarnation = in.fixed<Incarnation>(),
                      .reported_at = written_at - take_age(in)};
  const unsigned parts = in.byte();
  if ((parts & kIsBusy) != 0) report.busy_until = written_at + take_age(in);
  if ((parts & kHasBacklog) != 0) {
    report.unread = in.below<std::uint32_t>(kCountEnd);
    BacklogRecord& backlog = report.backlog;
    backlog.exists = true;
    backlog.oldest_at = written_at - take_age(in);
    backlog.growth = in.fixed<std::int32_t>();
    backlog.senders = in.below<std::uint16_t>(kMaxWorkers + 1);
    for (std::size_t rank = 0; rank < backlog.named(); ++rank) {
      backlog.feeders[rank] = take_public_id(in);
      backlog.counts[rank] = in.below<std::uint32_t>(kCountEnd);
    }
  }
  if ((parts & kHasCrashes) != 0) {
    report.crashes = {.incarnation = in.step(report.incarnation),
                      .first_at = written_at - take_age(in),
                      .last_at = written_at - take_age(in),
                      .streak = in.below<std::uint32_t>(kCountEnd),
                      .total = in.below<std::uint32_t>(kCountEnd)};
  }
  if ((parts & kIsSlow) != 0) {
    report.slowness = {.wait_ms = in.below<std::uint32_t>(kCountEnd),
                       .sender = take_public_id(in),
                       .machine = take_machine(in),
                       .holdup = static_cast<Holdup>(in.below(kHoldups)),
                       .percent = in.below<std::uint8_t>(101)};
  }
  if ((parts & kSavesBadly) != 0) {
    Impasse& saving = report.saving;
    saving.obstacle = static_cast<StateObstacle>(in.below(kStateObstacles));
    saving.count = in.below<std::uint8_t>(saving.awaited.size() + 1);
    for (std::size_t place = 0; place < saving.count; ++place)
      saving.awaited[place] = take_machine(in);
  }
  return report;
}

}  // namespace

void HealthReports::put_report(Buffer& out, WorkerId worker, const HealthRecord& report) const {
  const Time now = context_.now;
  const auto& [incarnation, reported_at, busy_until, backlog, crashes, slowness, unread, saving] =
      report;
  out.varint(worker);
  out.fixed(incarnation);
  put_age(out, now - reported_at);
  out.byte((busy_until != 0 ? kIsBusy : 0) | (backlog.exists ? kHasBacklog : 0) |
           (crashes.total != 0 ? kHasCrashes : 0) | (slowness.percent != 0 ? kIsSlow : 0) |
           (saving ? kSavesBadly : 0));
  if (busy_until != 0) put_age(out, busy_until - now);
  if (backlog.exists) {
    out.varint(unread);
    put_age(out, now - backlog.oldest_at);
    out.fixed(backlog.growth);
    out.varint(backlog.senders);
    for (std::size_t rank = 0; rank < backlog.named(); ++rank) {
      out.varint(backlog.feeders[rank]);
      out.varint(backlog.counts[rank]);
    }
  }
  if (crashes.total != 0) {
    out.step(incarnation, crashes.incarnation);
    put_age(out, now - crashes.first_at);
    put_age(out, now - crashes.last_at);
    out.varint(crashes.streak);
    out.varint(crashes.total);
  }
  if (slowness.percent != 0) {
    out.varint(slowness.wait_ms);
    out.varint(slowness.sender);
    out.varint(slowness.machine);
    out.varint(static_cast<unsigned>(slowness.holdup));
    out.varint(slowness.percent);
  }
  if (saving) {
    out.varint(static_cast<unsigned>(saving.obstacle));
    out.varint(saving.count);
    for (const MachineId machine : saving.machines()) out.varint(machine);
  }
}

// Over three seconds, and further back for as long as that adds only a few messages. So a slow rise
// shows, and a burst that is over does not.
std::int32_t HealthReports::growth_of(const Local& local) {
  constexpr int kLeastSteps = 3;
  constexpr double kFewMessages = 10;
  const Sample last = local.samples.back();
  double rate = 0;
  for (auto past = local.samples.rbegin() + 1; past != local.samples.rend() && past->at != 0;
       ++past) {
    const double change = static_cast<double>(last.unread) - static_cast<double>(past->unread);
    if (past - local.samples.rbegin() > kLeastSteps && std::abs(change) > kFewMessages) break;
    if (last.at > past->at) rate = change * 60 * kSecond / static_cast<double>(last.at - past->at);
  }
  return static_cast<std::int32_t>(std::lround(std::clamp(rate, -2e9, 2e9)));
}

// The report is on time whatever the count costs. It then names the feeders of the last count.
BacklogRecord HealthReports::backlog_of(const Resident& resident, Local& local) {
  const Time age = resident.oldest_age();
  local.awaits_count = false;
  if (Duration(age) < Backlog::kLeastAge || local.samples.back().unread == 0) {
    local.feeders.note_no_backlog();
    return {};
  }
  if (Turn::Share share = context_.turn.share(Service::health); share.has_time()) {
    share.note_looks(local.feeders.count(context_, resident));
  } else {
    local.awaits_count = true;
    late_counts_.begin();
  }
  BacklogRecord backlog = local.feeders.counted();
  backlog.oldest_at = context_.now - age;
  backlog.growth = growth_of(local);
  backlog.exists = true;
  return backlog;
}

void HealthReports::serve() {
  late_counts_.advance([&](const Resident& resident) -> std::size_t {
    const auto found = locals_.find(resident.id);
    if (found == locals_.end() || !std::exchange(found->second.awaits_count, false)) return 0;
    return found->second.feeders.count(context_, resident);
  });
}

// For a worker that has left, until its new machine speaks for it.
void HealthReports::withdraw(const Resident& resident, Buffer& out) {
  const CrashRecord crashes = context_.view.health(resident.id).peek().crashes;
  if (context_.view.vitals(resident.id).machine.load() != context_.self || crashes.total == 0 ||
      !crashes.is_loop(context_.now)) {
    return;
  }
  const HealthRecord report{.incarnation = resident.permit().incarnation,
                            .reported_at = context_.now};
  put_report(out, resident.id, report);
  take_in(resident.id, report);
  log({0, resident.id});
}

void HealthReports::put_news(bool is_roll, Buffer& out) {
  if (!is_roll) return;
  const Time now = context_.now;
  const bool is_due = now - sampled_at_ >= kHealthReportEvery;
  if (is_due) {
    sampled_at_ = now;
    std::erase_if(locals_, [&](const auto& one) { return residents_.find(one.first) == nullptr; });
  }
  for (const auto& resident : residents_) {
    const Permit& permit = resident->permit();
    if (!permit.hosted) withdraw(*resident, out);
    if (!permit.hosted || (!is_due && permit.crashes.total == 0)) continue;
    Local& local = locals_[resident->id];
    const bool has_crashed =
        std::exchange(local.crashes_told, permit.crashes.total) != permit.crashes.total;
    if (!is_due && !has_crashed) continue;
    std::shift_left(local.samples.begin(), local.samples.end(), 1);
    // Before the shares are counted, since the worker reads on meanwhile.
    const std::uint32_t unread = resident->life().unread;
    local.samples.back() = {now, unread};

    const HealthRecord report{.incarnation = permit.incarnation,
                              .reported_at = now,
                              .busy_until = resident->busy_until(),
                              .backlog = backlog_of(*resident, local),
                              .crashes = permit.crashes,
                              .slowness = resident->slowness,
                              .unread = unread,
                              .saving = resident->seen.trouble};
    const bool has_news = has_crashed || report.busy_until != 0 || report.backlog.exists ||
                          report.slowness.percent != 0 || report.saving ||
                          permit.crashes.is_loop(now);
    // One more report after the last with news ends it at once.
    if (!std::exchange(local.had_news, has_news) && !has_news) continue;
    put_report(out, resident->id, report);
    take_in(resident->id, report);
    log({0, resident->id});
  }
}

bool HealthReports::put_standing(FeedKey key, Buffer& out) {
  if (context_.view.vitals(key.place).machine.load() != context_.self) return false;
  put_report(out, key.place, context_.view.health(key.place).peek());
  return true;
}

void HealthReports::take_entries(const Source& source, Reader& in) {
  while (!in.empty()) {
    const WorkerId worker = take_worker(in);
    const HealthRecord report = take_report(in, source.written_at);
    if (!in.ok()) return;
    // The machine that a worker has left may still report on it.
    if (worker < context_.columns && context_.view.vitals(worker).machine.load() == source.machine)
      take_in(worker, report);
  }
}

void HealthReports::take_in(WorkerId worker, HealthRecord report) {
  Seqlock<HealthRecord>& record = context_.view.health(worker);
  // A streak that no machine counts now is kept for the worker's next, which may go on with it.
  if (report.crashes.total == 0) {
    report.crashes = record.peek().crashes;
    report.crashes.total = 0;
  }
  record.edit([&](HealthRecord& stored) { stored = report; });
  if (report.crashes.total != 0) incidents_.note_crashes(worker, report.crashes);
}

}  // namespace hearsay
