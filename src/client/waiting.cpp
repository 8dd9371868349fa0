// Ending a worker's waits.
#include "client/seated_worker.hpp"

namespace hearsay {

void SeatedWorker::shorten_waits() {
  if (origin_.forked() || is_within_a_call()) return;
  const Call call(*this);
  are_waits_short_ = true;
  if (stage_ != Stage::closed) enter_stage(stage_);
}

// Every wait belongs to one stage, and fails when that ends.
void SeatedWorker::enter_stage(Stage stage) {
  stage_ = stage;
  if (waiters_.count() == 0) return;
  waiters_.dismiss_all();
  header().futex.fetch_add(1);
  os::futex_wake_all(header().futex);
}

}  // namespace hearsay
