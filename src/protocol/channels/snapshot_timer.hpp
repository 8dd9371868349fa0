// Cuts a snapshot late in each interval of events, when its news has spread and all agents know
// much the same.
#pragma once

#include "knowledge/snapshot_cutter.hpp"
#include "protocol/residents/residents.hpp"

namespace hearsay {

class SnapshotTimer {
 public:
  SnapshotTimer(Context& context, const Residents& residents)
      : context_(context), residents_(residents) {}

  // Call it before writing a row, and each tick, so that a lull in the traffic misses no snapshot.
  void cut_if_due();

 private:
  Context& context_;
  const Residents& residents_;
  SnapshotCutter cutter_{context_.snapshots};
  Time next_cut_ = 0;
};

}  // namespace hearsay
