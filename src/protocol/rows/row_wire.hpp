// What is said about other workers' rows, and the fields that its records share.
// docs/formats/wire.md gives the bytes.
#pragma once

#include "protocol/gossip/edition.hpp"
#include "protocol/residents/residents.hpp"
#include "protocol/rows/landmarks.hpp"
#include "protocol/rows/matrix.hpp"

namespace hearsay {

// With no version.
RowOwner owner_of(const Resident& resident);

// A `RowOwner::version`, from a run of the worker's agent and that agent's count of changes.
constexpr std::uint64_t row_version(std::uint64_t run, std::uint64_t changes) {
  return (run << 44) + changes;
}

// Each of the owners knows at least the row.
struct RowReport {
  // A preview is of a passed landmark, and goes only where rows are asked about.
  enum class Form : std::uint8_t { inventory, no_row, row, landmark, passed_landmark, preview };

  Form form = Form::no_row;
  std::vector<RowOwner> owners;
  SharedRow row;
  std::uint64_t landmark = 0;  // Its name, which is not 0, in the forms from `landmark` on.
};

void put_owners(const Context& context, Buffer& out, std::span<const RowOwner> owners);
// All of a report but its landmark and its row.
void put_report_head(const Context& context, Buffer& out, std::uint64_t sequence,
                     RowReport::Form form, std::span<const RowOwner> owners);
// Leaves out the workers that this machine has no room for.
void take_owners(Context& context, Reader& in, const Edition& origin, Time written_at,
                 std::vector<RowOwner>& owners);
// Null if it has failed `in`. Also if the row's base is not here, or it does not fit: it is then as
// good as lost.
const Row* take_row(Context& context, DifferenceReader& reader, Reader& in);

}  // namespace hearsay
