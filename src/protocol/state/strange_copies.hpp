// The copies on a disk that its record does not account for, since that was lost or lags behind
// them. They may be from another founding, or from a stay that a recovery lacked. Stamps rank by
// moves, so such a copy could pass for newer than a later save. None is ever freed here: the store
// sets aside those that name another history, and for those that name none the operator is asked.
// See journal/rules/a-lost-stay-outranks-no-later-save.md.
#pragma once

#include "protocol/state/store.hpp"

namespace hearsay {

class StrangeCopies {
 public:
  StrangeCopies(Context& context, RecordService& record, Store& store);

  // Call these after each change of the record or of the store, before any copy is used.
  void follow_record(const RecordNews& news);
  void review();
  void tick();

 private:
  // The last record that a copy is known to have been beside.
  struct Doubt {
    std::uint64_t lineage = 0;
    Origin origin;
    EntryNumber entry = 0;
    bool lacks_stay = false;  // The copy's.
    RecordService::Question asked = 0;
  };

  // Whether the record that lay beside that copy lacked its stay.
  [[nodiscard]] bool lacked_stay(const CopyLabel& label, const RecordedWorker& worker) const;
  void look_at(const auto& versions);
  // Returns whether that copy could still outrank a later save.
  bool vet(Store::Key key, Doubt& doubt);
  [[nodiscard]] bool may_bury(const Doubt& doubt, const RecordedWorker& worker) const;
  void ask_operator(std::string_view whose, bool is_about_branch = false);
  void raise_moves(const RecordedWorker& worker, Incarnation above);

  Context& context_;
  RecordService& record_;
  Store& store_;
  std::map<Store::Key, Doubt> doubts_;
  // The scan may end only after the record that lay beside the copies has been replaced.
  std::optional<Doubt> before_scan_ =
      Doubt{record_.current().lineage, record_.current().origin, record_.current().entry};
  // Until then: the first incarnation after that record's stay, of each worker that had moved.
  std::map<Owner, Incarnation> ends_before_scan_;
  bool has_seen_all_ = false;  // Of the file.
  std::set<WorkerId> raising_;
  Time raise_at_ = kLongAgo;
};

}  // namespace hearsay
