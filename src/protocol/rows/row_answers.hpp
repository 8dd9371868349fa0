// Tells a machine that asks what this one's workers know. Nothing here may change a worker's row.
//
// In a busy fleet, every worker soon knows all that any of them knew a moment ago. So a recent base
// lies between a worker's row as it was and as it is: the worker has passed that base, which can
// then stand for its row, and for thousands of others.
#pragma once

#include <map>

#include "protocol/gossip/repairs.hpp"
#include "protocol/residents/pass.hpp"
#include "protocol/rows/row_wire.hpp"

namespace hearsay {

class RowAnswers {
 public:
  RowAnswers(Context& context, const Residents& residents)
      : context_(context), residents_(residents) {}

  // Call after the residents have absorbed what their workers learnt.
  void tick();
  // Call each turn, and by `next_due`.
  void serve();
  [[nodiscard]] Time next_due() const { return passing_.next_due(); }
  void put(const Ask& ask, Lane& lane);

  // The rows here have all that their workers knew at this time.
  [[nodiscard]] Time absorbed_at() const { return absorbed_at_; }

 private:
  struct Moment {
    std::uint64_t version = 0;  // Of the row; 0 for none.
    Time at = kLongAgo;
  };
  struct Progress {
    Progress(HighsPool& pool, Incarnation of)
        : incarnation(of), sample(pool), passed_sample(pool) {}
    void forget_samples();

    Incarnation incarnation;
    Moment changed;
    Time listed_at = kLongAgo;
    Time given_at = kLongAgo;  // Whole, to someone who was asking.
    // The row at one moment, which waits for a base that covers it. The others may never learn the
    // worker's own newest event, which travels beside any row, so that cell is left out.
    Row sample;
    Moment sampled;
    Row passed_sample;
    Moment passed;           // The base has all that the worker knew then.
    std::uint64_t base = 0;  // 0 stands for the empty row.
  };

  [[nodiscard]] RowOwner dated(const Resident& resident, Moment moment) const;
  [[nodiscard]] const Base* newest_covered(TrackedRow& row) const;
  void pass_base(Resident& resident, Progress& progress);
  bool put_whole(Resident& resident, const RowOwner& owner, std::uint64_t flags, Lane& lane);
  void put_one(const Ask& ask, Lane& lane);
  void put_list(const Ask& ask, Lane& lane);

  Context& context_;
  const Residents& residents_;
  const AnswerTuning& tuning_ = context_.tuning.answers;
  std::map<WorkerId, Progress> progress_;
  Pass passing_{context_, residents_, Service::rows, {15, 8 * kTick}};
  Time listed_at_ = kLongAgo;  // Of any worker.
  Time absorbed_at_ = kLongAgo;
  std::size_t ticks_ = 0;
  Budget asked_budget_{tuning_.pull_bytes_per_second, tuning_.pull_bytes_per_second / 2};
  Budget unasked_budget_ = asked_budget_;
};

}  // namespace hearsay
