// What a run does. Every host of a run has the same plan.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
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
    restart,  // The agents alone are asked to stop, all at once, and later started again.
    rolling,  // One after another, each agent is asked to stop and is started again at once.
  };
  static constexpr std::size_t kMost = 8;
  static constexpr RunTime kNoEnd = std::chrono::days(2);

  Kind kind = Kind::kill;
  RunTime began{};
  RunTime ended{};
};
inline constexpr std::array kOutageNames{"kill",    "power",   "freeze",
                                         "outside", "restart", "rolling"};

// The return from an outage is timed in tenths of a second, which only a run's start has room for.
inline constexpr Duration kTenth = std::chrono::milliseconds(100);
inline constexpr std::uint32_t kSecondsInTenths = 600;

// What each message of a chain of calls says of it.
struct Chain {
  RunTime began{};
  WorkerId origin : 16 = 0;
  std::uint16_t kind = 0;       // Its place in `Plan::chains`.
  std::uint32_t hops_left = 0;  // After this message.
};
// With fewer workers, a chain could not avoid both its origin and its last caller.
inline constexpr std::size_t kLeastInChain = 3;
// Of so many restarts, one is on another machine and one under a new name.
inline constexpr std::int64_t kRestartsInRound = 10;
inline constexpr std::uint32_t kMostThreads = 63;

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
  double tick_rate = 0;  // Calls of `tick` a second by each worker, whatever it sends.
  double peak = 1;       // The rate is multiplied by this,
  double peak_from = 0;  // from so many seconds after the start of the warm-up.
  std::uint32_t send_slack_us = 50;

  double fan_in = 0;             // The share of messages that go to a collector.
  std::uint32_t collectors = 0;  // 0: one worker in 100, and at least one.
  double clock_share = 0;        // The share of messages that all workers send at the same times,
  std::uint32_t clock_ms = 100;  // which are this far apart.
  std::vector<std::uint32_t> chains;  // The hops of each kind of chain.
  double chain_rate = 10;             // Chains of each kind that a worker starts in a second.

  // Of a stream. At most one of the three is above 1.
  std::uint32_t senders = 1;
  std::uint32_t receivers = 1;
  std::uint32_t threads = 1;

  std::uint64_t backlog = 0;       // Messages that the backlog test piles up.
  std::vector<MachineId> failing;  // Machines that will fail, in order.
  std::vector<Outage> outages;     // In order of time. With none, something outside fails them.

  double churn = 0;                 // Percent of the workers that start again each second.
  std::uint32_t upgrade_batch = 0;  // Every agent restarts once, so many at a time.
  double replace = 0;               // Percent of the machines that are replaced within the run.
  bool whole_churn = false;         // `plan_churn` is to fill in those of the three that are 0.
  std::uint32_t newcomers = 0;      // The last so many workers join during the run.

  bool queries = false;
  bool alternate_queries = false;  // Only in every second window, and with no workers failed.
  std::uint32_t query_rate = 10'000;
  std::uint32_t silence_ms = 1000;

  std::uint32_t publish = 0;       // Bytes of state that each worker publishes once a second.
  bool alternate_publish = false;  // Only in the warm-up and every second window.

  [[nodiscard]] std::size_t workers() const { return machine_of.size(); }
  [[nodiscard]] bool open_loop() const {
    return test == Workload::load || test == Workload::backlog;
  }
  [[nodiscard]] std::uint32_t total_seconds() const { return warmup + windows * seconds; }
  [[nodiscard]] std::size_t tenths() const {
    return failing.empty() ? 0 : std::size_t{10} * std::min(total_seconds(), kSecondsInTenths);
  }
  [[nodiscard]] bool fails(MachineId machine) const {
    return std::ranges::binary_search(failing, machine);
  }
  [[nodiscard]] std::size_t founders() const { return workers() - newcomers; }
  // How many workers `churn` ends.
  [[nodiscard]] std::int64_t restarts() const {
    return std::llround(churn / 100 * static_cast<double>(founders() * windows * seconds));
  }
  [[nodiscard]] bool asks_in(std::uint32_t window) const {
    return !(alternate_queries || alternate_publish) || window % 2 == 1;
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

// Once the fleet is known. Adds the workers that will join under new names.
void plan_churn(Plan& plan);

// Throws `BadUsage`, naming the option at fault.
void validate(const Plan& plan);

}  // namespace hearsay::bench
