#include "bench/run/meter.hpp"

#include <unistd.h>

#include <fstream>
#include <sstream>

#include "bench/load/failure.hpp"

namespace hearsay::bench {
namespace {

// As proc(5) describes it.
void read_host_times(Usage& usage) {
  std::ifstream stat("/proc/stat");
  std::string label;
  double user = 0, nice = 0, system = 0, idle = 0, iowait = 0, irq = 0, softirq = 0, steal = 0;
  if (!(stat >> label >> user >> nice >> system >> idle >> iowait >> irq >> softirq >> steal)) {
    throw Failure("cannot read /proc/stat");
  }
  const auto ticks_per_second = static_cast<double>(sysconf(_SC_CLK_TCK));
  usage.busy = (user + nice + system + irq + softirq) / ticks_per_second;
  usage.idle = idle / ticks_per_second;
  usage.awaiting_disk = iowait / ticks_per_second;
  usage.stolen = steal / ticks_per_second;
  while (stat >> label && label != "ctxt") continue;
  stat >> usage.switches;
}

// Each protocol has a line of names, then a line of values.
void read_tcp_counts(Usage& usage) {
  std::ifstream snmp("/proc/net/snmp");
  std::string names;
  while (std::getline(snmp, names) && !names.starts_with("Tcp:")) continue;
  std::istringstream words(names);
  for (std::string name, value; words >> name && snmp >> value;) {
    if (name == "InSegs") usage.segments_in = std::stod(value);
    if (name == "OutSegs") usage.segments_out = std::stod(value);
    if (name == "RetransSegs") usage.segments_resent = std::stod(value);
  }
}

}  // namespace

Usage Meter::take(const std::function<void()>& meanwhile) {
  Usage now{.seconds = std::chrono::duration<double>(Clock::now().time_since_epoch()).count()};
  read_host_times(now);
  read_tcp_counts(now);
  now.agents = children_.cpu_seconds(Role::agent);
  now.workers = children_.cpu_seconds(Role::worker);
  now.askers = children_.cpu_seconds(Role::asker);
  Usage spent{.figures = system_.take_figures()};
  now.agents_in_kernel = children_.kernel_seconds(Role::agent, meanwhile);
  now.workers_in_kernel = children_.kernel_seconds(Role::worker, meanwhile);
  // Last, since on a swamped host reading every thread's figures can take as long as the window.
  now.agents_queued = children_.queued_seconds(Role::agent, meanwhile);
  now.workers_queued = children_.queued_seconds(Role::worker, meanwhile);
  // A total falls when a process ends that it counted.
  for (const auto field : Usage::kAmounts) spent.*field = std::max(0.0, now.*field - last_.*field);
  last_ = now;
  return spent;
}

}  // namespace hearsay::bench
