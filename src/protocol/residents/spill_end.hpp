// How a read or write of a spill ends.
#pragma once

#include <cstdint>

#include "base/time.hpp"
#include "fleet/fleet.hpp"

namespace hearsay {

enum class SpillEnd : std::uint8_t {
  done,
  put_off,  // The system refused for now, as for lack of descriptors. That says nothing of the
            // file.
  failed,   // For a read: some of the bytes are gone.
};

// After a read was put off.
inline constexpr Time kReadAgainAfter = 50 * kMillisecond;

}  // namespace hearsay
