// Which holders a table must not rely on, since some machine cannot name them, or soon will not.
//
// A holder is in doubt while its signs of life are overdue, and while any machine's fleet file
// leaves it out. Only that machine can know the second, so it says so: an objection.
//
// Machines still differ in their doubts, and one that doubts withholds claims which another's table
// would keep. So a machine whose doubts last says that it has some, and every view shows it.
#pragma once

#include "protocol/common/worker_set.hpp"
#include "protocol/liveness/roster.hpp"

namespace hearsay {

// Another machine's doubt can end a second later, and only then does it claim what that kept out.
inline constexpr Time kDoubtFade = 2 * kSecond;

class Doubts {
 public:
  Doubts(Context& context, const Roster& roster) : context_(context), roster_(roster) {}
  void grow();

  // Judges every worker afresh. Call a few times a second.
  void review();
  // This machine's, or another's. It lasts from when it was made, however late it is read.
  void note_objection(WorkerId worker, Time made_at);
  // The running workers that this machine should object to now, the longest unmentioned first.
  [[nodiscard]] std::span<const WorkerId> objections() const { return objections_; }

  // Some machine's doubts have kept a claim from its place.
  void show() const;
  // Whether any living worker is in doubt, and whether that has been so for too long to pass for
  // lag.
  [[nodiscard]] bool has_any() const { return has_any_; }
  [[nodiscard]] bool have_lasted() const {
    return has_any_ && context_.now - since_ >= kDoubtNotice;
  }
  [[nodiscard]] bool are_shown() const {
    return context_.now < context_.view.header->doubts_until.load(std::memory_order_relaxed);
  }

  [[nodiscard]] bool covers(std::size_t worker) const { return doubted_.has(worker); }
  // Rises when a living worker comes into doubt or out of it, and when none is left.
  [[nodiscard]] std::uint64_t version() const { return version_; }
  // Rises when one of this machine's comes out of it.
  [[nodiscard]] std::uint64_t cleared_here() const { return cleared_here_; }

 private:
  // Doubts that come from fleet files.
  struct Dispute {
    Time until = 0;
    Time next_objection = 0;
  };

  void set(WorkerId worker, bool doubted);

  Context& context_;
  const Roster& roster_;
  WorkerSet doubted_;
  WorkerSet disputed_;  // So that a review reads only those disputes.
  std::vector<Dispute> disputes_;
  std::vector<WorkerId> objections_;
  // Every review since then has found these living workers in doubt.
  WorkerSet steady_;
  Time since_ = 0;
  bool has_any_ = false;
  std::uint8_t hesitations_ = 0;
  std::uint64_t version_ = 0;
  std::uint64_t cleared_here_ = 0;
};

}  // namespace hearsay
