#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(NetworkTuning& tuning, Random& random) {
  // Small grids of two, three and four dimensions.
  tuning.shape = random.pick<ShapeTuning>({{}, {3, 9, 216}, {3, 9, 216}, {3, 4, 8}});
  // Slots start in any burst, at every length.
  tuning.pace.burst = random.pick({4, 96});
  tuning.cpu.frames_per_core = random.pick({300, 1500});
  tuning.pace.most_at_once = random.pick({1000, 16'000});
  tuning.links.first_window = random.pick({4 << 10, 64 << 10});
  tuning.links.unloaded_bytes = random.pick({2 << 10, 16 << 10});
  tuning.routes.answer_within = random.pick({2, 20}) * kMillisecond;
  tuning.routes.kept_bytes = random.pick({2 << 10, 256 << 10});
  tuning.routes.far_round_trip = random.pick({1, 8}) * kMillisecond;
  tuning.routes.direct_segments = random.pick({4, 20, 1'000'000});
  tuning.routes.last_hop_detour = random.pick({1, 7});
  tuning.routes.heavy_bytes = random.pick({16 << 10, 4 << 20});
  // Each slice has time for one piece of work.
  if (random.one_in(3)) tuning.turn = {0, 0};
  tuning.shape.reshaping = random.pick({300, 2000, 10'000}) * kMillisecond;
}

}  // namespace hearsay::sim
