#include "http/metrics_server.hpp"

#include <prometheus/text_serializer.h>

#include <algorithm>
#include <hearsay/health.hpp>

#include "base/error.hpp"
#include "base/metrics.hpp"

namespace hearsay::http {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

constexpr auto kStalledAfter = std::chrono::seconds(1);

// An age that is not known is the longest there is.
double seconds(Duration duration) {
  return duration == kUnknownAge ? std::numeric_limits<double>::infinity()
                                 : std::chrono::duration<double>(duration).count();
}

// The first two lines of a family are its help and type.
std::string without_heading(const std::string& lines) {
  return lines.substr(lines.find('\n', lines.find('\n') + 1) + 1);
}

class Exposition {
 public:
  void gauge(std::string_view name, std::string_view help, double value, Labels labels = {}) {
    series("hearsay_" + std::string(name), help, prometheus::MetricType::Gauge, std::move(labels))
        .gauge.value = value;
  }

  void counter(std::string_view name, std::string_view help, double value, Labels labels = {}) {
    series("hearsay_" + std::string(name) + "_total", help, prometheus::MetricType::Counter,
           std::move(labels))
        .counter.value = value;
  }

  prometheus::ClientMetric::Histogram& histogram(std::string_view name, std::string_view help) {
    return series("hearsay_" + std::string(name), help, prometheus::MetricType::Histogram, {})
        .histogram;
  }

  [[nodiscard]] std::string text() {
    std::size_t size = 0;
    for (Family& family : families_) size += family.write().size();
    std::string all;
    all.reserve(size);
    for (Family& family : families_) all += std::exchange(family.text, {});
    return all;
  }

 private:
  // A series takes ten times the memory of its line, so only a few wait to be written.
  static constexpr std::size_t kMostWaiting = 128;

  struct Family {
    prometheus::MetricFamily waiting;
    std::string text = {};

    const std::string& write() {
      const std::string lines = prometheus::TextSerializer().Serialize({waiting});
      waiting.metric.clear();
      return text.append(text.empty() ? lines : without_heading(lines));
    }
  };

  prometheus::ClientMetric& series(const std::string& name, std::string_view help,
                                   prometheus::MetricType type, Labels labels) {
    auto family = std::ranges::find_if(families_,
                                       [&](const Family& one) { return one.waiting.name == name; });
    if (family == families_.end())
      family =
          families_.insert(family, Family{prometheus::MetricFamily{name, std::string(help), type}});
    if (family->waiting.metric.size() == kMostWaiting) family->write();
    return family->waiting.metric.emplace_back(
        prometheus::ClientMetric{.label = std::move(labels)});
  }

  std::vector<Family> families_;
};

constexpr std::string_view kWaitBucket = "waits_within_";
constexpr std::string_view kSlowFor = "slow_for_";

// The agent keeps plain counters. Those of waits make one histogram, and one counter with a label.
bool is_of_waits(const Metric& metric) {
  return metric.name.starts_with("wait") || metric.name.starts_with(kSlowFor);
}

void add_waits(Exposition& out, const Status& status) {
  for (std::size_t index = 0; index < kHoldups; ++index) {
    const std::string holdup(name(static_cast<Holdup>(index)));
    out.counter("slow_messages",
                "Messages read here that waited over 250 ms, by what most of that was for",
                status.metric(std::string(kSlowFor) + holdup), {{"holdup", holdup}});
  }
  auto& waits =
      out.histogram("message_wait_seconds", "From send to receive, for messages read here");
  waits.sample_count = status.metric("waits");
  waits.sample_sum = static_cast<double>(status.metric("wait_microseconds")) / 1e6;
  for (const auto& [ms, counter] : kWaitBuckets) {
    waits.bucket.push_back(
        {status.metric(std::string(kWaitBucket) + std::to_string(ms) + "ms"), ms / 1e3});
  }
}

void add_stages(Exposition& out, const WaitTable& table) {
  const auto add = [&](std::string_view name, std::string_view help, std::size_t first_band) {
    for (std::size_t stage = 0; stage < kWaitStages; ++stage) {
      double sum = 0;
      for (const auto& band : std::span(table.bands).subspan(first_band))
        sum += band.seconds[stage];
      out.counter(name, help, sum, {{"stage", std::string(kStageNames[stage].name)}});
    }
  };
  add("message_stage_seconds", "The waits of messages read here, by stage", 0);
  add("late_message_stage_seconds", "The same for those that waited over 50 ms",
      band_of(50 * kMillisecond) + 1);
}

void add_agent_figures(Exposition& out, const Status& status) {
  constexpr std::string_view kMicroseconds = "microseconds";
  for (const Metric& metric : status.metrics) {
    if (is_of_waits(metric)) continue;
    std::string name(metric.name);
    auto value = static_cast<double>(metric.value);
    // Prometheus expects times in seconds.
    if (name.ends_with(kMicroseconds)) {
      name.replace(name.size() - kMicroseconds.size(), name.npos, "seconds");
      value /= 1e6;
    }
    if (metric.is_counter) {
      out.counter(name, metric.help, value);
    } else {
      out.gauge(name, metric.help, value);
    }
  }
}

void add_health(Exposition& out, const Status& status, bool is_ready) {
  const Coverage& coverage = status.coverage;
  const auto witnesses = [&](bool heard) {
    return std::ranges::count_if(status.machines, [&](const MachineStatus& machine) {
      return machine.witness && machine.heard == heard;
    });
  };
  out.gauge("build_info", "The agent's version", 1, {{"version", status.version}});
  out.gauge("ready", "1 if /ready succeeds", is_ready);
  out.gauge("agent_age_seconds", "Time since the agent last updated its answers",
            seconds(coverage.agent_age));
  out.gauge("machines", "Machines in the fleet", coverage.machines);
  out.gauge("machines_heard", "Machines heard within the last second", coverage.machines_heard);
  out.gauge("view_reliable", "1 if this machine's answers can be relied on", coverage.reliable);
  out.gauge("view_reliable_in_view", "1 if they can for the machines that it hears",
            coverage.reliable_in_view);
  out.gauge("witnesses", "Witnesses in the fleet", witnesses(true) + witnesses(false));
  out.gauge("witnesses_heard", "Witnesses heard within the last second", witnesses(true));
  out.gauge("witnesses_awaited", "Witnesses that have not recorded this start",
            status.waiting_for.size());
  out.gauge("event_resolution_seconds", "The interval within which sends share an event",
            seconds(status.event_resolution));
}

void add_machines(Exposition& out, const MachineFigures& machines) {
  out.gauge("machines_excused", "Unheard machines that have been scaled in", machines.excused);
  for (const std::string& name : machines.unheard)
    out.gauge("machine_unheard", "1 for an unheard machine that this one stands in for", 1,
              {{"machine", name}});
}

void add_links(Exposition& out, const Status& status) {
  for (const auto state :
       {LinkState::down, LinkState::connecting, LinkState::up, LinkState::suspect}) {
    out.gauge("links", "This machine's links, by state",
              std::ranges::count(status.links, state, &LinkStatus::state),
              {{"state", std::string(name(state))}});
  }
  Duration slowest{};
  std::uint64_t queued_bytes = 0;
  unsigned broken = 0;
  for (const LinkStatus& link : status.links) {
    if (link.state == LinkState::up) slowest = std::max(slowest, link.round_trip);
    queued_bytes += link.queued_bytes;
    const auto peer = std::ranges::find(status.machines, link.machine, &MachineStatus::machine);
    broken += link.state != LinkState::up && peer != status.machines.end() && peer->heard;
  }
  out.gauge("links_broken", "Links that are not up, although their other machine is heard", broken);
  out.gauge("link_round_trip_max_seconds", "The longest round trip of a link that is up",
            seconds(slowest));
  out.gauge("link_queued_bytes", "Bytes waiting to be written, over all links", queued_bytes);
}

void add_queues(Exposition& out, const Status& status, const MetricsServer::WorkerNames& names) {
  for (const QueueStatus& queue : status.queues) {
    Labels labels{{"worker_id", std::to_string(queue.worker)}};
    if (names) labels.push_back({"worker", names(queue.worker)});
    out.gauge("queue_unread", "Messages in a worker's queue", queue.unread, labels);
    out.gauge("queue_oldest_unread_seconds", "The age of a worker's oldest unread message",
              seconds(queue.oldest_unread), labels);
    out.gauge("queue_spilled_bytes", "The part of a worker's queue that is on disk",
              queue.spilled_bytes, labels);
    out.gauge("queue_disk_wait_seconds", "How long a worker's queue has waited for the disk",
              seconds(queue.disk_wait), labels);
    out.gauge("send_buffer_bytes", "Bytes of a worker's messages that no receiver has accepted",
              queue.send_buffer_bytes, labels);
    out.counter("send_refusals", "Sends refused to a worker's current incarnation", queue.refusals,
                labels);
  }
}

enum class WorkerFamily : std::uint8_t { restarts, crash_loop, unheard, up, end };

void add_worker(Exposition& out, WorkerFamily family, const WorkerFigures& worker) {
  const auto& [member, presence, is_in_crash_loop] = worker;
  Labels labels{{"worker_id", std::to_string(member.id)},
                {"worker", member.name},
                {"machine", member.machine_name}};
  if (family == WorkerFamily::restarts) {
    out.counter("worker_restarts", "A worker's restarts since its machine booted or it moved",
                presence.restarts, labels);
  } else if (family == WorkerFamily::crash_loop) {
    out.gauge("worker_crash_loop", "1 while a worker keeps crashing", is_in_crash_loop, labels);
  } else if (family == WorkerFamily::unheard) {
    out.gauge("worker_unheard_seconds", "Time since a worker's state last reached anyone else",
              seconds(presence.unheard_for), labels);
  } else {
    labels.push_back(
        {"cause", presence.is_excused() ? "excused" : std::string(name(presence.cause))});
    out.gauge("worker_up", "1 while a worker shows life", presence.cause == Cause::none, labels);
  }
}

// The format wants each family's lines together, so this goes through the workers once for each.
Reply::Parts worker_lines(FigurePages pages) {
  return [pages = std::move(pages), family = WorkerFamily{}, first = WorkerId{}]() mutable {
    for (; family != WorkerFamily::end; first = 0) {
      const std::vector<WorkerFigures> page = pages(first);
      if (page.empty()) {
        family = static_cast<WorkerFamily>(static_cast<int>(family) + 1);
        continue;
      }
      Exposition out;
      for (const WorkerFigures& worker : page) add_worker(out, family, worker);
      const bool is_begun = std::exchange(first, page.back().member.id + 1) != 0;
      return is_begun ? without_heading(out.text()) : out.text();
    }
    return std::string();
  };
}

void add_stuck_channels(Exposition& out, const Status& status) {
  for (const StuckTotal& total : status.stuck_totals) {
    const Labels labels{{"obstacle", std::string(name(total.obstacle))}};
    out.gauge("stuck_channels", "Channels from this machine that cannot move", total.channels,
              labels);
    out.gauge("stuck_longest_seconds", "How long the oldest of those has been stuck",
              seconds(total.longest), labels);
  }
}

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::start(
    std::string_view address, StatusSource status, WorkerNames names, WorkerSource workers,
    MachineSource machines, IsStopping is_stopping, WaitSource waits) {
  std::unique_ptr<MetricsServer> metrics(new MetricsServer);
  metrics->status_ = std::move(status);
  metrics->names_ = std::move(names);
  metrics->workers_ = std::move(workers);
  metrics->machines_ = std::move(machines);
  metrics->is_stopping_ = std::move(is_stopping);
  metrics->waits_ = std::move(waits);
  auto server = Server::start(address, std::bind_front(&MetricsServer::answer, metrics.get()));
  if (!server) return fail(server.error());
  metrics->server_ = std::move(*server);
  return metrics;
}

std::string MetricsServer::why_not_ready(const Status& status) const {
  if (is_stopping_ && is_stopping_()) return "the agent is stopping";
  if (status.state == AgentState::waiting) {
    std::string reason = "waiting for witnesses, by machine id:";
    for (const MachineId witness : status.waiting_for) reason += " " + std::to_string(witness);
    return reason;
  }
  if (status.coverage.agent_age >= kStalledAfter) return "the agent's event loop is stalled";
  if (status.state != AgentState::running) return "the agent has stopped";
  return {};
}

Reply MetricsServer::answer(const Request& request) {
  if (request.path == "/ready") {
    const std::string reason = why_not_ready(status_());
    return reason.empty() ? Reply{200, "ready\n"} : Reply{503, "not ready: " + reason + "\n"};
  }
  if (request.path != "/metrics") return {404, "an agent serves /metrics and /ready\n"};

  const Status status = status_();
  Exposition out;
  add_health(out, status, why_not_ready(status).empty());
  add_machines(out, machines_ ? machines_(status) : MachineFigures());
  add_links(out, status);
  add_queues(out, status, names_);
  add_stuck_channels(out, status);
  add_waits(out, status);
  add_stages(out, waits_ ? waits_() : WaitTable());
  add_agent_figures(out, status);
  return {200, out.text(), "text/plain; version=0.0.4; charset=utf-8",
          workers_ ? worker_lines(workers_(status)) : nullptr};
}

}  // namespace hearsay::http
