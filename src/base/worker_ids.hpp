// The two halves of a worker's id.
//
//   | how often its column has been reused: 16 bits | its column: 16 bits |
//
// Only programs see the top half. Inside the library a `WorkerId` is a column, and indexes tables,
// unless it is called a public id.
#pragma once

#include <hearsay/types.hpp>

namespace hearsay {

// A column, where a layout is packed.
using StoredWorker = std::uint16_t;

constexpr StoredWorker column_of(WorkerId id) { return static_cast<StoredWorker>(id); }
constexpr std::uint16_t reuses_of(WorkerId id) { return static_cast<std::uint16_t>(id >> 16); }
constexpr WorkerId public_id(WorkerId column, std::uint16_t reuses) {
  return WorkerId{reuses} << 16 | column;
}

}  // namespace hearsay
