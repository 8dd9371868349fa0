// Keeps the view's `ColumnOwner`s as the record has them, even where the fleet in force is behind.
#pragma once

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

 private:
  void publish(WorkerId column);

  Context& context_;
  const RecordService& record_;
  OnNewOwner on_new_owner_;
  WorkerId columns_ = 0;
};

}  // namespace hearsay
