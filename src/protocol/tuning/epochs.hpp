// The values that tune how incarnation numbers are reserved.
#pragma once

#include <cstdint>

namespace hearsay {

struct EpochTuning {
  // A start proposes one of this many eras at random, and waits until its clock has passed it. More
  // make it less likely that copies of the only witness draw the same numbers, but each adds 5 ms
  // to the mean start after a boot. At least 1.
  std::uint64_t random_eras = 16;
  // A new range is reserved once a worker has drawn this many numbers, or half of the range. The
  // rest lets it restart while the witnesses are out of reach.
  std::uint64_t starts_before_renewal = 1 << 15;
};

}  // namespace hearsay
