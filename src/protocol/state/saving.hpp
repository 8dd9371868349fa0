// A writer's side of saving: sends its workers' versions to their sets, and tells each publisher
// what every member has synced.
//
// An offer names a version, a copy carries it, and a receipt answers either with what is synced. At
// most one version of an incarnation is under way to a machine, so a fast publisher costs no more
// than the network and the disks carry.
#pragma once

#include "protocol/residents/residents.hpp"
#include "protocol/sessions/sessions.hpp"
#include "protocol/state/placement.hpp"
#include "protocol/state/state_wire.hpp"
#include "protocol/state/store.hpp"

namespace hearsay {

class Saving {
 public:
  // `on_trouble` is called when a worker's set may have to change.
  Saving(Context& context, Residents& residents, Sessions& sessions, Store& store,
         Placement& placement, std::function<void(WorkerId)> on_trouble)
      : context_(context),
        tuning_(context.tuning.state),
        residents_(residents),
        sessions_(sessions),
        store_(store),
        placement_(placement),
        on_trouble_(std::move(on_trouble)) {}

  // A worker of this machine has published it.
  void on_published(Store::Key key);
  // Call when the worker's set has changed, or its versions in the store.
  void review(WorkerId subject);
  // A new set has been made whose members all have those.
  void on_handed_over(WorkerId subject, const Sightings& goals);
  // Likewise, by a change of this machine's. If it has no writer, that is how they are kept. Their
  // publisher is not told, since a stay that a recovery lost may yet outrank them.
  void on_set_made(WorkerId subject, const Sightings& goals);
  void tick();
  void pass_over_late_members(WorkerId subject, Time patience);

  [[nodiscard]] bool has_unsaved(WorkerId subject) const { return unsaved_.contains(subject); }
  // Whether such a change has given that version of a worker of this machine to its set.
  [[nodiscard]] bool is_carried(WorkerId subject, Stamp stamp) const {
    const auto found = carried_.find(subject);
    return found != carried_.end() && found->second.stamp >= stamp &&
           found->second.lineage == placement_.record().lineage;
  }
  // Whether the worker has moved away or this machine is retired, and it may have left a version
  // here that its set lacks.
  [[nodiscard]] bool is_left_behind(WorkerId subject) const;
  // Whether some version lacks a receipt.
  [[nodiscard]] bool is_waiting(WorkerId subject) const { return waiting_.contains(subject); }
  [[nodiscard]] std::size_t count_waiting() const { return waiting_.size(); }
  // As `is_waiting`, but not counting a busy publisher's newest version, which is always on its
  // way.
  [[nodiscard]] bool is_overdue(WorkerId subject) const;
  // Whether every other member is late, which may be this machine's own fault.
  [[nodiscard]] bool are_all_late(WorkerId subject) const {
    return is_overdue(subject) && pace(subject) > tuning_.slow_after;
  }
  // After this, a machine is so much slower than the quickest member that the fault is its own.
  [[nodiscard]] Time patience(WorkerId subject) const {
    return std::max(tuning_.slow_after, kMuchSlower * pace(subject));
  }
  // Whether some member that has a route may yet take a version that it lacks.
  [[nodiscard]] bool is_any_under_way() const;
  // Whether a member has shown that nothing more can be saved in the present term.
  [[nodiscard]] bool is_term_over(WorkerId subject) const {
    const auto found = terms_.find(subject);
    return found != terms_.end() && found->second.is_over;
  }

  // As in `SessionUser`.
  bool fill(Session& session);
  void on_receipt(MachineId machine, Reader& in);
  void on_reset(MachineId machine);

 private:
  static constexpr Time kMuchSlower = 4;

  enum class Send : std::uint8_t { nothing, offer, copy };
  // What has passed between this agent and one member about one incarnation's state.
  struct Transfer {
    Send queued = Send::nothing;
    bool is_awaited = false;  // What was last sent has no receipt yet.
    bool is_known = false;    // It is taken to have no more than `held`, so it needs no offer.
    bool is_refused = false;
    bool follows_copy = false;  // One may still be in the lane.
    Stamp held;
    Time sent_at = kLongAgo;
    // Only offers follow what began the wait, so a receipt for any of them ends it.
    Time awaited_since = kLongAgo;
    Time lacks_since = kEndOfTime;  // Or since its last step forward.
  };
  using Transfers = std::array<Transfer, kSetSize>;  // By place in the set.
  // Receipts count only in the term that they were given in.
  struct Term {
    CopySet set;
    bool is_over = false;
    std::map<Incarnation, Transfers> transfers = {};
  };

  // Every later set of that lineage has it too, or a later one.
  struct Carried {
    Stamp stamp;
    std::uint64_t lineage = 0;
  };

  // A machine's longest recent wait, over all workers, since they share this machine's link.
  struct Pace {
    Time wait = 0;
    Time stands_until = kLongAgo;  // Then a shorter one may replace it.
  };

  [[nodiscard]] Sightings available(WorkerId subject) const;
  // Null unless this machine is the writer.
  Term* follow_term(WorkerId subject);
  Transfer* find(Store::Key key, MachineId machine);
  [[nodiscard]] Send next_for(const Transfer& transfer) const;
  Stamp send_what_is_due(Store::Key key, Term& term);
  void tell_publisher(WorkerId subject, const CopySet& set, Stamp saved);
  void prune_carried();
  void note_wait(MachineId machine, const Transfer& transfer, bool ends_copy);
  // Of the quickest other member.
  [[nodiscard]] Time pace(WorkerId subject) const;
  bool put_queued(Session& session, Store::Key key, Transfer& transfer);

  Context& context_;
  const StateTuning& tuning_;
  Residents& residents_;
  Sessions& sessions_;
  Store& store_;
  Placement& placement_;
  std::function<void(WorkerId)> on_trouble_;
  std::map<WorkerId, Term> terms_;
  std::set<WorkerId> waiting_;
  // Those, and the workers that had versions here while this was their machine but not the writer.
  std::set<WorkerId> unsaved_;
  std::map<WorkerId, Carried> carried_;
  std::map<MachineId, Pace> paces_;
  Time choked_until_ = kLongAgo;
  std::map<MachineId, std::vector<Store::Key>> queues_;
};

}  // namespace hearsay
