// Writes the view's ring of changes, which watches read. A change is the difference between what
// `silent` says of a member now and what watches were last told, so none can be skipped.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

class Changes {
 public:
  // As `silent` has a worker. `pending` is one that has not yet had the time to show itself.
  enum class Standing : std::uint8_t { pending, alive, silent, excused };

  explicit Changes(const Context& context) : context_(context) {}
  void grow() { context_.grow_table(told_); }

  // For an agent that takes the view over: what watches must have been told of a worker.
  void assume(WorkerId worker, Incarnation incarnation, Standing standing, std::uint32_t restarts) {
    told_[worker] = {.incarnation = incarnation, .standing = standing, .restarts = restarts};
  }
  // Then the same by the ring, for the workers that it still names, which are returned.
  std::vector<WorkerId> resume();

  // Records whatever takes a watch from what it was told to this.
  void tell(WorkerId worker, const Life& life, Standing standing, Cause cause);
  // An incarnation of the worker may have come or gone unseen.
  void miss(WorkerId public_id);
  // The same for any worker of a machine that has booted again.
  void miss_end_of_boot() const {
    append({.kind = Change::Kind::missed, .cause = Cause::machine_unheard});
  }
  // Any worker may have been silent for a while, of which this machine had no word.
  void miss_silences() const { append({.kind = Change::Kind::missed, .cause = Cause::stalled}); }
  [[nodiscard]] Standing told(WorkerId worker) const { return told_[worker].standing; }
  // Of the last start that watches were told, or 0.
  [[nodiscard]] std::uint32_t told_restarts(WorkerId worker) const {
    return told_[worker].restarts;
  }

 private:
  struct Told {
    Incarnation incarnation = 0;
    Standing standing = Standing::pending;
    bool was_left_out = false;  // Of the fleet in force, at some time since that start.
    std::uint32_t restarts = 0;
  };

  void record(Change::Kind kind, WorkerId worker, Cause cause);
  void append(ChangeEntry change) const;

  const Context& context_;
  std::vector<Told> told_;
};

}  // namespace hearsay
