// Keeps each version in this machine's store on the machines where it belongs.
//
// The machines settle this in pairs, in their sessions, and the rest of the fleet hears nothing.
// An offer names a version, a copy carries it, and a receipt answers either with what is synced.
// The publisher's agent sends a copy at once. Every other agent that has one offers it, and sends
// it if it is still lacking after a hold-down. At most one version of an incarnation is under way
// to a machine, so a fast publisher costs no more than the network and the disks carry.
#pragma once

#include <set>

#include "protocol/residents/residents.hpp"
#include "protocol/sessions/sessions.hpp"
#include "protocol/state/placement.hpp"
#include "protocol/state/receipts.hpp"

namespace hearsay {

class Replication {
 public:
  Replication(Context& context, Residents& residents, Sessions& sessions, Store& store,
              Placement& placement)
      : context_(context),
        tuning_(context.tuning.state),
        residents_(residents),
        sessions_(sessions),
        store_(store),
        placement_(placement) {}

  // A worker of this machine has published it.
  void on_published(Store::Key key);
  // The store has synced, read or lost it.
  void on_changed(Store::Key key);
  void tick();
  void follow_fleet();
  // The agent is about to stop, so other machines must have every copy. Says whether they have.
  bool hand_over();

  // The worker is not told of its copies, until `withhold_none`.
  void withhold(WorkerId worker) { withheld_.insert(worker); }
  void withhold_none() { withheld_.clear(); }

  // Asks anew for the receipts of everything that is kept here.
  void recount();
  // Whether what was kept at `recount`, and has come since, is on three machines by such receipts.
  [[nodiscard]] bool is_recounted() const;

  // The machines in reach that have this version synced.
  [[nodiscard]] Placement::Machines holders(Store::Key key, Stamp stamp) const;
  // Whether `holders` may leave one out, whose session has just begun again and been asked anew.
  [[nodiscard]] bool is_recounting(Store::Key key) const;
  // Call before `owes`. If that machine's `Store::setbacks` has changed, its receipts are void.
  void note_setbacks(MachineId machine, std::uint64_t setbacks);
  // Whether that machine lacks a version that it may have been counted on to keep.
  [[nodiscard]] bool owes(MachineId machine) const;
  // Whether, at the last review, no version here lacked a copy where it belongs.
  [[nodiscard]] bool has_all_copies() const { return has_all_copies_; }
  // When a copy was last dropped here because other machines have it.
  [[nodiscard]] Time dropped_at() const { return dropped_at_; }

  // As in `SessionUser`.
  bool fill(Session& session);
  void on_receipt(MachineId machine, Reader& in);
  void on_reset(MachineId machine);
  // Call before a receipt leaves: its reader may drop its own copy on the strength of this one.
  void note_relied_on(Store::Key key);

 private:
  enum class Send : std::uint8_t { nothing, offer, copy };
  // What has passed between this agent and one other about one incarnation's state.
  struct Transfer {
    MachineId machine = 0;
    // The newest here when their session began, or at `mark_newest`. Whatever has been lost or
    // retired by then had no later one.
    Stamp first;
    Send queued = Send::nothing;
    Send awaited = Send::nothing;  // What was sent and has no receipt yet.
    bool is_last_refused = false;
    Time sent_at = kLongAgo;
    Time copy_sent_at = kLongAgo;
    Stamp held;                  // By the last receipt,
    Time held_as_of = kLongAgo;  // and when its question left.
    // The event that it last refused, or 0. It is passed over until it has that, since a stand-in
    // that came and went with each new try would never count.
    std::uint64_t refused = 0;
    Time refused_since = 0;
  };
  // A machine that catches up.
  struct Creditor {
    std::uint64_t setbacks = 0;
    Time asks_since = kEndOfTime;  // With that count, in this session.
  };
  struct Progress {
    std::vector<Transfer> transfers;
    bool is_published_here = false;
    Stamp goal;  // The version that was the newest when the last goal had all its copies.
    Time goal_since = 0;
    Time needless_since = 0;

    [[nodiscard]] const Transfer* find(MachineId machine) const;
  };

  // `assumed` is taken to be usable, whatever is known of it.
  [[nodiscard]] Placement::Machines place(Store::Key key, const Progress& progress,
                                          std::optional<MachineId> assumed = {}) const;
  [[nodiscard]] Send next_for(const Store::Version& version, const Progress& progress,
                              const Transfer& transfer) const;
  void send_next(Store::Key key, const Store::Version& version, Progress& progress,
                 MachineId machine);
  void review_outsiders(Store::Key key, Progress& progress, const Placement::Machines& placed);
  Stamp review(Store::Key key);
  void let_go_if_saved(Store::Key key, Stamp copied);
  // From now on, only a receipt for what is now the newest version, or a later one, counts as one.
  void mark_newest();
  [[nodiscard]] bool is_kept_by(MachineId machine, Store::Key key, const Progress& progress) const;
  [[nodiscard]] bool has_its_copies(Store::Key key, const Progress& progress) const;
  void forget_receipts(MachineId machine);
  [[nodiscard]] bool is_just_copied(Store::Key key) const;
  [[nodiscard]] bool is_lacking(Store::Key key, Stamp copied);
  void drop_if_needless(Store::Key key, Stamp copied);
  void tell_publisher(WorkerId subject, Stamp copied);
  bool put_queued(Session& session, Store::Key key, Transfer& transfer);

  Context& context_;
  const StateTuning& tuning_;
  Residents& residents_;
  Sessions& sessions_;
  Store& store_;
  Placement& placement_;
  std::map<Store::Key, Progress> progress_;
  std::map<MachineId, std::vector<Store::Key>> queues_;
  std::map<MachineId, Time> reset_at_;
  std::vector<Creditor> creditors_;  // By machine.
  std::set<WorkerId> withheld_;
  Time review_at_ = 0;
  Time recounted_at_ = kLongAgo;
  Time marked_at_ = kLongAgo;
  Time dropped_at_ = kLongAgo;
  bool has_all_copies_ = false;
  bool is_leaving_ = false;
};

}  // namespace hearsay
