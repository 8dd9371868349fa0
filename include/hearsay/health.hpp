// Trouble that silence does not show, anywhere in the fleet. Each agent reports on its own workers
// about once a second.
#pragma once

#include <hearsay/answers.hpp>
#include <hearsay/state.hpp>

namespace hearsay {

struct Feeder {
  WorkerId sender = 0;
  std::uint64_t unread = 0;  ///< Of its messages, roughly.
};

/// A queue whose oldest unread message has waited for `kLeastAge` or more.
struct Backlog {
  static constexpr Duration kLeastAge = std::chrono::seconds(1);
  static constexpr std::size_t kMostFeeders = 3;

  WorkerId worker = 0;
  std::uint64_t unread = 0;  ///< When last reported, as are all of these figures.
  Duration oldest_unread{};
  std::int64_t growth = 0;  ///< In messages a second, lately. Negative while it drains.
  std::uint32_t senders = 0;
  std::vector<Feeder> feeders;  ///< The senders with the most messages in it, the most first.
  std::int64_t growth_per_minute = 0;  ///< Finer than `growth`, for one that changes slowly.
  Duration report_age{};

  /// False once its machine has stopped reporting: the trend is then only how it used to go.
  [[nodiscard]] bool has_trend() const { return report_age < std::chrono::seconds(3); }
};

/// `kLeastCrashes` or more in a row, each within `kWindow` of the one before. It is over once
/// `kWindow` has passed without another.
struct CrashLoop {
  static constexpr std::uint32_t kLeastCrashes = 3;
  static constexpr Duration kWindow = std::chrono::minutes(5);

  WorkerId worker = 0;
  std::uint32_t crashes = 0;
  Duration first_age{};
  Duration last_age{};
};

/// A worker that has called `busy_for`.
struct Busy {
  WorkerId worker = 0;
  Duration remaining{};
};

/// What a message spent most of its wait on.
enum class Holdup : std::uint8_t {
  reader,  ///< Its receiver did not read it, or was not running.
  room,    ///< Its receiver's queue had no room for it.
  window,  ///< More was sent to that machine than the way there carries.
  route,   ///< The way there was slow or missing. That includes the machines that relay on it.
  starved_machine,  ///< The agent at one end was kept from running.
};
inline constexpr std::size_t kHoldups = static_cast<std::size_t>(Holdup::starved_machine) + 1;
std::string_view name(Holdup holdup);
/// Whether it is about one receiver, rather than all that its machine receives.
constexpr bool is_receivers(Holdup holdup) { return holdup <= Holdup::room; }

/// For two seconds or more, and until at most ten ago, 1% or more of the messages to a worker or
/// to its machine have waited over `kLeastWait` from `send` to `receive`, with one holdup. Agents
/// time a sample.
struct Slowness {
  static constexpr Duration kLeastWait = std::chrono::milliseconds(250);

  WorkerId receiver = 0;  ///< These two are of one such message.
  WorkerId sender = 0;
  Holdup holdup = Holdup::reader;
  /// The one that is starved. For a window or a route the senders', and otherwise the receiver's.
  MachineId machine = 0;
  std::uint32_t percent = 0;
  Duration wait{};  ///< The mean of those that were slow.
};

/// A running worker whose saves have been held up for seconds, or must avoid a slow machine.
struct SavingTrouble {
  WorkerId worker = 0;
  StateObstacle obstacle = StateObstacle::none;
  std::vector<MachineId> awaited;  ///< As in `State`.
};

/// Repeats are folded: an incident of the same kind and subject within `kFoldedWithin` of the last
/// adds to its `times`.
struct Incident {
  static constexpr Duration kFoldedWithin = std::chrono::minutes(10);

  enum class Kind : std::uint8_t {
    crashed,
    closed,
    stalled,
    resumed,  ///< After a stall.
    restarted,
    /// It is down or cut off, or the asker's own machine is cut off. Of that one, it marks a gap:
    /// its agent was away, and missed the stalls and closes that came and went meanwhile.
    machine_lost,
    machine_back,
  };
  Kind kind = Kind::crashed;
  std::uint32_t subject = 0;  ///< A `MachineId` if `is_about_machine()`, and else a `WorkerId`.
  std::uint32_t times = 1;
  Duration age{};        ///< Of the last time.
  Duration first_age{};  ///< Restarts whose news came late lie somewhere between the two.

  [[nodiscard]] bool is_about_machine() const { return kind >= Kind::machine_lost; }
};
std::string_view name(Incident::Kind kind);

/// A worker has joined or moved since this machine booted. That tells which incidents of machines
/// have touched it.
struct Relocation {
  WorkerId worker = 0;
  Duration age{};                   ///< Since it came to its machine.
  std::optional<MachineId> from;    ///< Its machine before that.
  Duration from_age = kUnknownAge;  ///< Since it came to that one.
  /// If it had gone there from its present machine: since it came to this one that time.
  std::optional<Duration> earlier_age = {};
};

struct Health {
  static constexpr std::size_t kMostIncidents = 2048;

  std::vector<Backlog> backlogs;  ///< These three are in order of id.
  std::vector<CrashLoop> crash_loops;
  std::vector<Busy> busy;
  /// The latest that this machine has heard of since it booted, the newest first. With
  /// `kMostIncidents` of them, earlier ones have been forgotten.
  std::vector<Incident> history;
  Coverage coverage;
  std::vector<Slowness> slow;                ///< In order of receiver.
  std::vector<SavingTrouble> saving = {};    ///< These two are in order of id.
  std::vector<Relocation> relocations = {};  ///< Only if `history` is about any machine.
};

}  // namespace hearsay
