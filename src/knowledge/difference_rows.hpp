// One row against one reference: the flags of a difference, and the parts that they name.
#pragma once

#include "knowledge/difference_reference.hpp"

namespace hearsay {

// No row has these flags, so they mark the other things that a difference can hold.
inline constexpr unsigned kOnlyCells = 0xff;
inline constexpr unsigned kOtherBase = 0xfe;
inline constexpr unsigned kSameBase = 0xfd;
inline constexpr unsigned kNoBase = 0xfc;
inline constexpr unsigned kForget = 0xfb;

// The reference becomes the row.
void write_adopted_row(const Row& row, Reference& reference, Buffer& out);
// The reference stays as it is. `spare` is overwritten.
void write_kept_row(const Row& row, const Reference& reference, Reference& spare, Buffer& out);

// These read what follows the flags. They return the row, which is the reference's or `scratch`, or
// null if the reader has failed.
const Row* read_adopted_row(Reader& in, unsigned flags, std::size_t max_blocks,
                            Reference& reference, Row& scratch);
const Row* read_kept_row(Reader& in, unsigned flags, std::size_t max_blocks,
                         const Reference& reference, Reference& spare, Row& scratch);

}  // namespace hearsay
