// Frontiers: making them, and following one worker past them.
#pragma once

#include "protocol/answers/row_reports.hpp"

namespace hearsay {

// A worker's row at one moment. The others may never learn its own newest event, which travels
// beside any row, so that cell is left out.
struct Sample {
  struct Moment {
    std::uint64_t version = 0;  // Of the row; 0 if there is no sample.
    Time at = 0;
  };

  explicit Sample(HighsPool& pool) : row(pool) {}
  void take(const Resident& resident, Time now);

  Row row;
  Moment taken;
};

// For each subject, the newest event that a living worker is known to hold.
Row make_frontier(Context& context, const Roster& roster);

// The frontiers that have all that one worker knew at some moment.
class FrontierTrail {
 public:
  struct Passing {
    const Landmark* frontier = nullptr;
    Sample::Moment covers;
  };

  explicit FrontierTrail(HighsPool& pool) : sample_(pool) {}

  // Adds the newest frontier, if it is one of them.
  void follow(const Resident& resident, const Landmarks& landmarks, Time now);
  // Each of these takes one off the trail, if it finds one, and with it all that are older.
  // The newest that the worker has passed.
  Passing take_passed(const Resident& resident, const Landmarks& landmarks);
  // The oldest that has all that the worker knew at this moment, passed or not.
  Passing take_covering(Sample::Moment moment, const Landmarks& landmarks);

 private:
  Sample sample_;
  std::uint64_t tried_ = 0;  // The last frontier that the sample was held against.
  std::vector<std::pair<std::uint64_t, Sample::Moment>> ahead_;  // The oldest first.
};

}  // namespace hearsay
