// The queries. They read this machine's shared memory: only `freshest_exact`, `fetch`, `snapshot`
// and `read_log` wait for the agent or the network.
#pragma once

#include <filesystem>
#include <hearsay/answers.hpp>
#include <hearsay/health.hpp>
#include <hearsay/log.hpp>
#include <hearsay/state.hpp>
#include <hearsay/status.hpp>
#include <memory>

namespace hearsay {

/// A stream of changes in the workers' lives, from the moment it was made. For one thread at a
/// time. It holds no memory of its own, and may outlive the handle that made it.
class Watch {
 public:
  virtual ~Watch() = default;

  /// The next change, or nothing if the reader has caught up.
  [[nodiscard]] virtual std::optional<Change> try_next() = 0;
  /// Waits for the next change. Fails with `timed_out`.
  [[nodiscard]] virtual Result<Change> next(Deadline deadline) = 0;
  /// Readable within 50 ms of a change, and at times without one. Call `try_next` until it
  /// returns nothing; do not read or close the descriptor.
  [[nodiscard]] virtual int fd() const = 0;
};

/// The questions that workers and observers can ask. Safe to call from any thread.
///
/// Answers never overstate, but may lag. An id that is not in the fleet gives an empty answer,
/// as does any question in a forked child. Knowing a stamp never means holding a payload, and a
/// row may know more than its causal past, so rows are not happened-before timestamps.
class Queries {
 public:
  virtual ~Queries() = default;

  /// The newest event of `q` that I know of. For a worker it never falls within an incarnation.
  /// For an observer it is the newest that any worker has claimed to hold. That can miss what a
  /// worker learnt just before it ended, even if `knows(p, q)` shows it.
  [[nodiscard]] virtual Stamp knows(WorkerId q) = 0;
  /// The newest event of `q` that I know `p` knows of, and which incarnation of `p` knew it.
  [[nodiscard]] virtual Claim knows(WorkerId p, WorkerId q) = 0;

  /// Who holds the newest knowledge of `q`, and who read its last message. Leaves out `q`, the
  /// asker, and holders that are silent or have restarted. Asking keeps the answer fresh for 10 s.
  /// In a large fleet, the first after a longer pause is `Doubt::awaited`.
  [[nodiscard]] virtual Freshest freshest(WorkerId q, const FreshestOptions& options = {}) = 0;
  /// The same for every worker, in order of id.
  [[nodiscard]] virtual std::vector<Freshest> freshest_all(const FreshestOptions& options = {}) = 0;
  /// Asks every machine, and waits for those in reach, or until the deadline. The answer has all
  /// that the workers of those which answered knew when the call began. Fails with `timed_out` if
  /// none could be asked in time, `unknown_worker`, `no_agent` or `forked`.
  [[nodiscard]] virtual Result<ExactFreshest> freshest_exact(
      WorkerId q, Deadline deadline, const FreshestOptions& options = {}) = 0;

  /// The newest state of `q` in reach, running or not: one whole version from `Worker::publish`.
  /// Agents answer, so no backlog delays it. Fails with `empty` if no saved version exists,
  /// `incompatible` if it is a log, `out_of_reach`, `timed_out`, `unknown_worker`, `no_agent`,
  /// `forked` or `io`.
  [[nodiscard]] virtual Result<State> fetch(WorkerId q, Deadline deadline,
                                            const FetchOptions& options = {}) = 0;
  /// The same for every worker, as a stream. Fails with `unknown_worker` or `forked`.
  [[nodiscard]] virtual Result<std::unique_ptr<StateStream>> snapshot(
      Deadline deadline, const SnapshotOptions& options = {}) = 0;
  /// The newest commit of `q`'s log, running or not. It waits until no saved commit can be later.
  /// Fails with `incompatible` if that state was published, `no_room` past `LogStream::kMostOpen`,
  /// `timed_out`, `unknown_worker`, `forked` or `io`.
  [[nodiscard]] Result<std::unique_ptr<LogStream>> read_log(WorkerId q, Deadline deadline,
                                                            const FetchOptions& options = {});

  /// The workers that have been silent for at least `threshold`, in order of id. By life, those
  /// that have ended or not started are listed at once. One that is `machine_unheard` may be
  /// running.
  [[nodiscard]] virtual Silent silent(Duration threshold, Silence kind = Silence::life) = 0;
  /// One worker's entry, silent or not. Its cause is judged by the fleet's `silence_threshold`.
  [[nodiscard]] virtual Presence presence(WorkerId q) = 0;
  [[nodiscard]] virtual Result<std::unique_ptr<Watch>> watch() = 0;
  /// The fleet's backlogs, crash loops and latest incidents.
  [[nodiscard]] virtual Health health() = 0;

  /// The least that any of `group` knows of `q`, and who lags.
  [[nodiscard]] virtual KnownBy known_by(std::span<const WorkerId> group, WorkerId q) = 0;

  /// The workers that are not retired, in order of id. Follows joins and other changes, and a
  /// move that has not reached this machine's record once the worker has started there.
  [[nodiscard]] virtual std::vector<Member> members() = 0;
  /// Those of one group, running or not, and draining ones too.
  [[nodiscard]] virtual std::vector<Member> members(std::string_view group) = 0;
  /// The `count` members of a group that own a key, or all of a smaller group. They are in
  /// different zones as far as there are any. Every machine gives the same answer, once it has
  /// heard of the same members. One that is silent keeps its keys, and one that is draining has
  /// none. Fails with `empty` if that leaves nobody, `invalid_argument` or `forked`.
  [[nodiscard]] virtual Result<Owners> owners(std::string_view group, Bytes key,
                                              std::size_t count = 1) = 0;
  /// The id of the worker with this name. Fails with `unknown_worker`.
  [[nodiscard]] virtual Result<WorkerId> find(std::string_view name) = 0;

  [[nodiscard]] virtual Coverage coverage() = 0;
  /// The state of this machine's agent.
  [[nodiscard]] virtual Status status() = 0;
};

struct ObserverOptions {
  std::filesystem::path fleet;
  /// Whose agent to read. By default the first in the fleet file that is running on this host.
  std::string machine = {};
  Duration timeout = std::chrono::seconds(10);  ///< How long to wait for that agent.
  /// Whether `open` asks about every worker, and waits up to 2 s more, so that a first `freshest`
  /// is reliable. That costs every machine a little, so clear it if you will not ask.
  bool awaits_holders = true;
};

/// The queries alone. It needs no worker name, and may sit on a machine with no workers.
/// It outlives restarts of the agent.
class Observer : public Queries {
 public:
  /// Succeeds as soon as the agent's process is up, even if it is waiting for witnesses.
  /// Fails with `bad_config`, `invalid_argument`, `no_agent`, `incompatible` or `io`.
  [[nodiscard]] static Result<std::unique_ptr<Observer>> open(const ObserverOptions& options);
};

}  // namespace hearsay
