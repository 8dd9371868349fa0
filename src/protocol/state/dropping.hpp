// Drops the copies that no set counts on.
//
// This agent's record may be old. But once it names this machine's life, any later set that has the
// machine was promised in that life, and the marks show it.
#pragma once

#include "protocol/state/intake.hpp"
#include "protocol/state/saving.hpp"

namespace hearsay {

class Dropping {
 public:
  Dropping(const Context& context, const RecordService& record, const Placement& placement,
           Store& store, const Saving& saving, const Intake& intake)
      : context_(context),
        record_(record),
        placement_(placement),
        store_(store),
        saving_(saving),
        intake_(intake) {}

  void tick();

 private:
  [[nodiscard]] bool is_of_use(const RecordedWorker& worker) const;
  [[nodiscard]] bool may_unread_blocks_matter() const;

  const Context& context_;
  const RecordService& record_;
  const Placement& placement_;
  Store& store_;
  const Saving& saving_;
  const Intake& intake_;
  std::map<WorkerId, Time> needless_since_;
  Time review_at_ = 0;
};

}  // namespace hearsay
