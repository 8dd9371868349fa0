// Chooses an agent's snapshots, so that its rows are near them and other agents choose the same.
// A snapshot only predicts: nobody is taken to know what it says, so no choice can be wrong.
#pragma once

#include "knowledge/snapshots.hpp"

namespace hearsay {

class SnapshotCutter {
 public:
  explicit SnapshotCutter(Snapshots& snapshots)
      : snapshots_(snapshots), trend_(snapshots.pool()), expected_(snapshots.pool()) {}

  // Call it late in each interval of events, with all that the machine's workers know.
  void cut(Row known);

 private:
  // After this many samples running that were far from their prediction, sharing costs more bytes
  // than it is worth.
  static constexpr unsigned kMostSurprises = 5;

  void excuse_latecomers(Row& known);

  Snapshots& snapshots_;
  Reference trend_;
  Row expected_;
  std::vector<std::uint64_t> missed_;  // The cells that the last sample did not have as expected.
  unsigned surprises_ = kMostSurprises;
};

}  // namespace hearsay
