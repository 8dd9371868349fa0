// The copies that a disk has after it has lost its record. They may be from another founding, or
// from a stay that a recovery lacked. Stamps rank by moves, so such a copy could pass for newer
// than a later save. See journal/rules/a-lost-stay-outranks-no-later-save.md.
#pragma once

#include "protocol/state/store.hpp"

namespace hearsay {

class StrangeCopies {
 public:
  StrangeCopies(Context& context, RecordService& record, Store& store)
      : context_(context), record_(record), store_(store) {}

  // Call after each change of the record or of the store, before any copy is used.
  void review();

 private:
  // Returns whether that copy could still outrank a later save.
  bool vet(Store::Key key);
  void raise_moves(const RecordedWorker& worker, Incarnation above);

  Context& context_;
  RecordService& record_;
  Store& store_;
  std::set<WorkerId> raising_;
  Time raise_at_ = kLongAgo;
};

}  // namespace hearsay
