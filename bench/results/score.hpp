// Judges the coordinator's and the dashboard's answers against what the workers recorded.
#pragma once

#include "bench/results/last_readers.hpp"

namespace hearsay::bench {

// The answers about one kind of worker.
struct Freshness {
  FineHistogram freshest_lags;
  double stalest_row_ms = 0;
  double stalest_first_row_ms = 0;  // Of the answers that are left out of that.
  Note stalest_cell;
  std::map<std::int64_t, double> stalest_row_ms_by_second;
  std::uint64_t cells_checked = 0;
};

// Of the stranded workers.
struct OutageScore {
  LastReaders last_readers;
  std::optional<double> flag_delay_max_ms;  // Unless it was too short to be flagged.
};

// A time is infinite where the right answer never came.
struct Score {
  Freshness busy;
  Freshness quiet;
  std::uint64_t overstated = 0;  // Answers above what the worker named went on to record.

  LastReaders kills;
  std::vector<OutageScore> outages;

  double flag_delay_max_ms = 0;
  std::uint32_t missed_flags = 0;   // Silent workers that a reliable answer left out.
  std::uint32_t unseen_faults = 0;  // Those never listed, while no answer was reliable.
  std::uint32_t false_flags = 0;    // Running workers that were blamed, in any answer.
  std::uint32_t unheard_flags = 0;  // Those listed for their machines' sake, in reliable answers.

  std::map<Call, double> median_call_ns;
};

Score score_answers(const Report& report);

}  // namespace hearsay::bench
