// What an agent says about itself, for operators. It is refreshed four times a second.
#pragma once

#include <hearsay/answers.hpp>
#include <hearsay/state.hpp>

namespace hearsay {

enum class AgentState : std::uint8_t {
  stopped,
  waiting,  ///< For witnesses, before it may number events.
  running,
};
std::string_view name(AgentState state);

enum class LinkState : std::uint8_t {
  down,
  connecting,
  up,
  suspect,  ///< It has missed its turns, and routes avoid it.
};
std::string_view name(LinkState state);

struct LinkStatus {
  MachineId machine = 0;
  LinkState state = LinkState::down;
  Duration round_trip{};
  std::uint64_t queued_bytes = 0;
};

struct MachineStatus {
  MachineId machine = 0;
  bool witness = false;
  bool heard = false;  ///< Within the last second.
  Duration unheard_for{};
  std::uint8_t hops = 0;   ///< 0 for this machine, and where there is no route.
  MachineId next_hop = 0;  ///< Where `hops` is not 0.
  bool serves_metrics = false;
  bool stopping = false;  ///< It is still heard, but its agent has been told to stop.
};

/// The queues of one worker of this machine.
struct QueueStatus {
  WorkerId worker = 0;
  std::uint64_t unread = 0;
  Duration oldest_unread{};
  std::uint64_t spilled_bytes = 0;
  std::uint64_t send_buffer_bytes = 0;  ///< Held by messages that no receiver has accepted yet.
  std::uint64_t refusals = 0;           ///< Sends refused to its current incarnation.
  std::uint64_t stuck_channels = 0;     ///< Of those that it sends on.
  Duration disk_wait{};  ///< For how long the disk has not answered, once that is seconds.
};

enum class Obstacle : std::uint8_t {
  receiver_not_running,
  receiver_unreachable,
  receiver_full,
  receiver_stopping,
  outcomes_unread,
};
inline constexpr std::size_t kObstacles = static_cast<std::size_t>(Obstacle::outcomes_unread) + 1;
std::string_view name(Obstacle obstacle);

/// A channel from a worker of this machine whose messages cannot move, or that takes no more until
/// its outcomes are read.
struct StuckChannel {
  WorkerId sender = 0;
  WorkerId receiver = 0;
  Obstacle obstacle = Obstacle::receiver_not_running;
  Duration stuck_for{};
  std::uint64_t waiting = 0;  ///< Messages.
};

/// All the stuck channels that have one obstacle.
struct StuckTotal {
  Obstacle obstacle = Obstacle::receiver_not_running;
  std::uint64_t channels = 0;
  Duration longest{};
};

/// A channel from a worker of this machine into a queue that `Queries::health` lists as a backlog.
struct FedBacklog {
  WorkerId sender = 0;
  WorkerId receiver = 0;
  std::uint64_t queued = 0;  ///< Messages that the receiver has accepted, and not yet confirmed.
};

/// A figure that the agent keeps. Counters start from 0 when the agent starts.
struct Metric {
  std::string_view name;  ///< Such as "frames_sent". The text is static.
  std::string_view help;
  bool is_counter = true;  ///< Otherwise a gauge.
  std::uint64_t value = 0;
};

struct Status {
  MachineId machine = 0;
  AgentState state = AgentState::stopped;
  std::int32_t pid = 0;
  Coverage coverage;
  Duration event_resolution{};
  std::vector<MachineId> waiting_for;  ///< Witnesses that have not recorded this start.
  std::vector<LinkStatus> links;
  std::vector<MachineStatus> machines;
  std::vector<QueueStatus> queues;
  std::vector<StuckChannel> stuck;  ///< At most 64.
  std::vector<Metric> metrics;
  std::vector<StuckTotal> stuck_totals;  ///< One for each obstacle, however many are stuck.
  std::vector<FedBacklog> fed_backlogs;  ///< At most 256.
  std::string version;                   ///< The agent's, such as "0.2.0".
  /// What holds up the repair of some set that has this machine, or one of its workers' state.
  StateObstacle state_obstacle = StateObstacle::none;
  std::vector<MachineId> state_awaited = {};

  /// The named metric's value, or 0.
  [[nodiscard]] std::uint64_t metric(std::string_view name) const;
};

}  // namespace hearsay
