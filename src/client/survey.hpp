// A question about many workers, which a worker answers without holding its lock.
#pragma once

#include <boost/container/static_vector.hpp>

#include "client/view_reader.hpp"

namespace hearsay {

// A question about so few takes some microseconds at most, and keeps the lock.
inline constexpr std::size_t kLargestQuickSurvey = 64;

// Stands in for the asker. It passes on what the answer teaches, and what it needs kept fresh, in
// batches that each hold the lock about as long as a few sends would.
//
// `locked(act)` must call act(Asker&, const NoteAsk&) under the lock.
template <class Locked>
class Survey final : public Asker {
 public:
  Survey(const Asker& asker, Locked locked)
      : id_(asker.id()), incarnation_(asker.incarnation()), locked_(locked) {}

  [[nodiscard]] WorkerId id() const override { return id_; }
  [[nodiscard]] Incarnation incarnation() const override { return incarnation_; }
  [[nodiscard]] Stamp knows(WorkerId q) const override {
    Stamp known;
    locked_([&](Asker& asker, const NoteAsk& note_ask) {
      pass_on(asker, note_ask);
      known = asker.knows(q);
    });
    return known;
  }
  void learn(WorkerId q, Stamp stamp) override {
    if (!stamp.known()) return;
    if (learnt_.size() == kBatch) finish();
    learnt_.emplace_back(q, stamp);
  }
  void note_fetched(WorkerId q, Stamp version, Stamp event) override {
    locked_([&](Asker& asker, const NoteAsk&) { asker.note_fetched(q, version, event); });
  }
  void note_ask(AskId id) {
    if (asked_.size() == kBatch) finish();
    asked_.push_back(id);
  }
  // Before the answer is given.
  void finish() {
    locked_([&](Asker& asker, const NoteAsk& note_ask) { pass_on(asker, note_ask); });
  }

 private:
  static constexpr std::size_t kBatch = 64;

  void pass_on(Asker& asker, const NoteAsk& note_ask) const {
    for (const auto& [q, stamp] : learnt_) asker.learn(q, stamp);
    learnt_.clear();
    for (const AskId id : asked_) note_ask(id);
    asked_.clear();
  }

  WorkerId id_;
  Incarnation incarnation_;
  Locked locked_;
  mutable boost::container::static_vector<std::pair<WorkerId, Stamp>, kBatch> learnt_;
  mutable boost::container::static_vector<AskId, kBatch> asked_;
};

}  // namespace hearsay
