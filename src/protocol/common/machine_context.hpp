// Which machine a node is, what time it is, and how it reaches the world. The parts that only
// connect machines take this alone, so they can touch neither shared memory nor any worker's row.
#pragma once

#include <bitset>
#include <random>
#include <set>

#include "base/assert.hpp"
#include "base/metrics.hpp"
#include "protocol/common/attention.hpp"
#include "protocol/common/budget.hpp"
#include "protocol/common/seams.hpp"
#include "protocol/common/stays.hpp"
#include "protocol/common/stores.hpp"
#include "protocol/common/topology.hpp"
#include "protocol/common/turn.hpp"
#include "protocol/common/wire.hpp"
#include "protocol/control/cpu_sample.hpp"
#include "protocol/control/policy.hpp"
#include "protocol/host.hpp"
#include "protocol/tuning/tuning.hpp"

namespace hearsay {

// Housekeeping runs this often, on the fleet's clock, so that machines do it together.
inline constexpr Time kTick = 25 * kMillisecond;

struct MachineContext {
  MachineContext(Host& the_host, Fleet the_fleet, MachineId machine, std::uint64_t seed, Time start,
                 const Tuning& the_tuning)
      : host(the_host),
        tuning(the_tuning),
        fleet(std::move(the_fleet)),
        self(machine),
        topology(fleet, machine, tuning.network.shape),
        random(seed),
        now(start),
        started_at(start),
        awake_since(start) {}

  Host& host;
  Stores stores{host};
  Tuning tuning;
  Fleet fleet;
  MachineId self;
  Topology topology;
  Stays stays;
  Level level = tuning.record.levels.oldest;  // The fleet's. Write nothing that needs a later one.
  // The first three in service by this machine's own file, which the record may lack.
  std::vector<MachineId> first_listed;
  bool is_joinable = false;  // By that file too.
  // Those that it writes off, if it states that the fleet has only one or two machines left.
  std::vector<MachineId> given_up;
  // Whether all that are running may be machines which this one has never heard of.
  bool may_lack_members = false;
  // Whether the machines that it knows may be few of the fleet's, unless it hears three.
  bool needs_third_disk = false;
  std::set<MachineId> uncounted;  // As in `RecordedMachine`.
  std::optional<std::uint64_t>
      founding;   // The origin of its record, or of the last one that it had.
  Branch branch;  // Of its record, from level 9.
  // The least entry that a machine with an era has greeted this one with.
  std::uint64_t vouched_entry = UINT64_MAX;
  // Some machine has run at a resolution above 0, or keeps a version from then, which may be ahead
  // of its worker's events. Each tells its neighbours, since the stamp may reach any worker.
  bool may_versions_lead = false;
  bool is_record_failing = false;  // The incarnation record's last write failed, or hangs.
  // By each machine's own last word, this one's included.
  std::bitset<kMaxMachines> failing_disks;  // They refuse or hang.
  std::bitset<kMaxMachines> voteless;  // They cannot write `record`, though they may keep copies.
  std::bitset<kMaxMachines> lost_copies;  // Of a set that names them, and has yet to change.
  std::mt19937_64 random;
  Time now;
  Time started_at;
  Time awake_since;      // The end of the last gap in which this agent heard nothing.
  Time clock_shift = 0;  // `now` plus this is the fleet's clock. Only speed depends on it.
  Identity identity;     // Its epoch is 0 until the witnesses have recorded one.
  Policy policy;
  Metrics metrics;  // Only for reporting: no decision reads them.
  Turn turn{host, tuning.network.turn, metrics};
  WorkBudgets budgets{tuning.network.cpu, policy};
  std::optional<Error> failure;
  Attention attention;

  [[nodiscard]] bool ready() const { return identity.epoch != 0; }

  [[nodiscard]] Time fleet_time() const { return now + clock_shift; }
  // When, on this machine's clock, the fleet's next reaches a multiple of `period`. One within
  // `margin` is passed over.
  [[nodiscard]] Time next_aligned(Time period, Time margin = 0) const {
    return next_multiple(now + margin, period, clock_shift);
  }

  // Adds to one of the metrics that `knowledge_bytes` is the sum of.
  void count_knowledge(std::uint64_t Metrics::*kind, std::size_t bytes) {
    metrics.*kind += bytes;
    metrics.knowledge_bytes += bytes;
  }

  // Between half of `span` and all of it.
  Time jitter(Time span) { return span / 2 + static_cast<Time>(random() % (span / 2 + 1)); }

  [[nodiscard]] std::string machine_name(MachineId machine) const {
    const MachineEntry* entry = fleet.machine(machine);
    return entry != nullptr ? entry->name : "machine " + std::to_string(machine);
  }
  void warn(std::string_view line) const { host.log(LogLevel::warning, line); }
};

// The entry for a machine, in a table that grows as machines are heard of.
template <class T>
T& entry_for(std::vector<T>& table, MachineId machine) {
  if (machine >= table.size()) table.resize(machine + std::size_t{1});
  return table[machine];
}

}  // namespace hearsay
