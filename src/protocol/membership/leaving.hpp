// This machine's own way out of the fleet.
//
// It is first retired, and runs on while its sets and its seat go to others. Only then is it
// removed, which ends its agent.
#pragma once

#include "protocol/common/context.hpp"
#include "protocol/record/record_service.hpp"

namespace hearsay {

class Leaving {
 public:
  // It must hear of each entry before any other part does.
  Leaving(Context& context, RecordService& record, const MachineEntry& self);

  // Whether the operator wants it to leave.
  void set_ordered(bool is_ordered) {
    // The order was judged just now, and a message may come at any time.
    if (is_ordered && !is_ordered_ && step_at_ != kEndOfTime) step_at_ = 0;
    is_ordered_ = is_ordered;
  }
  void tick();

 private:
  void stop_if_removed();
  [[nodiscard]] std::optional<RecordChange> next_step() const;

  Context& context_;
  RecordService& record_;
  std::string name_;
  std::uint16_t reuses_;
  bool has_joined_;
  bool is_ordered_ = false;
  Time step_at_ = 0;
};

}  // namespace hearsay
