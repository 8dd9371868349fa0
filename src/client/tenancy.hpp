// What the parts of one `Endpoint` share.
#pragma once

#include "ipc/view.hpp"

namespace hearsay {

struct Tenancy {
  [[nodiscard]] Time exact(Time now) const {
    return clock != nullptr ? view.time_at(clock()) : now;
  }

  // The sender's `read` or `confirmed` has changed. The last such mark is left to `take_ring`,
  // whose fence it shares.
  void note_heard(DirtySet& set, WorkerId sender) {
    if (heard_in != nullptr && (heard_in != &set || heard != sender)) heard_in->mark(heard);
    heard_in = &set;
    heard = sender;
  }

  View view;
  Permit permit;
  Confirm confirm;
  WorkerId public_id = view.id_at(permit.worker, permit.incarnation);
  PageBudget* page_budget = nullptr;
  Time (*clock)() = nullptr;
  std::uint32_t ring_reasons = 0;
  DirtySet* heard_in = nullptr;
  WorkerId heard = 0;
};

}  // namespace hearsay
