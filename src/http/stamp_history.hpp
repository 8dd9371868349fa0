// Turns "knows event 812" into "has been behind for 3 s". Workers count events at different rates,
// so only a time can be compared across the matrix.
#pragma once

#include <hearsay/types.hpp>
#include <mutex>
#include <vector>

namespace hearsay::http {

// The newest stamp of every worker, as seen here at past moments. The moments thin out with age,
// so about 50 of them cover five minutes. Safe to call from any thread.
class StampHistory {
 public:
  struct Sighting {
    Duration age{};
    Stamp stamp;
  };

  // One worker's sightings, oldest first. Their stamps never fall.
  struct Column {
    std::vector<Sighting> sightings;

    // The age of the last moment at which `held` was still the newest, or 0 if it is now. If there
    // was no such moment, this is the history's `reach`, and the true age is unknown.
    [[nodiscard]] Duration behind(Stamp held) const;
  };

  // `newest` is indexed by worker id.
  void record(std::vector<Stamp> newest, Clock::time_point now);

  [[nodiscard]] Column column(WorkerId worker, Clock::time_point now) const;
  // The age of the oldest moment: `behind` can report no more.
  [[nodiscard]] Duration reach(Clock::time_point now) const;

 private:
  struct Moment {
    Clock::time_point at;
    std::vector<Stamp> newest;  // By worker id.
  };

  void thin(Clock::time_point now);

  mutable std::mutex mutex_;
  std::vector<Moment> moments_;  // Oldest first.
};

}  // namespace hearsay::http
