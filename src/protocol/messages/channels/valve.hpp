// Decides whether a message can afford its sender's exact row. One that cannot carries none, and
// its receiver takes in the machine row.
#pragma once

#include "knowledge/difference.hpp"
#include "protocol/common/budget.hpp"
#include "protocol/common/context.hpp"

namespace hearsay {

class Valve {
 public:
  explicit Valve(Context& context) : context_(context) {}

  // Whether exact rows are within their budget of bytes.
  [[nodiscard]] bool is_open();
  // Whether this one may also go against the current base, or without one.
  // If so, it must be written.
  [[nodiscard]] bool admits_on_base(TrackedRow& row);
  [[nodiscard]] bool admits_without_base(const Row& row, const DifferenceWriter& writer);
  // Exact knowledge, of a row or of some cells, took these bytes.
  void spend(std::size_t bytes);
  void note_exact(std::uint64_t messages);

 private:
  static constexpr double kMostCells = 128'000;

  void spend_cells(std::size_t cells);
  void spend_on_new_highs();

  Context& context_;
  Time inexact_until_ = 0;
  // A lane must be told of every start in the fleet, in whole cells that take about 0.1
  // microseconds each at either end. While many starts are news, every row knows of others, and
  // the lane is told again and again. The machine row ends that, by telling everybody.
  Budget cells_{500'000, kMostCells};
  std::uint64_t highs_made_ = 0;
  bool lists_cells_ = false;  // The row being written does.
};

}  // namespace hearsay
