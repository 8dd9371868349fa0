// What this machine's disk has from before the record's lineage: the records that a recovery has
// superseded, and copies from before the first entry. It is proposed until the record has absorbed
// it, through refusals, restarts and boots, and only then does the machine settle.
#pragma once

#include "protocol/record/record_file.hpp"
#include "protocol/record/record_service.hpp"

namespace hearsay::consensus {

class Past {
 public:
  Past(Surroundings& world, RecordService& service, RecordFile& file)
      : world_(world), service_(service), file_(file) {}

  // As in `RecordService`.
  void note_ownerless(std::vector<WorkerId> ids);
  [[nodiscard]] std::span<const LostStays> overtaken_stays() const { return overtaken_; }
  void note_overtaken_gone() { are_overtaken_gone_ = true; }
  [[nodiscard]] Provenance provenance() const;

  // Call whenever the record has changed, before anybody is told.
  void follow_record();
  void update();

 private:
  void propose(RecordChange change);
  // Returns whether the record has all that it can take of that one.
  bool absorb(const FleetRecord& old);
  void settle();

  Surroundings& world_;
  RecordService& service_;
  RecordFile& file_;
  std::optional<std::vector<WorkerId>> ownerless_;
  std::vector<LostStays> overtaken_;
  bool are_overtaken_gone_ = false;
  std::optional<bool> had_last_boot_;  // The first record that this agent had.
  std::size_t proposals_ = 0;
  Time review_at_ = kLongAgo;
  EntryNumber settled_at_ = 0;  // It had nothing to say to the record at this entry.
  bool has_warned_ = false;     // Of the first superseded record.
};

}  // namespace hearsay::consensus
