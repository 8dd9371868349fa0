// The state that workers publish, as `fetch` and `snapshot` return it.
#pragma once

#include <hearsay/types.hpp>
#include <optional>
#include <vector>

namespace hearsay {

/// Why a fetch is unsure, or a save waits.
enum class StateObstacle : std::uint8_t {
  none,
  no_record,            ///< The fleet has yet to start all of its witnesses once.
  too_few_witnesses,    ///< The worker's set has lost a member, and the record cannot be asked.
  set_out_of_reach,     ///< Too few of the machines that keep the state can be read.
  too_few_machines,     ///< Fewer than three can take a copy.
  worker_not_recorded,  ///< This machine's copy of the record lacks the worker, or its move.
  slow_machine,         ///< One that should keep a copy takes seconds over it.
  log_damaged,          ///< Every machine that keeps the worker's log lacks some of its pages.
  kept_as_log,          ///< The newest version is a commit of a log, which has no `bytes`.
};
inline constexpr std::size_t kStateObstacles =
    static_cast<std::size_t>(StateObstacle::kept_as_log) + 1;
std::string_view name(StateObstacle obstacle);
/// The reason and the cure, for a person.
std::string_view explain(StateObstacle obstacle);

/// One whole version of what a worker published. In a snapshot, a log is `out_of_reach`, since it
/// is `kept_as_log`, and its commit is `newer`. A snapshot without bytes describes that commit like
/// any version, but with that `obstacle` and no `size`.
struct State {
  WorkerId worker = 0;
  Stamp stamp;  ///< What `publish` returned. In a snapshot, not `known()` if none was found.
  std::vector<std::byte> bytes;
  MachineId source = 0;      ///< The machine whose copy this is.
  std::uint32_t copies = 0;  ///< How many machines in reach are known to keep this version.
  Stamp newer;               ///< If `known()`, this later version exists but could not be had.
  /// A saved version, or a later one than `stamp`, may be on machines that could not be asked.
  bool out_of_reach = false;
  std::size_t size = 0;                 ///< Of the version, even if `bytes` were not asked for.
  std::vector<MachineId> kept_on = {};  ///< The machines that `copies` counts.
  /// The worker's incarnations of which a version is kept in reach, newest first, whichever one was
  /// asked for. Each can be named in `FetchOptions`.
  std::vector<Incarnation> incarnations = {};
  StateObstacle obstacle = StateObstacle::none;  ///< Why it is `out_of_reach`.
  std::vector<MachineId> awaited = {};  ///< Up to three of the machines that could end that.
};

struct FetchOptions {
  /// The last version of this incarnation, instead of the newest of all. Agents keep one for each
  /// of a worker's last four incarnations that published, or that committed since its log was
  /// rewritten.
  Incarnation incarnation = 0;
};

struct SnapshotOptions {
  std::span<const WorkerId> workers = {};  ///< Empty for all that are not retired.
  Incarnation incarnation = 0;             ///< As in `FetchOptions`.
  bool with_bytes = true;  ///< False to learn only each version's stamp, size and machines.
};

/// The newest state in reach of each worker, in the order of arrival. It is not a consistent cut.
/// For one thread at a time, and it must not be read once the handle that made it is gone. It asks
/// for more only while it is read, so it needs little memory.
class StateStream {
 public:
  virtual ~StateStream() = default;

  /// The next worker's state, or nothing once each has had its turn. Fails with `timed_out` at
  /// `deadline` or at the snapshot's own, whichever is first, and may then be called again.
  /// A snapshot of all ends with `out_of_reach` instead if too few witnesses confirm that there are
  /// no others, and one of a single worker fails with `unknown_worker` if that turns out to have
  /// retired. Also fails with `no_agent`, `forked` or `io`.
  [[nodiscard]] virtual Result<std::optional<State>> next(Deadline deadline = kNever) = 0;
};

}  // namespace hearsay
