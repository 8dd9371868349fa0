// `StateStream`: a `Fetcher`, with the mapping of the desks and waiting around it.
#pragma once

#include <atomic>
#include <functional>
#include <hearsay/state.hpp>

#include "client/mapped_view.hpp"

namespace hearsay {

// What a snapshot needs of the handle that made it.
struct SnapshotOwner {
  // Shows life, and returns the view that the handle now reads, or why it cannot go on.
  std::function<Result<MappedView>()> check_in;
  std::function<void(WorkerId, Stamp version, Stamp event)> note_fetched;
  const std::atomic<bool>* are_waits_short = nullptr;  // As in `WaitLimit`.
};

// What the witnesses say of the agent's fleet record. Unless there is an `impasse`, the names that
// the agent has in force from then on lack nothing that was decided before the question, but for
// the view's `left_out`.
struct RecordCheck {
  Impasse impasse = {};
  std::uint64_t lineage = 0;  // As in `FleetRecord`.
};
// Fails as `StateStream::next` does.
Result<RecordCheck> check_record(MappedView view, Deadline deadline);

Result<std::unique_ptr<StateStream>> make_snapshot(SnapshotOwner owner,
                                                   const SnapshotOptions& options,
                                                   Deadline deadline);

}  // namespace hearsay
