#include "protocol/record/past.hpp"

#include <fmt/format.h>

#include "protocol/record/lost_changes.hpp"

namespace hearsay::consensus {

void Past::note_ownerless(std::vector<WorkerId> ids) {
  ownerless_ = std::move(ids);
  settled_at_ = 0;
}

Provenance Past::provenance() const {
  if (file_.are_copies_vouched_for()) return Provenance::word;
  return file_.has_unvetted_copies() ? Provenance::none : Provenance::record;
}

void Past::follow_record() {
  if (const FleetRecord& record = service_.current(); record.entry != 0 && !had_last_boot_) {
    const RecordedMachine* self = record.machines.find(world_.self());
    had_last_boot_ =
        self != nullptr && self->life.epoch != 0 && self->life.copy == file_.last_boot();
    // This record stands for the copies at once: it forgets that boot when it admits this one.
    if (*had_last_boot_) file_.note_copies_vetted();
  }
  overtaken_.clear();
  for (const FleetRecord& old : file_.superseded())
    std::ranges::copy(consensus::overtaken_stays(old, service_.current()),
                      std::back_inserter(overtaken_));
  are_overtaken_gone_ = overtaken_.empty();
}

// Whatever comes of it, the next review finds that in the record.
void Past::propose(RecordChange change) {
  ++proposals_;
  service_.propose(std::move(change), kEndOfTime, [this](const ChangeOutcome& outcome) {
    --proposals_;
    if (outcome.kind != ChangeOutcome::Kind::made) review_at_ = world_.now() + kRetryGap;
  });
}

bool Past::absorb(const FleetRecord& old) {
  const FleetRecord& record = service_.current();
  LostChanges lost = lost_changes(old, record);
  const auto is_refused = [&](const RecordChange& change) {
    return refusal_of(record, change).has_value();
  };
  if (!std::ranges::all_of(lost.changes, is_refused)) {
    if (!std::exchange(has_warned_, true)) {
      world_.warn(fmt::format(
          "the fleet record was recovered without {} of the machines, workers and moves that this "
          "machine knew: it proposes them again",
          lost.changes.size()));
    }
    for (RecordChange& change : lost.changes) propose(std::move(change));
    return false;
  }
  if (std::vector<RecordChange> sets = sets_to_reread(old, record, world_.self()); !sets.empty()) {
    for (RecordChange& change : sets) propose(std::move(change));
    return false;
  }
  if (const Absorb all{old.lineage, old.entry}; lost.changes.empty() && !is_refused(all)) {
    propose(all);
    return false;
  }
  for (const RecordChange& change : lost.changes) {
    world_.warn("a change that the recovery lacked cannot be made again: " +
                refusal_of(record, change)->reason);
  }
  for (const std::string& name : lost.ousted) {
    world_.warn(fmt::format(
        "worker {}, which the recovery lacked, cannot come back: another has its name", name));
  }
  has_warned_ = false;
  return true;
}

void Past::settle() {
  constexpr std::size_t kMostIdsAtOnce = 2048;
  const FleetRecord& record = service_.current();
  if (settled_at_ == record.entry || !service_.is_named()) return;
  const RecordedMachine& self = *record.machines.find(world_.self());
  Settle change{.machine = {self.id, self.admitted}};
  for (const WorkerId id : ownerless_ ? std::span(*ownerless_) : std::span<WorkerId>()) {
    if (change.ownerless.size() < kMostIdsAtOnce && record.overlooks(self, id))
      change.ownerless.push_back(id);
  }
  change.has_told_all = ownerless_ ? change.ownerless.size() < kMostIdsAtOnce : !file_.has_strays();
  if (self.may_have_past || !change.ownerless.empty() ||
      (self.may_have_ownerless && change.has_told_all))
    return propose(std::move(change));
  settled_at_ = record.entry;
}

void Past::update() {
  if (proposals_ != 0 || world_.now() < review_at_ || service_.is_catching_up()) return;
  while (const FleetRecord* old = file_.first_superseded()) {
    if (!are_overtaken_gone_ || !absorb(*old)) return;
    // If it came back after a restart, copies that have been saved since could pass for its own.
    if (has_lost_stays(*old, service_.current()) && !file_.erase_first_superseded()) return;
    file_.forget_first_superseded();
    follow_record();
  }
  settle();
}

}  // namespace hearsay::consensus
