// Tells the record when a process has gone that had a worker brought here, and never started it.
// Until then the worker counts as running, so that rivals do not take it from each other.
#pragma once

#include "ipc/applications.hpp"
#include "protocol/common/context.hpp"
#include "protocol/liveness/roster.hpp"
#include "protocol/record/record_service.hpp"

namespace hearsay {

class Applicants {
 public:
  Applicants(const Context& context, RecordService& record, const Roster& roster);

  // Call a few times a second.
  void review(const ApplicationBoard& board);

 private:
  struct Awaited {
    Moves stay = 0;
    Time seen_at = 0;  // When its applicant last was.
  };

  void follow(const RecordNews& news);
  [[nodiscard]] bool is_in_sight(const RecordedWorker& worker, const ApplicationBoard& board) const;

  const Context& context_;
  RecordService& record_;
  const Roster& roster_;
  std::map<WorkerId, Awaited> awaited_;
};

}  // namespace hearsay
