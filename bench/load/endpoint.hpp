// What the load needs of a messaging system, so that the same code drives Hearsay and its peers.
#pragma once

#include <algorithm>
#include <hearsay/worker.hpp>

namespace hearsay::bench {

// The deadline of a send that may not wait.
inline constexpr Deadline kAtOnce = Deadline::min();

// One worker's handle. The calls mean what they do in `Worker`. Those from `knows` on are
// what only Hearsay offers: a system without them knows nothing and reports no outcomes.
class Endpoint {
 public:
  virtual ~Endpoint() = default;

  // Whether the message was accepted.
  virtual bool send(WorkerId peer, Bytes payload, Deadline deadline) = 0;
  virtual std::optional<Message> receive(Deadline deadline) = 0;
  // Follows the work on each message.
  virtual void confirm(const MessageId& /*id*/) {}

  // Whether it was accepted for every peer.
  virtual bool send_to_all(std::span<const WorkerId> peers, Bytes payload, Deadline deadline) {
    return std::ranges::all_of(peers, [&](WorkerId peer) { return send(peer, payload, deadline); });
  }

  virtual Stamp knows(WorkerId /*q*/) { return {}; }
  virtual Claim knows(WorkerId /*p*/, WorkerId /*q*/) { return {}; }
  virtual void tick() {}
  virtual Stamp publish(Bytes /*state*/) { return {}; }
  virtual bool has_copies(Stamp /*version*/) { return true; }
  virtual std::vector<Outcome> outcomes() { return {}; }
  virtual std::uint64_t unread() { return 0; }
  virtual void retire_at_close() {}
  virtual void close() {}
};

}  // namespace hearsay::bench
