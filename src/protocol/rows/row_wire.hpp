// What is asked and said about other workers' rows. docs/internals/formats/wire.md gives the bytes.
#pragma once

#include "protocol/gossip/edition.hpp"
#include "protocol/residents/residents.hpp"
#include "protocol/rows/matrix.hpp"

namespace hearsay {

// An ask for one row has the version that is held, above these flags.
inline constexpr std::uint64_t kUnasked = 1;  // Nobody is asking about it.
inline constexpr std::uint64_t kWithoutBase =
    2;  // The last answer named one that the asker lacked.
inline constexpr unsigned kRowAskFlagBits = 2;

// The keys of an ask for a list of a machine's rows. With the first, the ask has the `bit_in_list`
// of each that is wanted. With the second, the milliseconds since the asker's last.
inline constexpr WorkerId kSomeRows = 0;
inline constexpr WorkerId kAllRows = 1;

constexpr std::uint64_t bit_in_list(WorkerId worker) {
  const std::uint64_t mixed = worker * 0x9e37'79b9'7f4a'7c15;
  return bit_of((mixed ^ mixed >> 32) * 0x9e37'79b9'7f4a'7c15 >> 58);
}

// What an answer has for a group of owners: no row, their row, or a base that they have passed.
enum class RowForm : std::uint8_t { version, whole, passed, limit };

inline bool shares_rows(const Context& context) {
  return context.columns > context.tuning.answers.most_columns_unshared;
}

// With no version.
RowOwner owner_of(const Resident& resident);

// A `RowOwner::version`, from a run of the worker's agent and that agent's count of changes.
constexpr std::uint64_t row_version(std::uint64_t run, std::uint64_t changes) {
  return (run << 44) + changes;
}

// What a row of this size counts for against a budget, which follows its CPU time.
double cost_of_row(const Context& context, std::size_t bytes);

void put_owners(const Context& context, Buffer& out, std::span<const RowOwner> owners);
// All of a group but its row or base.
void put_group(const Context& context, Buffer& out, RowForm form, std::span<const RowOwner> owners);
// Leaves out the workers that this machine has no room for.
void take_owners(Context& context, Reader& in, const Edition& origin, Time written_at,
                 std::vector<RowOwner>& owners);
// Null if it has failed `in`. Also if the row's base is not here, or it does not fit: it is then as
// good as lost.
const Row* take_row(Context& context, DifferenceReader& reader, Reader& in);

}  // namespace hearsay
