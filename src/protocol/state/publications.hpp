// Takes in what this machine's workers hold and publish.
#pragma once

#include "protocol/state/own_claims.hpp"
#include "protocol/state/replication.hpp"

namespace hearsay {

class Publications {
 public:
  Publications(Context& context, const Residents& residents, Store& store, Replication& replication,
               OwnClaims& claims)
      : context_(context),
        residents_(residents),
        store_(store),
        replication_(replication),
        claims_(claims) {}

  // Gives each mailbox its buffers, or takes them away, as the memory plan says.
  void follow_plan();
  // Call each turn, before a worker's successor can be granted: it reuses the buffers.
  void poll();
  // Whether `poll` has something new to see.
  [[nodiscard]] bool is_behind() const;
  // Looks again at what a dying worker left unflagged, and at what found no room.
  void tick();

 private:
  struct Seen {
    std::optional<std::uint64_t> changes;  // Empty until this agent has looked at every hold.
    Stamp taken;
    const MailboxHeader* planned = nullptr;
  };

  void take(Resident& resident, std::size_t index);
  void take_versions(Resident& resident);

  Context& context_;
  const Residents& residents_;
  Store& store_;
  Replication& replication_;
  OwnClaims& claims_;
  std::vector<Seen> seen_;  // By worker id.
  std::vector<std::byte> scratch_;
};

}  // namespace hearsay
