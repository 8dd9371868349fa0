// Keeps each version in this machine's store on the machines where it belongs.
//
// Every agent with a copy looks after it alike, so none is special: it sends the copy to each
// machine of the placement that lacks it, and drops its own once it is needless. The publisher's
// agent sends at once, and the others only after a hold-down. At most one version of an incarnation
// is under way to a machine, so a fast publisher costs no more than the network carries.
#pragma once

#include "protocol/residents/residents.hpp"
#include "protocol/sessions/sessions.hpp"
#include "protocol/state/keeper_tables.hpp"

namespace hearsay {

class Replication {
 public:
  Replication(Context& context, Residents& residents, Sessions& sessions, Store& store,
              const Placement& placement, const KeeperTables& tables)
      : context_(context),
        tuning_(context.tuning.state),
        residents_(residents),
        sessions_(sessions),
        store_(store),
        placement_(placement),
        tables_(tables) {}

  // Acts on what is now known of this version, if the store has it.
  void review(Store::Key key);
  void tick();
  // Call when this machine loses its room. It then drops a copy only on later receipts, so machines
  // that lose their room in turn cannot count on one another.
  void forget_receipts() { progress_.clear(); }

  // As in `SessionUser`.
  bool fill(Session& session);
  void on_copy(Session& session, Reader& in);
  void on_receipt(MachineId machine, Reader& in);
  void on_reset(MachineId machine);

 private:
  // What has passed between this agent and one other about one incarnation's state.
  struct Transfer {
    MachineId machine = 0;
    bool queued = false;
    Time sent_at = 0;  // 0 unless a receipt is awaited.
    Stamp received;    // By its last receipt.
    Time received_at = 0;
  };
  struct Progress {
    std::vector<Transfer> transfers;
    Time needless_since = 0;
  };
  struct Peer {
    std::vector<Store::Key> queue;
    Time full_until = 0;
  };

  Transfer* find_transfer(Store::Key key, MachineId machine);
  [[nodiscard]] Stamp held_by(MachineId machine, Store::Key key);
  [[nodiscard]] bool is_usable(MachineId machine, Store::Key key, Stamp stamp);
  void offer(Store::Key key, MachineId machine);
  void tell_publisher(WorkerId subject, Stamp copied);

  Context& context_;
  const StateTuning& tuning_;
  Residents& residents_;
  Sessions& sessions_;
  Store& store_;
  const Placement& placement_;
  const KeeperTables& tables_;
  std::map<Store::Key, Progress> progress_;
  std::vector<Peer> peers_;
  std::vector<Store::Key> reviewing_;
  Time review_at_ = 0;
};

}  // namespace hearsay
