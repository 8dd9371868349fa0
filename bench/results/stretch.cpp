#include "bench/results/stretch.hpp"

#include <set>

#include "bench/load/roster.hpp"
#include "fleet/create.hpp"

namespace hearsay::bench {
namespace {

constexpr std::array<std::pair<const char*, double>, 5> kQuantiles{
    {{"p50_ms", 0.5}, {"p99_ms", 0.99}, {"p999_ms", 0.999}, {"p9999_ms", 0.9999}, {"max_ms", 1}}};

double ratio(auto part, auto whole) {
  return whole == 0 ? 0 : rounded(static_cast<double>(part) / static_cast<double>(whole));
}

// A closed loop times only a sample of its messages, and may count one in two different seconds.
std::uint64_t never(const Plan& plan, const Tally& tally) {
  return plan.open_loop() ? tally.never() : tally.refused + tally.failed;
}

// The waits of some receivers, with the messages that never reached them.
struct Waits {
  FineHistogram histogram;
  std::uint64_t lost = 0;

  Waits& operator+=(const Waits& other) {
    histogram += other.histogram;
    lost += other.lost;
    return *this;
  }
  [[nodiscard]] bool empty() const { return histogram.total() + lost == 0; }
  [[nodiscard]] double p50_ms() const { return histogram.quantile_ms(0.5, lost); }
  [[nodiscard]] double p99_ms() const { return histogram.quantile_ms(0.99, lost); }
};

// What a host spends in a second, by the name of the figure.
constexpr std::array<std::pair<const char*, double Usage::*>, 10> kHostRates{{
    {"busy_cores", &Usage::busy},
    {"stolen_cores", &Usage::stolen},
    {"agent_cores", &Usage::agents},
    {"worker_cores", &Usage::workers},
    {"agent_queued", &Usage::agents_queued},
    {"worker_queued", &Usage::workers_queued},
    {"switches_per_s", &Usage::switches},
    {"tcp_in_per_s", &Usage::segments_in},
    {"tcp_out_per_s", &Usage::segments_out},
    {"tcp_resent_per_s", &Usage::segments_resent},
}};
constexpr std::size_t kWorstNamed = 5;

// A figure of each machine or host, with that machine's id.
using Spread = std::vector<std::pair<double, MachineId>>;

class Stretch {
 public:
  Stretch(const Report& report, std::uint32_t first, std::uint32_t end)
      : report_(report),
        plan_(report.plan),
        first_(first),
        end_(end),
        sum_(sum_seconds(report, plan_.warmup + first * plan_.seconds,
                         plan_.warmup + end * plan_.seconds)) {
    gather_waits();
  }

  [[nodiscard]] Waits waits_of(const std::vector<MachineId>& machines) const {
    Waits waits;
    for (const MachineId machine : machines) {
      if (by_machine_.contains(machine)) waits += by_machine_.at(machine);
    }
    return waits;
  }

  [[nodiscard]] std::map<MachineId, double> p99_ms_by_machine() const {
    std::map<MachineId, double> all;
    for (const auto& [machine, waits] : by_machine_) all[machine] = waits.p99_ms();
    return all;
  }

  [[nodiscard]] Summary describe(const HostRecord& host) const {
    const Waits waits = waits_of(host.machines);
    const Usage usage = usage_of(host);
    Summary out{
        {"host", host.name},
        {"machine", host.machines[0]},
        {"p50_ms", rounded(waits.p50_ms())},
        {"p99_ms", rounded(waits.p99_ms())},
        {"received_per_s", ratio(waits.histogram.total(), (end_ - first_) * plan_.seconds)}};
    for (const auto& [name, field] : kHostRates) out[name] = ratio(usage.*field, usage.seconds);
    out["clock_error_ms"] = rounded(host.clock_error_ms);
    return out;
  }

  // Of the whole run, between hosts that lost under a tenth of their CPU to their hypervisors.
  void add_steady_hosts(Summary& out) const {
    std::set<MachineId> steady;
    for (const HostRecord& host : report_.hosts) {
      const Usage usage = usage_of(host);
      if (usage.stolen < 0.1 * usage.seconds * host.cores)
        steady.insert(host.machines.begin(), host.machines.end());
    }
    Duration longest = kLongWait;
    for (const Note& note : report_.notes) {
      if (note.kind == Note::Kind::longest_wait && steady.contains(note.who) &&
          steady.contains(note.subject)) {
        longest = std::max(longest, Duration(note.value));
      }
    }
    out["steady_machines"] = steady.size();
    out["steady_max_ms"] = rounded(any_lost_within(steady) ? kNeverMs : to_ms(longest));
  }

  void add_messages(Summary& out) const {
    out["sent"] = sum_.healthy.sent;
    out["received"] = sum_.healthy.received;
    out["refused"] = sum_.healthy.refused;
    out["failed"] = sum_.healthy.failed;
    out["messages_per_s"] = ratio(sum_.healthy.received, (end_ - first_) * plan_.seconds);
  }

  void add_waits(Summary& out) const {
    const FineHistogram all = waits_of(all_machines(plan_)).histogram;
    for (const auto& [name, share] : kQuantiles) {
      out[name] = rounded(all.quantile_ms(share, never(plan_, sum_.healthy)));
    }
    // Messages that vanish without an outcome are put down to no receiver, but someone missed them.
    out["worst_receiver_p99_ms"] = std::max(rounded(worst_.first), out["p99_ms"].get<double>());
    out["worst_receiver"] = worst_.second;
    Spread spread;
    for (const auto& [machine, ms] : p99_ms_by_machine()) spread.emplace_back(ms, machine);
    out["machine_p99_ms"] = describe(spread);
  }

  void add_faulted(Summary& out) const {
    const Tally& tally = sum_.faulted;
    if (tally.sent + tally.refused + tally.received == 0) return;
    out["faulted"] = {{"sent", tally.sent},
                      {"received", tally.received},
                      {"refused", tally.refused},
                      {"failed", tally.failed},
                      {"p50_ms", tally_quantile_ms(plan_, tally, 0.5)},
                      {"p99_ms", tally_quantile_ms(plan_, tally, 0.99)}};
  }

  void add_usage(Summary& out) const {
    Usage total;
    double machine_seconds = 0;
    std::map<std::string, Spread> rates;
    for (const HostRecord& host : report_.hosts) {
      const Usage usage = usage_of(host);
      if (usage.seconds == 0) continue;
      total += usage;
      machine_seconds += usage.seconds * static_cast<double>(host.machines.size());
      for (const auto& [name, field] : kHostRates) {
        rates[name].emplace_back(usage.*field / usage.seconds, host.machines[0]);
      }
    }
    const std::uint64_t messages = sum_.healthy.sent + sum_.faulted.sent;
    out["cpu_us_per_message"] = ratio((total.agents + total.workers) * 1e6, messages);
    out["agent_cpu_us_per_message"] = ratio(total.agents * 1e6, messages);
    out["worker_cpu_us_per_message"] = ratio(total.workers * 1e6, messages);
    out["host_cpu_us_per_message"] = ratio(total.busy * 1e6, messages);
    if (plan_.queries) out["asker_cores"] = ratio(total.askers, (end_ - first_) * plan_.seconds);
    for (const auto& [name, spread] : rates) out[name] = describe(spread);
    add_agent_figures(out, total.figures, machine_seconds);
  }

 private:
  void gather_waits() {
    std::vector<std::uint64_t> lost(plan_.workers());
    for (const Loss& loss : report_.losses) {
      if (loss.window >= first_ && loss.window < end_) lost[loss.receiver] += loss.count;
    }
    for (const ReceiverRecord& receiver : report_.receivers) {
      Waits waits{.lost = lost[receiver.worker]};
      for (auto window = first_; window < end_; ++window) {
        waits.histogram += receiver.windows[window];
      }
      if (waits.empty()) continue;
      by_machine_[plan_.machine_of[receiver.worker]] += waits;
      worst_ = std::max(worst_, {waits.p99_ms(), receiver.worker});
    }
  }

  // A message that vanished without an outcome may have been between any two machines.
  [[nodiscard]] bool any_lost_within(const std::set<MachineId>& machines) const {
    std::uint64_t elsewhere = 0;
    for (const Loss& loss : report_.losses) {
      if (machines.contains(loss.from) && machines.contains(plan_.machine_of[loss.receiver]))
        return true;
      elsewhere += loss.count;
    }
    return never(plan_, sum_.healthy) > elsewhere;
  }

  [[nodiscard]] bool is_whole_run() const { return end_ - first_ == plan_.windows; }

  [[nodiscard]] Usage usage_of(const HostRecord& host) const {
    Usage usage;
    for (auto window = first_; window < end_; ++window) usage += host.windows[window];
    return usage;
  }

  [[nodiscard]] Summary describe(Spread spread) const {
    if (spread.empty()) return nullptr;
    std::ranges::sort(spread);
    Summary out{{"min", rounded(spread.front().first)},
                {"median", rounded(spread[spread.size() / 2].first)},
                {"p90", rounded(spread[spread.size() * 9 / 10].first)},
                {"worst", rounded(spread.back().first)},
                {"worst_machine", spread.back().second}};
    if (!is_whole_run() || spread.size() == 1) return out;
    for (std::size_t rank = 1; rank <= std::min(spread.size(), kWorstNamed); ++rank) {
      const auto [value, machine] = spread[spread.size() - rank];
      out["worst_five"][host_name(report_, machine)] = rounded(value);
    }
    return out;
  }

  void add_agent_figures(Summary& out, const AgentFigures& figures, double machine_seconds) const {
    const std::uint64_t accepted = figures.counter("messages_accepted");
    const std::uint64_t hops = figures.counter("message_hops");
    out["knowledge_bytes_per_hop"] = ratio(figures.counter("knowledge_bytes"), hops);
    if (const std::uint64_t exits = figures.counter("zone_exit_messages"); exits != 0) {
      const std::uint64_t payloads = figures.counter("zone_exit_payload_bytes");
      out["zone_exit_overhead_bytes"] =
          ratio(std::max(figures.counter("zone_exit_bytes"), payloads) - payloads, exits);
    }
    out["exact_share"] = ratio(figures.counter("messages_exact"), accepted);
    out["hops_per_message"] = ratio(hops, accepted);
    out["frames_per_machine_s"] = ratio(figures.counter("frames_sent"), machine_seconds);
    if (!is_whole_run()) return;
    out["agent_metrics"] = Summary::object();
    for (const auto& values : {figures.counters, figures.gauges}) {
      for (const auto& [name, value] : values) {
        if (value != 0) out["agent_metrics"][name] = value;
      }
    }
  }

  const Report& report_;
  const Plan& plan_;
  std::uint32_t first_;
  std::uint32_t end_;
  Second sum_;
  std::map<MachineId, Waits> by_machine_;
  std::pair<double, WorkerId> worst_{};  // The highest p99 of a receiver.
};

}  // namespace

std::string host_name(const Report& report, MachineId machine) {
  for (const HostRecord& host : report.hosts) {
    if (host.machines == std::vector{machine} && !host.name.empty()) return host.name;
  }
  return default_machine_name(machine);
}

std::map<MachineId, double> p99_ms_by_machine(const Report& report) {
  return Stretch(report, 0, report.plan.windows).p99_ms_by_machine();
}

Second sum_seconds(const Report& report, std::size_t first, std::size_t end) {
  Second sum;
  for (auto second = first; second < std::min(end, report.timeline.size()); ++second) {
    sum += report.timeline[second];
  }
  return sum;
}

double tally_quantile_ms(const Plan& plan, const Tally& tally, double share) {
  return rounded(tally.waits.quantile_ms(share, never(plan, tally)));
}

void add_stretch(Summary& summary, const Report& report, std::uint32_t first, std::uint32_t end) {
  const Stretch stretch(report, first, end);
  stretch.add_messages(summary);
  stretch.add_waits(summary);
  stretch.add_faulted(summary);
  stretch.add_usage(summary);
}

void add_host_tables(Summary& summary, const Report& report, bool per_host) {
  if (report.hosts.size() == 1 && !per_host) return;
  const Stretch stretch(report, 0, report.plan.windows);
  std::vector<Summary> hosts;
  hosts.reserve(report.hosts.size());
  for (const HostRecord& host : report.hosts) hosts.push_back(stretch.describe(host));
  std::ranges::sort(hosts, std::greater{}, [](const Summary& host) {
    return std::pair<double, MachineId>(host["p99_ms"], host["machine"]);
  });
  stretch.add_steady_hosts(summary);
  summary["slowest_hosts"] = std::span(hosts).first(std::min(hosts.size(), kWorstNamed));
  if (per_host) summary["per_host"] = hosts;
}

Summary query_effect(const Report& report) {
  const Plan& plan = report.plan;
  const MachineId asking_machine = Roster(plan).asking_machine;
  Summary out;
  for (const bool asking : {false, true}) {
    Waits everywhere;
    Waits beside_askers;
    for (std::uint32_t window = 0; window < plan.windows; ++window) {
      if (plan.asks_in(window) != asking) continue;
      const Stretch stretch(report, window, window + 1);
      everywhere += stretch.waits_of(all_machines(plan));
      beside_askers += stretch.waits_of({asking_machine});
    }
    out[asking ? "with" : "without"] = {{"p50_ms", rounded(everywhere.p50_ms())},
                                        {"p99_ms", rounded(everywhere.p99_ms())},
                                        {"asking_machine_p50_ms", rounded(beside_askers.p50_ms())},
                                        {"asking_machine_p99_ms", rounded(beside_askers.p99_ms())}};
  }
  return out;
}

}  // namespace hearsay::bench
