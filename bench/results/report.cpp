#include "bench/results/report.hpp"

#include <fmt/format.h>

#include "bench/load/failure.hpp"
#include "bench/results/report_file.hpp"

namespace hearsay::bench {
namespace {

template <class T>
void append(std::vector<T>& items, std::vector<T>& more) {
  std::ranges::move(more, std::back_inserter(items));
}

}  // namespace

AgentFigures& AgentFigures::operator+=(const AgentFigures& other) {
  for (const auto& [name, value] : other.counters) counters[name] += value;
  for (const auto& [name, value] : other.gauges) gauges[name] = std::max(gauges[name], value);
  for (const auto& [machine, table] : other.waits) waits[machine].add(table);
  return *this;
}

std::uint64_t AgentFigures::counter(const std::string& name) const {
  const auto found = counters.find(name);
  return found == counters.end() ? 0 : found->second;
}

Usage& Usage::operator+=(const Usage& other) {
  for (const auto field : kAmounts) this->*field += other.*field;
  figures += other.figures;
  return *this;
}

bool Report::covers(MachineId machine) const {
  return std::ranges::any_of(hosts, [&](const HostRecord& host) {
    return std::ranges::count(host.machines, machine) > 0;
  });
}

void Report::merge(Report other) {
  if (hosts.empty()) {
    *this = std::move(other);
    return;
  }
  if (run != other.run || fingerprint(plan) != fingerprint(other.plan)) {
    throw Failure("the results are of different runs");
  }
  for (const HostRecord& host : other.hosts) {
    for (const MachineId machine : host.machines) {
      if (covers(machine)) throw Failure(fmt::format("machine {} has two results", machine));
    }
  }
  append(hosts, other.hosts);
  append(receivers, other.receivers);
  append(losses, other.losses);
  append(notes, other.notes);
  for (std::size_t second = 0; second < timeline.size(); ++second) {
    timeline[second] += other.timeline[second];
  }
  tenths.resize(std::max(tenths.size(), other.tenths.size()));
  for (std::size_t tenth = 0; tenth < other.tenths.size(); ++tenth) {
    tenths[tenth] += other.tenths[tenth];
  }
  for (std::size_t kind = 0; kind < chains.size(); ++kind) chains[kind] += other.chains[kind];
  // A host that was cut off may not have heard of the last outage, or of its end.
  outages.resize(std::max(outages.size(), other.outages.size()), {.ended = Outage::kNoEnd});
  for (std::size_t index = 0; index < other.outages.size(); ++index) {
    if (other.outages[index].ended <= outages[index].ended) outages[index] = other.outages[index];
  }
  for (std::size_t kind = 0; kind < violations.size(); ++kind) {
    violations[kind] += other.violations[kind];
  }
  books += other.books;
  split.combine(other.split, [](std::uint64_t& mine, std::uint64_t theirs) { mine += theirs; });
}

}  // namespace hearsay::bench
