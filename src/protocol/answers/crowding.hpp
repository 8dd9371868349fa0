// Notices when the fleet has more different rows than a machine can hold or be sent. Every machine
// reads every report, so each comes to much the same verdict by itself.
#pragma once

#include "protocol/answers/matrix.hpp"
#include "protocol/answers/row_allowance.hpp"

namespace hearsay {

class Crowding {
 public:
  Crowding(const Context& context, const Matrix& matrix, RowAllowance& allowance)
      : context_(context), matrix_(matrix), allowance_(allowance) {}

  // These workers were reported by a frontier, or by a row of their own.
  void note_passers(std::span<const RowOwner> owners);
  void note_whole_row(std::span<const RowOwner> owners);
  void tick();

  [[nodiscard]] bool is_crowded() const { return context_.now < crowded_until_; }
  // It is crowded, and even the rows that workers share must go. While many workers are restarting,
  // each frontier has highs of its own, and idle workers keep old ones in the arena.
  [[nodiscard]] bool is_full() const { return context_.now < full_until_; }

 private:
  [[nodiscard]] bool is_running_out();
  [[nodiscard]] bool lacks_slots() const;
  [[nodiscard]] bool lacks_bytes();

  const Context& context_;
  const Matrix& matrix_;
  RowAllowance& allowance_;
  // The workers that would each need a row but for frontiers, since the count was last started.
  std::vector<std::uint64_t> passers_;
  Time counted_since_ = 0;
  std::uint64_t coarsened_ = 0;
  Time short_of_bytes_since_ = kEndOfTime;
  Time crowded_until_ = 0;
  Time full_until_ = 0;
};

}  // namespace hearsay
