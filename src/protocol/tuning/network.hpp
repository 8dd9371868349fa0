// The values that tune links, routes and the spending of CPU.
#pragma once

#include "base/time.hpp"

namespace hearsay {

struct CpuTuning {
  struct Bucket {
    double per_second;
    double burst;
  };

  // The bytes that each class may spend on work that could be left undone.
  Bucket rows{750 << 10, 375 << 10};
  Bucket claims{16'000, 128'000};
  Bucket messages{512 << 10, 1 << 20};
  Bucket life{64 << 10, 256 << 10};

  // The agent's lateness is judged over this long.
  Time lateness_window = 250 * kMillisecond;
};

struct NetworkTuning {
  CpuTuning cpu;
};

}  // namespace hearsay
