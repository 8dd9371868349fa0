// In a small fleet, the rows that have changed go ahead of messages, so that the whole matrix
// travels with them.
#pragma once

#include <map>

#include "protocol/rows/row_wire.hpp"
#include "protocol/sessions/sessions.hpp"

namespace hearsay {

class RowPiggyback {
 public:
  RowPiggyback(Context& context, const Residents& residents, Matrix& matrix)
      : context_(context), residents_(residents), matrix_(matrix) {}

  // Call before each run of messages.
  void put_changed_rows(Session& session, Lane& lane);
  void on_rows(Lane& lane, Reader& in);
  void on_reset(MachineId machine) { entry_for(sent_versions_, machine) = {}; }

 private:
  void store_residents_rows();
  std::size_t put_row(Lane& lane, RowOwner owner);

  Context& context_;
  const Residents& residents_;
  Matrix& matrix_;
  // Of the matrix, for each machine and lane.
  std::vector<std::array<std::uint64_t, kLanes>> sent_versions_;
  std::map<WorkerId, std::uint64_t> stored_versions_;  // Of residents' rows.
  Budget budget_{context_.tuning.answers.piggyback_bytes_per_second,
                 4 * context_.tuning.answers.piggyback_bytes_per_second};
  std::vector<RowOwner> owners_;
  Row loaded_{context_.highs};
};

}  // namespace hearsay
