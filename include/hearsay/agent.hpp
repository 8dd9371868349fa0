// The one process or thread on each machine that moves its workers' messages.
#pragma once

#include <filesystem>
#include <functional>
#include <hearsay/types.hpp>
#include <memory>
#include <optional>

namespace hearsay {

enum class LogLevel : std::uint8_t { info, warning, error };

/// For a machine that has no fleet file. The fleet's settings come from the member that it asks.
struct JoinOptions {
  /// host:port of any member, or several with commas between. Every address of a name is tried.
  std::string through;
  std::filesystem::path key_file;
  std::filesystem::path state_dir = {};  ///< By default fleet.state, beside the key.
  /// By default the member's, if its file gives an absolute one, and otherwise /dev/shm/hearsay.
  std::filesystem::path run_dir = {};
  /// Where the others dial it. By default its end of the way to the member, on the member's port,
  /// or on a free port if the two share a host.
  std::string address = {};
  std::string listen = {};  ///< These four are as in a fleet file.
  std::string metrics = {};
  std::string zone = {};
  bool short_lived = false;
  Duration timeout = std::chrono::seconds(10);  ///< How long `start` keeps asking.
  std::uint64_t agent_memory =
      0;  ///< This machine's bound in bytes, or 0 for the member's or its last.
};

struct AgentOptions {
  std::filesystem::path fleet;
  std::string machine;
  /// Called on the agent's thread with one line of text, so it must not block. By default lines go
  /// to standard error from another thread, and are dropped while that is blocked.
  std::function<void(LogLevel, std::string_view)> log = {};
  std::optional<JoinOptions> join = {};  ///< In place of `fleet`.
  /// Polls where it would sleep until the next message. At light load that takes about a fifth off
  /// the slowest waits (journal/one-busy-machine.md). It is off because it takes a whole core even
  /// when idle, so use it only where one is spare.
  bool spin = false;
};

/// An agent on threads of this process. It reloads the fleet file and the key file when they
/// change. Its workers outlive it, and carry on when another starts. Safe to call from any thread.
///
/// The program may exit while it runs. For that, OpenSSL is told not to clean up at exit. If the
/// program has used OpenSSL before, it does so all the same, and agents stop just before.
class Agent {
 public:
  /// Returns once the agent is listening; it may still be waiting for witnesses. Fails with
  /// `bad_config`, `invalid_argument`, `name_in_use`, `incompatible` or `io`, or with `no_agent` if
  /// it could not join in time.
  [[nodiscard]] static Result<std::unique_ptr<Agent>> start(const AgentOptions& options);

  /// Stops the agent and waits for its threads. One that is stuck on a disk or a mount is left to
  /// end by itself.
  virtual ~Agent() = default;

  /// Asks the agent to stop, and returns at once. Safe in a signal handler.
  virtual void stop() = 0;
  /// Waits until the agent has stopped. Fails with `timed_out`, or with why it stopped by itself:
  /// `superseded`, `io`, or `evicted` if the fleet has removed its machine unasked. Also `io` if
  /// its disk had not answered 10 s after `stop`: no other agent can start until it does.
  /// With `no_agent`, a recovery has given away ids that it ran by: start it again.
  [[nodiscard]] virtual Result<> wait(Deadline deadline = kNever) = 0;
};

}  // namespace hearsay
