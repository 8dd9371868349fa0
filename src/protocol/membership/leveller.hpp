// Has this agent write the fleet's level, and keeps the record right about which levels it has.
#pragma once

#include "protocol/common/context.hpp"
#include "protocol/record/record_service.hpp"

namespace hearsay {

class Leveller {
 public:
  // It must hear of each entry before any part that writes by the level.
  Leveller(Context& context, RecordService& record);

  void tick();

 private:
  void follow();

  Context& context_;
  RecordService& record_;
  bool is_declaring_ = false;
};

}  // namespace hearsay
