// Takes in what this machine's workers hold and publish.
#pragma once

#include "protocol/state/keeper_feed.hpp"
#include "protocol/state/log_gate.hpp"
#include "protocol/state/saving.hpp"

namespace hearsay {

class Publications {
 public:
  Publications(Context& context, const RecordService& record, const Residents& residents,
               Store& store, LogGate& gate, Saving& saving, KeeperFeed& claims)
      : context_(context),
        record_(record),
        residents_(residents),
        store_(store),
        gate_(gate),
        saving_(saving),
        claims_(claims) {}

  // Call each turn, before a worker's successor can be granted: it reuses the buffers.
  // Unless it `must_see_all`, what a resting worker has just published waits for its ring.
  void poll(bool must_see_all);
  // Whether `poll` has something new to see.
  [[nodiscard]] bool is_behind() const;
  // Looks again at what a dying worker left unflagged, and at what found no room.
  void tick();
  // Call when the store may have room again.
  void retry();
  // Call after each change of the record.
  void follow_lineage();

  // The subject's newest version that the store lacks, if any: it waits for room or for its
  // pages, or was overwritten while it was being read.
  [[nodiscard]] Stamp untaken(WorkerId subject) const {
    const Resident* resident = residents_.find(subject);
    return resident != nullptr ? resident->seen.untaken : Stamp{};
  }
  // The same, unless its pages are long in coming. It must then hide no saved one from readers.
  [[nodiscard]] Stamp coming(WorkerId subject) const {
    const Stamp stamp = untaken(subject);
    return gate_.is_overdue({subject, stamp.incarnation}) ? Stamp{} : stamp;
  }
  // Whether its mailbox may have a version of that incarnation which is neither taken nor given up.
  [[nodiscard]] bool may_have_untaken(WorkerId subject, Incarnation incarnation) const;
  [[nodiscard]] bool is_any_untaken() const;
  // Whether its mailbox may have a version that the store is about to take.
  [[nodiscard]] bool is_taking(WorkerId subject) const;
  // The last event or version of that incarnation, if the mailbox is still its own.
  [[nodiscard]] Stamp last_of(WorkerId subject, Incarnation incarnation) const;

 private:
  // The times at which a head's pages were found to be out of reach.
  struct Outage {
    Time first = 0;
    Time last = 0;
  };

  bool has_failed_for_good(Store::Key key);
  [[nodiscard]] bool may_be_of_lost_stay(const Resident& resident, Stamp stamp) const;
  void take(Resident& resident, std::size_t index);
  Store::Verdict put(Resident& resident, std::size_t index, Stamp stamp, VersionKind kind,
                     Bytes bytes);
  void hold_head(Resident& resident, std::size_t index, Stamp stamp, VersionKind kind);
  void take_versions(Resident& resident);

  Context& context_;
  const RecordService& record_;
  const Residents& residents_;
  Store& store_;
  LogGate& gate_;
  Saving& saving_;
  KeeperFeed& claims_;
  std::map<Store::Key, Outage> outages_;
  std::uint64_t losses_ = 0;
  std::vector<std::byte> scratch_;
};

}  // namespace hearsay
