// What the parts of one `Endpoint` share.
#pragma once

#include <bitset>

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

  void note_received(WorkerId sender, Track track) {
    if (track == Track::urgent) {
      has_had_urgent = last_was_urgent[sender] = true;
    } else if (has_had_urgent && track == Track::ordinary) {
      last_was_urgent[sender] = false;
    }
  }
  [[nodiscard]] Track last_track_of(WorkerId sender) const {
    return last_was_urgent[sender] ? Track::urgent : Track::ordinary;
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
  bool has_had_urgent = false;
  std::bitset<kMaxWorkers> last_was_urgent = {};  // By sender.
};

}  // namespace hearsay
