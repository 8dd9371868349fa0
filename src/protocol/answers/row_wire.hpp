// What is said about other workers' rows, and the fields that its records share.
// docs/formats/wire.md gives the bytes.
#pragma once

#include "protocol/answers/edition.hpp"
#include "protocol/answers/landmarks.hpp"
#include "protocol/answers/matrix.hpp"
#include "protocol/residents/residents.hpp"
#include "protocol/sessions/sessions.hpp"

namespace hearsay {

RowOwner owner_of(const Resident& resident);

// Each of the owners knows at least the row.
struct RowReport {
  enum class Form : std::uint8_t { inventory, no_row, row, landmark, passed_landmark };

  Form form = Form::no_row;
  std::vector<RowOwner> owners;
  SharedRow row;
  std::uint64_t landmark = 0;  // Its name, which is not 0, in the forms from `landmark` on.
  std::uint64_t sequence = 0;
};

void put_owners(Buffer& out, std::uint64_t epoch, std::span<const RowOwner> owners);
// These two fail `in` if the machine has no room for the workers that are named.
void take_owners(Context& context, Reader& in, std::uint64_t epoch, std::vector<RowOwner>& owners);
const Row* take_row(Context& context, DifferenceReader& reader, Reader& in);

// Writes a session's `rows` record, and returns its size. `sequence` is that of the report which it
// repeats, or 0. Workers that know only of themselves have no row.
std::size_t put_rows(Context& context, const Session& session, Lane& lane, std::uint64_t sequence,
                     std::span<const RowOwner> owners, const Row* row);

}  // namespace hearsay
