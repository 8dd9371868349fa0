// What one host recorded of a run, or several hosts together.
#pragma once

#include <map>

#include "bench/load/note.hpp"
#include "bench/load/tally.hpp"
#include "bench/load/wait_split.hpp"

namespace hearsay::bench {

struct AgentFigures {
  std::map<std::string, std::uint64_t> counters;  // Summed over the agents.
  std::map<std::string, std::uint64_t> gauges;    // The highest of any agent.
  std::map<MachineId, WaitTable> waits;           // As traced, by the receivers' machine.

  AgentFigures& operator+=(const AgentFigures& other);
  [[nodiscard]] std::uint64_t counter(const std::string& name) const;
};

// What a host spent in a stretch of time, in seconds of one core, kernel included.
struct Usage {
  double seconds = 0;
  double agents = 0;
  double workers = 0;
  double askers = 0;         // The coordinator and the dashboard.
  double busy = 0;           // The whole host, the benchmark's or not.
  double stolen = 0;         // By the hypervisor.
  double agents_queued = 0;  // Ready to run, but waiting for a core.
  double workers_queued = 0;
  double agents_in_kernel = 0;  // Part of `agents`.
  double workers_in_kernel = 0;
  double idle = 0;  // Of the whole host, as is this:
  double awaiting_disk = 0;
  // Plain counts, of the whole host.
  double switches = 0;
  double segments_in = 0;  // Of TCP.
  double segments_out = 0;
  double segments_resent = 0;
  AgentFigures figures;

  static constexpr std::array kAmounts{&Usage::seconds,
                                       &Usage::agents,
                                       &Usage::workers,
                                       &Usage::askers,
                                       &Usage::busy,
                                       &Usage::stolen,
                                       &Usage::agents_queued,
                                       &Usage::workers_queued,
                                       &Usage::switches,
                                       &Usage::segments_in,
                                       &Usage::segments_out,
                                       &Usage::segments_resent,
                                       &Usage::agents_in_kernel,
                                       &Usage::workers_in_kernel,
                                       &Usage::idle,
                                       &Usage::awaiting_disk};

  Usage& operator+=(const Usage& other);
};

struct HostRecord {
  std::vector<MachineId> machines;
  std::string name;  // As the fleet file has it. Empty in a run on one host.
  std::uint32_t cores = 0;
  double startup_s = 0;
  // From when the load starts until the first second in which under 5% of the messages that it
  // received waited over 250 ms.
  double settling_s = 0;
  double clock_error_ms = 0;
  double generator_cpu_us = 0;  // For each message. 0 if it was not measured.
  double worker_peak_mib = 0;
  double worker_library_mib = 0;
  double agent_peak_mib = 0;
  std::uint32_t crashes = 0;  // Processes that ended when they should not have.
  std::vector<Usage> windows;
};

struct ReceiverRecord {
  WorkerId worker = 0;
  std::vector<FineHistogram> windows;
};

// Healthy messages to one receiver that were refused or failed.
struct Loss {
  WorkerId receiver = 0;
  std::uint32_t window = 0;
  std::uint64_t count = 0;
  MachineId from = 0;  // A machine of the senders' host.
};

struct Report {
  Plan plan;
  std::uint64_t run = 0;          // Tells apart the runs of one plan.
  bool tracks = false;            // The system reports outcomes, so its books must balance.
  std::vector<MachineId> absent;  // The run started without these.
  std::vector<HostRecord> hosts;
  std::vector<ReceiverRecord> receivers;
  std::vector<Loss> losses;
  std::vector<Second> timeline;  // From the start of the warm-up.
  std::vector<Tally> tenths;     // The same, of just the messages from or to failing machines.
  // For each kind, those started in the windows, as if they were messages.
  std::vector<Tally> chains;
  std::vector<Outage> outages;  // The plan's, or those that the leader noticed.
  ViolationCounts violations{};
  Books books;
  std::vector<Note> notes;
  WaitSplit split;  // Of the messages that were read in the windows.

  [[nodiscard]] bool covers(MachineId machine) const;
  // Throws `Failure`, and changes nothing, if `other` is of another run or repeats a machine.
  // An empty report takes any other.
  void merge(Report other);
};

}  // namespace hearsay::bench
