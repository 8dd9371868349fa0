// What a worker knew when it closed. Its mailbox may be a successor's from then on.
#pragma once

#include "client/view_reader.hpp"

namespace hearsay {

class ClosedAsker final : public Asker {
 public:
  void copy(const Asker& open, std::size_t columns) {
    id_ = open.id();
    incarnation_ = open.incarnation();
    row_.resize(columns);
    for (WorkerId q = 0; q < columns; ++q) row_[q] = open.knows(q);
  }

  [[nodiscard]] WorkerId id() const override { return id_; }
  [[nodiscard]] Incarnation incarnation() const override { return incarnation_; }
  [[nodiscard]] Stamp knows(WorkerId q) const override {
    return q < row_.size() ? row_[q] : Stamp{};
  }
  // An incarnation that has ended learns nothing.
  void learn(WorkerId /*q*/, Stamp /*stamp*/) override {}
  void note_fetched(WorkerId /*q*/, Stamp /*version*/, Stamp /*event*/) override {}

 private:
  WorkerId id_ = 0;
  Incarnation incarnation_ = 0;
  std::vector<Stamp> row_;
};

}  // namespace hearsay
