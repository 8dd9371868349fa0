#include "bench/results/time_table.hpp"

#include <fmt/format.h>

#include "bench/load/roster.hpp"
#include "bench/results/stretch.hpp"

namespace hearsay::bench {
namespace {

constexpr std::size_t kLastNamed = 8;

// The machines between these shares of all, in order of their own p99.
struct Group {
  const char* name;
  double from;
  double to;
};
constexpr std::array kGroups{Group{"fastest_half", 0, 0.5}, Group{"to_90%", 0.5, 0.9},
                             Group{"to_99%", 0.9, 0.99}, Group{"last_1%", 0.99, 1}};

struct Machine {
  MachineId id = 0;
  double p99_ms = 0;
  const HostRecord* host = nullptr;
  Usage usage;  // Of its whole host.
  WaitTable traced;
};

std::vector<Machine> machines_by_p99(const Report& report) {
  const std::map<MachineId, double> p99s = p99_ms_by_machine(report);
  std::vector<Machine> machines;
  for (const HostRecord& host : report.hosts) {
    Usage usage;
    for (const Usage& window : host.windows) usage += window;
    std::map<MachineId, WaitTable> tables = std::exchange(usage.figures.waits, {});
    for (const MachineId id : host.machines)
      machines.push_back({id, p99s.contains(id) ? p99s.at(id) : 0, &host, usage, tables[id]});
  }
  std::ranges::stable_sort(machines, {}, &Machine::p99_ms);
  return machines;
}

double share_of(double part, double whole) { return whole > 0 ? part / whole : 0; }

// With the lateness as its first stage, and the rest as its second.
WaitTable table_of(const WaitSplit::Bands& bands) {
  WaitTable table;
  for (std::size_t index = 0; index < kWaitBands; ++index) {
    table.bands[index].messages = static_cast<double>(bands[index].messages);
    table.bands[index].seconds[0] = static_cast<double>(bands[index].late_ns) / 1e9;
    table.bands[index].seconds[1] = static_cast<double>(bands[index].rest_ns) / 1e9;
  }
  return table;
}

Summary stages_between(const WaitTable& traced, const WaitSplit& split, double from, double to) {
  const ByStage<double> stages = traced.stages_between(from, to);
  const double from_send = table_of(split.by_rest).stages_between(from, to).total();
  const ByStage<double> whole = table_of(split.by_wait).stages_between(from, to);
  Summary out;
  for (std::size_t stage = 0; stage < kWaitStages; ++stage)
    out[kStageNames[stage].name] = rounded(1000 * stages[stage]);
  out["traced"] = rounded(1000 * stages.total());
  out["measured"] = rounded(1000 * from_send);
  out["accounted_%"] = std::round(100 * share_of(stages.total(), from_send));
  out["from_intended"] = rounded(1000 * whole.total());
  out["sent_late"] = rounded(1000 * whole[0]);
  return out;
}

// In milliseconds a second.
Summary spending(const Usage& usage) {
  const auto ms = [&](double seconds) {
    return std::round(1000 * share_of(std::max(seconds, 0.0), usage.seconds));
  };
  return {{"computing_agent", ms(usage.agents - usage.agents_in_kernel)},
          {"computing_workers", ms(usage.workers - usage.workers_in_kernel)},
          {"sending_agent", ms(usage.agents_in_kernel)},
          {"waking_workers", ms(usage.workers_in_kernel)},
          {"all_else", ms(usage.busy - usage.agents - usage.workers)},
          {"disk", ms(usage.awaiting_disk)},
          {"stolen", ms(usage.stolen)},
          {"idle", ms(usage.idle)},
          {"agent_queued", ms(usage.agents_queued)},
          {"workers_queued", ms(usage.workers_queued)}};
}

std::string_view longest_stage(const ByStage<double>& stages) {
  return stages.total() > 0 ? kStageNames[std::ranges::max_element(stages) - stages.begin()].name
                            : "none";
}

Summary describe(std::span<const Machine> group) {
  Usage usage;
  WaitTable traced;
  double machine_seconds = 0;
  for (const Machine& machine : group) {
    usage += machine.usage;
    traced.add(machine.traced);
    machine_seconds += machine.usage.seconds * static_cast<double>(machine.host->machines.size());
  }
  Summary out{{"machines", group.size()}, {"highest_p99_ms", rounded(group.back().p99_ms)}};
  out.update(spending(usage));
  for (const char* counter : {"messages_accepted", "segments_relayed", "frames_sent"}) {
    out[counter] =
        std::round(share_of(static_cast<double>(usage.figures.counter(counter)), machine_seconds));
  }
  out["slowest_in"] = longest_stage(traced.slowest());
  return out;
}

// A slower machine, more work, a fault, or waiting for others.
std::string why_last(const Report& report, const Machine& machine, double usual_messages) {
  using enum WaitStage;
  const Usage& usage = machine.usage;
  const double capacity = usage.seconds * machine.host->cores;
  const ByStage<double> stages = machine.traced.slowest();
  const double here = stages[arrivals] + stages[reader] + stages[queue] + stages[room];
  const double load = share_of(machine.traced.messages(), usual_messages);
  if (report.plan.fails(machine.id)) return "it was failed on purpose";
  if (usage.stolen > capacity / 10)
    return fmt::format("its host took {:.0f}% of its CPU", 100 * usage.stolen / capacity);
  if (stages.total() == 0) return "none of its messages was traced";
  if (here < stages.total() / 2) return "it waited for other machines or the network";
  if (load > 2) return fmt::format("it received {:.1f} times the usual messages", load);
  if (usage.idle < capacity / 10) return "it had no CPU to spare";
  return stages[arrivals] > here / 2 ? "its agent was late" : "its workers were late";
}

Summary last_machines(const Report& report, std::span<const Machine> machines) {
  std::vector<double> counts;
  for (const Machine& machine : machines) counts.push_back(machine.traced.messages());
  std::ranges::sort(counts);
  Summary out = Summary::array();
  const std::size_t count = std::min(kLastNamed, (machines.size() + 9) / 10);
  for (std::size_t rank = 1; rank <= count; ++rank) {
    const Machine& machine = machines[machines.size() - rank];
    out.push_back({{"machine", host_name(report, machine.id)},
                   {"p99_ms", rounded(machine.p99_ms)},
                   {"slowest_in", longest_stage(machine.traced.slowest())},
                   {"why", why_last(report, machine, counts[counts.size() / 2])}});
  }
  return out;
}

Summary phases(std::span<const Machine> machines) {
  Summary out;
  const auto add = [&](const char* name, auto figure_of) {
    std::vector<double> values;
    for (const Machine& machine : machines) values.push_back(rounded(figure_of(machine)));
    std::ranges::sort(values);
    for (const auto& [column, percent] : {std::pair{"half", 50}, {"90%", 90}, {"99%", 99}})
      out[column][name] = values[(values.size() * percent + 99) / 100 - 1];
    out["last"][name] = values.back();
  };
  add("ready_s", [](const Machine& machine) { return machine.host->startup_s; });
  add("settled_s", [](const Machine& machine) { return machine.host->settling_s; });
  add("own_p99_ms", [](const Machine& machine) { return machine.p99_ms; });
  return out;
}

std::string shown(const Summary& value) {
  if (value.is_string()) return value.get<std::string>();
  if (value == kInfiniteMs) return "never";
  const auto number = value.get<double>();
  return fmt::format("{:.{}f}", number, number == std::round(number) || number >= 100 ? 0 : 2);
}

std::string_view meaning_of(std::string_view row) {
  static const std::map<std::string_view, std::string_view> kMeanings{
      {"traced", "the sum of those"},
      {"measured", "by the workers, from `send`"},
      {"from_intended", "the same, from when the load meant to send"},
      {"sent_late", "the part of that before `send`"},
      {"ready_s", "from its start until it heard all, with its workers open"},
      {"settled_s", "from the load's start until under 5% of its waits were over 250 ms"},
      {"sending_agent", "in the kernel"},
      {"waking_workers", "in the kernel"},
      {"all_else", "interrupts, tunnels and other programs"},
      {"agent_queued", "ready, but with no core"},
      {"messages_accepted", "these three are a second, for each machine"},
      {"slowest_in", "the longest stage of the slowest 1% of what they received"}};
  if (const auto stage = std::ranges::find(kStageNames, row, &StageName::name);
      stage != kStageNames.end())
    return stage->meaning;
  return kMeanings.contains(row) ? kMeanings.at(row) : "";
}

// `columns` all have the same rows.
std::string format_columns(std::string_view title, const Summary& columns) {
  std::string text = fmt::format("\n{:<24}", title);
  for (const auto& column : columns.items()) text += fmt::format("{:>13}", column.key());
  text += '\n';
  for (const auto& row : columns.front().items()) {
    text += fmt::format("  {:<22}", row.key());
    for (const Summary& column : columns) text += fmt::format("{:>13}", shown(column[row.key()]));
    const std::string_view meaning = meaning_of(row.key());
    text += fmt::format("{}{}\n", meaning.empty() ? "" : "   ", meaning);
  }
  return text;
}

}  // namespace

double settling_seconds(std::span<const Second> timeline) {
  const auto settled = std::ranges::find_if(timeline, [](const Second& second) {
    return second.healthy.waits.total() != 0 && second.healthy.waits.quantile_ms(0.95) <= 250;
  });
  return settled != timeline.end() ? static_cast<double>(settled - timeline.begin()) : kInfiniteMs;
}

Summary time_figures(const Report& report) {
  const std::vector<Machine> machines = machines_by_p99(report);
  WaitTable traced;
  const std::vector<bool> counts = Roster(report.plan).counts_in_stages;
  for (const Machine& machine : machines) {
    if (counts[machine.id]) traced.add(machine.traced);
  }
  Summary out{{"machines_in_stages", std::ranges::count(counts, true)}};
  out["stages_ms"] = {
      {"typical",
       stages_between(traced, report.split, WaitTable::kTypicalFrom, WaitTable::kTypicalTo)},
      {"90%_to_99%", stages_between(traced, report.split, 0.9, WaitTable::kSlowestFrom)},
      {"slowest_1%", stages_between(traced, report.split, WaitTable::kSlowestFrom, 1)}};
  out["phases"] = phases(machines);
  const auto size = static_cast<double>(machines.size());
  const Group all{"all", 0, 1};
  for (const auto& [name, from, to] :
       report.hosts.size() == 1 ? std::span(&all, 1) : std::span<const Group>(kGroups)) {
    const auto first = static_cast<std::size_t>(from * size);
    const auto end = static_cast<std::size_t>(to * size);
    if (end > first)
      out["spent_ms"][name] = describe(std::span(machines).subspan(first, end - first));
  }
  out["last"] = last_machines(report, machines);
  return out;
}

std::string format_time_table(const Summary& figures) {
  std::string text = format_columns("A message's wait, ms", figures["stages_ms"]) +
                     format_columns("Machines got there", figures["phases"]) +
                     format_columns("Their hosts, ms a second", figures["spent_ms"]) +
                     "\nWhy the last were last\n";
  for (const Summary& last : figures["last"]) {
    text += fmt::format("  {}: a p99 of {} ms, mostly in `{}`; {}\n", shown(last["machine"]),
                        shown(last["p99_ms"]), shown(last["slowest_in"]), shown(last["why"]));
  }
  return text;
}

}  // namespace hearsay::bench
