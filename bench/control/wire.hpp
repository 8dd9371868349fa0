// How the hosts of a run keep in step. It carries times, progress and results, never commands.
//
// Each host keeps sending a `Probe` to the leader over UDP, and gets a `Reply`. Either one says
// all that there is to say, so a lost one needs no repair, and a host can join at any time. When
// the run is over, a host connects over TCP to the same port, writes the `Ticket` and its report,
// shuts its side, and reads one byte back. All hosts must have the same byte order.
#pragma once

#include <bitset>

#include "bench/run/link.hpp"
#include "fleet/fleet.hpp"

namespace hearsay::bench {

using MachineSet = std::bitset<kMaxMachines>;

// Keeps other fleets and other runs apart. It is not a secret.
struct Ticket {
  std::uint64_t fleet = 0;
  std::uint64_t plan = 0;

  friend bool operator==(const Ticket&, const Ticket&) = default;
};

struct Probe {
  Ticket ticket;
  Clock::time_point sent;  // On the host's clock.
  MachineSet machines;
  std::uint64_t progress = 0;
};

struct Reply {
  Ticket ticket;
  Clock::time_point probe_sent;
  Clock::time_point leader_time;
  Clock::time_point epoch;  // When the run starts, on the leader's clock; zero until it is chosen.
  MachineSet absent;
  std::uint64_t finished = 0;
  std::array<Outage, Outage::kMost> outages{};  // Of the `sentinel`.
  std::uint64_t outage_count = 0;
};

static_assert(std::is_trivially_copyable_v<Probe> && std::is_trivially_copyable_v<Reply>);

// How long hosts have to hand in their reports, once they have stopped their processes.
inline constexpr std::chrono::seconds kHandInTime{45};

// The machine that shows when something outside the benchmark fails the failing ones: its host
// probes so often that the leader can time the gap.
inline std::optional<MachineId> sentinel(const Plan& plan) {
  if (plan.failing.empty() || !plan.outages.empty()) return std::nullopt;
  return plan.failing.front();
}
inline constexpr std::chrono::milliseconds kSentinelInterval{20};

// How long a host waits between probes. The leader then answers about 1,000 a second before and
// after the load, and 100 during it, whatever the size of the fleet.
inline Duration probe_interval(std::size_t machines, bool under_load) {
  const Duration idle = std::chrono::milliseconds(std::max<std::size_t>(machines, 50));
  return under_load ? 10 * idle : idle;
}

}  // namespace hearsay::bench
