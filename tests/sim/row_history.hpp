// Measures how stale a view's copy of one worker's row is.
#pragma once

#include <deque>

#include "sim/world/rig.hpp"

namespace hearsay::sim {

class RowHistory {
 public:
  // Records the row as it is now. Returns the age of the last record of which the observer has
  // every cell, or of the first. Throws if the observer has more than the worker.
  Time staleness(Rig& rig, WorkerId worker, const ViewReader& observer) {
    Cells truth;
    Cells seen;
    for (std::size_t q = 0; q < rig.workers.size(); ++q) {
      truth.push_back(rig.endpoint(worker).knows(static_cast<WorkerId>(q)));
      seen.push_back(
          observer.knows(worker, static_cast<WorkerId>(q), rig.computers.back().now()).stamp);
    }
    if (!covers(truth, seen))
      violate("overstated", "w{} is credited with more than it knows", worker);
    past_.push_back({rig.timeline.now(), std::move(truth)});
    while (past_.size() > 1 && covers(seen, past_[1].cells)) past_.pop_front();
    return rig.timeline.now() - past_.front().at;
  }

 private:
  using Cells = std::vector<Stamp>;
  struct Record {
    Time at = 0;
    Cells cells;
  };

  static bool covers(const Cells& high, const Cells& low) {
    return std::ranges::equal(low, high, std::less_equal{});
  }

  std::deque<Record> past_;
};

}  // namespace hearsay::sim
