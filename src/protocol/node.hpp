// One machine's whole protocol, as a state machine: bytes and time in, calls on a `Host` out.
// It has no clock, socket, thread or global random source. For one thread.
#pragma once

#include <memory>
#include <optional>

#include "base/metrics.hpp"
#include "fleet/fleet.hpp"
#include "protocol/control/cpu_sample.hpp"
#include "protocol/host.hpp"
#include "protocol/residents/spill_end.hpp"
#include "protocol/tuning/tuning.hpp"

namespace hearsay {

class RecordService;

struct NodeOptions {
  Fleet fleet;
  MachineId machine = 0;
  std::uint64_t file_digest = 0;  // Of its text.
  std::string_view verdicts;      // What `Node::take_verdicts` last gave.
  // What `Host::store` last left in each file; empty if nothing.
  Bytes stored_record;
  Bytes stored_fleet_record;
  bool has_copies = false;              // The file of published state may not be empty.
  bool are_copies_vouched_for = false;  // The operator says that they are of this fleet's history.
  Bytes given_record;                   // A snapshot, for a machine that has just joined.
  std::uint64_t boot_id = 0;            // Shared memory from another boot is thrown away.
  Time namespace_offset = 0;            // Likewise, since every time in it would be off.
  std::uint64_t seed = 0;               // Truly random in a real agent: it tells clones apart.
  unsigned cores = 1;                   // Until the first `on_cpu_sample`.
  std::int32_t pid = 0;
  Tuning tuning;
};

// When the next turn is due.
struct Wait {
  Time until = 0;
  // Whether input on a link ends the wait. If not, frames are being batched, and links are read
  // just before the next turn. The agent's bell and the disk may always end it.
  bool for_links = true;
};

class Node {
 public:
  // Takes over this machine's shared memory, or makes it. The caller must hold the agent's lock.
  // Fails with `bad_config` (a memory bound too small), `incompatible` or `io`.
  static Result<std::unique_ptr<Node>> start(Host& host, NodeOptions options, Time now);
  // Leaves the shared memory as a crash would.
  virtual ~Node() = default;

  // Does all that is due. Call it after any `on_` calls, when the agent's bell rings, and when the
  // wait ends. `now` never falls, and is read after the input that it accompanies.
  virtual Wait turn(Time now) = 0;

  // A dialled link, or a new one that was accepted, has finished its TLS handshake.
  virtual void on_connected(LinkId link, Time now) = 0;
  virtual void on_bytes(LinkId link, Bytes bytes, Time now) = 0;
  virtual void on_closed(LinkId link, Time now) = 0;
  virtual void on_stored(const Result<>& result, Time now) = 0;
  virtual void on_copies_done(const CopyJobEnd& end, Time now) = 0;
  virtual void on_spill_written(WorkerId worker, SpillEnd end, Time now) = 0;
  virtual void on_spill_read(WorkerId worker, SpillEnd end, Time now) = 0;
  // About five times a second, if the system says.
  virtual void on_cpu_sample(const CpuSample& sample, Time now) = 0;

  // Puts a changed file's settings in force and proposes its other changes to the fleet record, or
  // fails and changes nothing.
  virtual Result<> reload(Fleet file, std::uint64_t digest, Time now) = 0;
  // Whether the machine is to leave the fleet. Once it has, the node fails with `evicted`.
  virtual void order_to_leave(bool is_ordered) = 0;
  // The one in force.
  [[nodiscard]] virtual const Fleet& fleet() const = 0;
  // These three are as in `Steward`.
  [[nodiscard]] virtual bool has_judged_file() const = 0;
  [[nodiscard]] virtual bool is_refusing_fleet() const = 0;
  virtual std::optional<std::string> take_verdicts() = 0;
  // Prepares for `stop`, by handing this machine's copies on and asking the fleet to route round
  // it. Call it before each turn until it returns true, which takes at most a quarter of a second.
  virtual bool withdraw(Time now) = 0;
  // Tells readers that the agent has stopped. Make no call after it.
  virtual void stop(Time now) = 0;

  // Set once the node can go no further: `superseded`, `evicted` or `io`. The agent must then stop.
  [[nodiscard]] virtual const std::optional<Error>& failure() const = 0;
  // Whether a worker is spinning for a reply.
  [[nodiscard]] virtual bool any_worker_spins(Time now) const = 0;
  // Run a turn after any call that changes it.
  [[nodiscard]] virtual RecordService& record() = 0;
  // The host adds its own figures here.
  [[nodiscard]] virtual Metrics& metrics() = 0;
};

}  // namespace hearsay
