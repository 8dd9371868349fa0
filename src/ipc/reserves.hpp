// The address space that the files of shared memory take. Each is mapped once, with room to grow in
// place to the largest fleet. No more is taken, since batch systems limit addresses and not memory.
#pragma once

#include "ipc/view.hpp"

namespace hearsay {

inline constexpr std::size_t kMostMatrixBytes = std::size_t{19} << 20;
inline constexpr std::size_t kViewReserve =
    View::bytes({.matrix_bytes = kMostMatrixBytes}, kMaxWorkers);

constexpr std::size_t mailbox_reserve(const Geometry& geometry) {
  return Mailbox::bytes(geometry, kMaxWorkers) + kMaxWorkers * sizeof(MarksRegister);
}

constexpr std::size_t agents_mailbox_reserve(const Geometry& geometry) {
  return Mailbox::tables_offset(geometry, geometry.tracks().size());
}

}  // namespace hearsay
