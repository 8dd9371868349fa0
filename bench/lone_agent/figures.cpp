#include "bench/lone_agent/figures.hpp"

#include <fmt/format.h>

#include "protocol/common/memory_costs.hpp"
#include "protocol/control/cpu_sample.hpp"

namespace hearsay::lone {
namespace {

double rounded(double value) { return std::round(value * 100) / 100; }

double rise(const Counter& before, const Counter& after) {
  return static_cast<double>(after.get() - before.get());
}
double rise(std::integral auto before, std::integral auto after) {
  return static_cast<double>(after - before);
}

Figures bytes_between(const ScriptCounts& before, const ScriptCounts& after, double unit) {
  Shares shares{{"links", rise(before.bytes, after.bytes) / unit}};
  for (std::size_t use = 0; use < kUseNames.size(); ++use) {
    const double share = rise(before.bytes_for[use], after.bytes_for[use]) / unit;
    shares[kUseNames[use]] = share;
    shares["links"] -= share;
  }
  return in_parts(shares);
}

void format_into(std::string& text, const Figures& figures, const std::string& indent) {
  for (const auto& [name, value] : figures.items()) {
    if (value.contains("total")) {
      std::vector<std::string> parts;
      for (const auto& [part, share] : value.items()) parts.push_back(part + " " + share.dump());
      text += fmt::format("{:<34}{} ({})\n", indent + name, value["total"].dump(),
                          fmt::join(parts.begin() + 1, parts.end(), ", "));
    } else if (value.is_object()) {
      text += name + "\n";
      format_into(text, value, "  ");
    } else {
      text += fmt::format("{:<34}{}\n", indent + name, value.dump());
    }
  }
}

}  // namespace

Figures in_parts(const Shares& shares) {
  std::multimap<double, std::string, std::greater<>> sorted;
  double total = 0;
  for (const auto& [part, share] : shares) {
    total += share;
    if (rounded(share) != 0) sorted.emplace(share, part);
  }
  Figures figures{{"total", rounded(total)}};
  for (const auto& [share, part] : sorted) figures[part] = rounded(share);
  return figures;
}

namespace {

Figures cpu_of(const Window& window, double unit) {
  const double total = rise(window.before.agent.running, window.after.agent.running) / unit;
  const Shares shares = window.profile.shares_of(total);
  return in_parts(shares.empty() ? Shares{{"unsorted", total}} : shares);
}

}  // namespace

Figures fleet_figures(const Scene& scene) {
  return {{"machines", scene.fleet().machines.size()},
          {"workers", scene.fleet().workers.size()},
          {"fan_out", rounded(scene.board().fan_out)}};
}

Figures start_figures(const Scene& scene, const Reading& ready) {
  return {{"seconds", rounded(seconds_in(ready.at - scene.started_at()))},
          {"cpu_ms", ready.agent.running / kMillisecond},
          {"out_kb", bytes_between({}, ready.script, 1000)},
          {"record_kb", scene.board().record_bytes / 1000}};
}

Figures load_figures(const Window& window) {
  const Reading& from = window.before;
  const Reading& to = window.after;
  const double span = rise(from.at, to.at);
  const double seconds = span / kSecond;
  const auto of_script = [&](Counter ScriptCounts::*count) {
    return rise(from.script.*count, to.script.*count);
  };
  const auto of_agent = [&](std::uint64_t Metrics::*count) {
    return rise(from.metrics.*count, to.metrics.*count);
  };
  const double received = rise(from.real.received, to.real.received);
  const double sent = rise(from.script.messages.received, to.script.messages.received);
  // In a fleet each message has two ends, and is counted once.
  const double messages = (received + sent) / 2;
  return {
      {"received_per_s", std::lround(received / seconds)},
      {"sent_per_s", std::lround(sent / seconds)},
      {"cpu_us_per_message", cpu_of(window, messages * kMicrosecond)},
      {"workers_us_per_message",
       rounded(rise(from.workers.running, to.workers.running) / kMicrosecond / messages)},
      {"agent_runs_per_s", std::lround(rise(from.agent.runs, to.agent.runs) / seconds)},
      {"worker_runs_per_s", std::lround(rise(from.workers.runs, to.workers.runs) / seconds)},
      {"worker_wakeups_per_s", std::lround(of_agent(&Metrics::worker_wakeups) / seconds)},
      {"cycle_us", to.metrics.frame_cycle_microseconds},
      {"mean_wait_in_us", std::lround(rise(from.real.waited_us, to.real.waited_us) / received)},
      {"mean_wait_out_us",
       std::lround(rise(from.script.messages.waited_us, to.script.messages.waited_us) / sent)},
      {"out_bytes_per_message", bytes_between(from.script, to.script, messages)},
      {"leaving_zone_per_message",
       rounded(of_script(&ScriptCounts::bytes_leaving_zone) / messages)},
      {"differences_in_per_message",
       rounded(of_script(&ScriptCounts::difference_bytes) / messages)},
      {"segments_in_per_message", rounded(of_script(&ScriptCounts::segments_sent) / messages)},
      {"segments_out_per_message", rounded(of_script(&ScriptCounts::segments_received) / messages)},
      {"relayed_per_message", rounded(of_script(&ScriptCounts::relays_received) / messages)},
      {"relays_dropped_before", from.metrics.segments_dropped},
      {"frames_in_per_s", std::lround(of_agent(&Metrics::frames_received) / seconds)},
      {"frames_out_per_s", std::lround(of_agent(&Metrics::frames_sent) / seconds)},
      {"exact_in_percent",
       rounded(100 * of_agent(&Metrics::messages_exact) / of_agent(&Metrics::messages_accepted))},
      {"exact_out_percent", rounded(100 * of_script(&ScriptCounts::exact_received) / sent)},
      {"starts_per_s", rounded(of_script(&ScriptCounts::starts) / seconds)},
      {"record_entries_per_s", rounded(of_script(&ScriptCounts::entries) / seconds)},
      {"syncs_per_s", rounded(of_agent(&Metrics::syncs) / seconds)},
      {"agent_stalls", to.metrics.stalls - from.metrics.stalls},
      {"agent_waiting_percent", rounded(100 * rise(from.agent.waiting, to.agent.waiting) / span)},
      {"script_busy_percent", rounded(100 *
                                      rise(from.script_cpu.running + from.script_cpu.waiting,
                                           to.script_cpu.running + to.script_cpu.waiting) /
                                      span)}};
}

Figures setback_figures(const Reading& last) {
  return {{"bases_missed", last.metrics.bases_missed},
          {"resent_in", last.script.resent.get()},
          {"overtaken_in", last.script.overtaken.get()},
          {"refused_out", last.real.refused.get()}};
}

Figures memory_figures(const Scene& scene, const Shares& resident) {
  const Census census(scene.fleet(), kReal);
  const memory_costs::Costs costs(census, census.own_workers, Mailboxes::lean);
  const memory_costs::AgentParts least =
      costs.agent_parts(least_geometry(costs.sizing(), census.columns), census.columns);
  Shares planned{
      {"view", least.view},   {"mailboxes", least.mailboxes},   {"process", least.process},
      {"links", least.links}, {"fleet", least.fleet},           {"residents", least.residents},
      {"state", least.state}, {"references", least.references}, {"buffers", least.buffers}};
  for (auto& [part, size] : planned) size /= 1 << 20;
  return {{"agent_mib", in_parts(resident)},
          {"agent_peak_mib", scene.agent_peak_bytes() >> 20},
          {"agent_least_plan_mib", in_parts(planned)},
          {"agent_bound_mib", census.settings.agent_memory >> 20},
          {"worker_mib", scene.worker_peak_bytes() >> 20},
          {"worker_bound_mib", census.settings.worker_memory >> 20}};
}

Figures idle_figures(const Window& window) {
  const double seconds = seconds_in(window.after.at - window.before.at);
  return {
      {"cpu_ms_per_s", cpu_of(window, seconds * kMillisecond)},
      {"out_kb_per_s", bytes_between(window.before.script, window.after.script, seconds * 1000)}};
}

std::string format_figures(const Figures& figures) {
  std::string text;
  format_into(text, figures, "");
  return text;
}

}  // namespace hearsay::lone
