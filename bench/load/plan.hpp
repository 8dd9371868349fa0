// What a run does. Every host of a run has the same plan.
#pragma once

#include <algorithm>
#include <array>
#include <hearsay/types.hpp>
#include <optional>
#include <vector>

namespace hearsay::bench {

// The time since the load began, on the leading host's clock.
using RunTime = Duration;

enum class Workload : std::uint8_t { load, stream, pingpong, backlog };
enum class Pattern : std::uint8_t { uniform, skewed, peers };
inline constexpr std::array kTestNames{"load", "stream", "pingpong", "backlog"};
inline constexpr std::array kPatternNames{"uniform", "skewed", "peers"};

// How long the backlog test carries the ordinary load alone, to have waits to compare with.
inline constexpr std::chrono::seconds kBacklogBaseline{3};

// A time during which the failing machines are gone.
struct Outage {
  enum class Kind : std::uint8_t {
    kill,     // Agent and workers are killed, and later started again.
    power,    // They stop without a word, and start again with their shared memory gone.
    freeze,   // The agent alone is stopped and resumed, which isolates its workers.
    outside,  // Not the benchmark's doing: the leader noticed it.
  };
  static constexpr std::size_t kMost = 8;
  static constexpr RunTime kNoEnd = std::chrono::days(2);

  Kind kind = Kind::kill;
  RunTime began{};
  RunTime ended{};
};
inline constexpr std::array kOutageNames{"kill", "power", "freeze", "outside"};

// The return from an outage is timed in tenths of a second, which only a run's start has room for.
inline constexpr Duration kTenth = std::chrono::milliseconds(100);
inline constexpr std::uint32_t kSecondsInTenths = 600;

struct Plan {
  Workload test = Workload::load;
  std::vector<MachineId> machine_of;  // For each worker.
  std::uint32_t machines = 0;
  std::uint64_t seed = 1;

  std::uint32_t warmup = 2;    // Seconds.
  std::uint32_t seconds = 10;  // Of each window. A backlog test may end sooner.
  std::uint32_t windows = 1;

  double rate = 2000;  // Messages a second from each worker.
  Pattern pattern = Pattern::skewed;
  std::optional<std::uint32_t> payload;  // Unset: the reference load's mix of sizes.
  std::uint32_t burst = 1;
  double reply_share = 0;
  double quiet_share = 0;
  double quiet_rate = 0;  // Messages a second from, and to, each quiet worker.
  bool tick = false;
  std::uint32_t send_slack_us = 50;

  std::uint64_t backlog = 0;       // Messages that the backlog test piles up.
  std::vector<MachineId> failing;  // Machines that will fail.
  std::vector<Outage> outages;     // In order of time. With none, something outside fails them.

  bool queries = false;
  bool alternate_queries = false;  // Only in every second window, and with no workers failed.
  std::uint32_t query_rate = 10'000;
  std::uint32_t silence_ms = 1000;

  [[nodiscard]] std::size_t workers() const { return machine_of.size(); }
  [[nodiscard]] bool open_loop() const {
    return test == Workload::load || test == Workload::backlog;
  }
  [[nodiscard]] std::uint32_t total_seconds() const { return warmup + windows * seconds; }
  [[nodiscard]] std::size_t tenths() const {
    return failing.empty() ? 0 : std::size_t{10} * std::min(total_seconds(), kSecondsInTenths);
  }
  [[nodiscard]] bool fails(MachineId machine) const {
    return std::ranges::count(failing, machine) > 0;
  }
  [[nodiscard]] bool asks_in(std::uint32_t window) const {
    return !alternate_queries || window % 2 == 1;
  }
  // Nothing during the warm-up.
  [[nodiscard]] std::optional<std::uint32_t> window_of(std::uint32_t second) const {
    if (second < warmup) return std::nullopt;
    return (second - warmup) / seconds;
  }
};

std::vector<WorkerId> all_workers(const Plan& plan);
std::vector<MachineId> all_machines(const Plan& plan);

// Deals the workers out to the machines in turn, as a new fleet does.
void place_workers(Plan& plan, std::uint32_t workers, std::uint32_t machines);

// Throws `BadUsage`, naming the option at fault.
void validate(const Plan& plan);

}  // namespace hearsay::bench
