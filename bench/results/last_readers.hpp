// Judges the answers to "who read this worker's last message?", once it or its machine has gone.
#pragma once

#include "bench/load/roster.hpp"
#include "bench/results/report.hpp"

namespace hearsay::bench {

struct LastReaders {
  std::uint32_t asked = 0;  // Workers that had gone, and had a reader.
  std::uint32_t named = 0;  // Rightly, one second later.
  double delay_max_ms = 0;  // Until the answer was right and stayed so; infinite if it never did.
};

class LastReaderJudge {
 public:
  // Both must outlive this.
  LastReaderJudge(const Report& report, const Roster& roster);

  void judge_kill(WorkerId victim, RunTime killed, LastReaders& score) const;
  // For the roster's stranded workers.
  [[nodiscard]] LastReaders judge_outage(std::size_t index) const;

 private:
  struct Loss {
    WorkerId subject;
    RunTime at;
    RunTime read_by;      // What was read later cannot be asked for.
    RunTime right_until;  // Later answers are not judged.
    Incarnation incarnation;
  };

  void judge(const Loss& loss, LastReaders& score) const;

  const Report& report_;
  const Roster& roster_;
  std::map<WorkerId, std::vector<Note>> reads_;  // Both by subject, in order of time.
  std::map<WorkerId, std::vector<Note>> answers_;
};

// Of the reads of stranded workers' messages, keeps those near the report's outages.
void drop_needless_reads(Report& report, const Roster& roster);

}  // namespace hearsay::bench
