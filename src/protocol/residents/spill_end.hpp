// The streams of a spill, and how a read or write of one ends.
#pragma once

#include <cstdint>

#include "base/time.hpp"
#include "fleet/fleet.hpp"

namespace hearsay {

// The spill stream that holds a worker's gaps, beside the one that holds its queue. It is
// written in any order, and only ever discarded whole.
inline constexpr WorkerId kArchiveStream = 0x8000;
static_assert(kMaxWorkers <= kArchiveStream);

enum class SpillEnd : std::uint8_t {
  done,
  put_off,  // The system refused for now, as for lack of descriptors. That says nothing of the
            // file.
  failed,   // For a read: some of the bytes are gone.
};

// After a read was put off.
inline constexpr Time kReadAgainAfter = 50 * kMillisecond;

}  // namespace hearsay
