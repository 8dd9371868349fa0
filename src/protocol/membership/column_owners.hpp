// Keeps the view's `ColumnOwner`s as the record has them, even where the fleet in force is behind.
// A worker whose retirement the record has lost lies below its column's floor, where all that it
// sends counts as accepted already. It is given a new stay.
#pragma once

#include <set>

#include "protocol/common/context.hpp"
#include "protocol/record/record_service.hpp"

namespace hearsay {

class ColumnOwners {
 public:
  using OnNewOwner = std::function<void(WorkerId)>;

  // It must hear of each entry before the fleet in force changes.
  ColumnOwners(Context& context, RecordService& record, OnNewOwner on_new_owner);

  // Call when the columns have grown, before they are published.
  void grow();
  void tick();

 private:
  void publish(WorkerId column);

  Context& context_;
  RecordService& record_;
  OnNewOwner on_new_owner_;
  WorkerId columns_ = 0;
  std::set<WorkerId> below_floor_;
  std::size_t proposals_ = 0;
};

}  // namespace hearsay
