#include "sim/run/tuning/tuning.hpp"

namespace hearsay::sim {

void vary(AnswerTuning& tuning, Random& random) {
  // Only beats say that a roll still holds, as in a large fleet.
  if (!random.one_in(3)) tuning.restated_per_second = 1;
  // Workers pass bases.
  if (random.one_in(2)) tuning.most_columns_unshared = 0;
  // Standings and rows go only where someone asks.
  if (random.one_in(2)) tuning.most_columns_in_full = 0;
  // Canvasses skip outranked readers, as on a dense machine.
  if (tuning.restated_per_second == 1) tuning.most_workers_read_whole = 0;
  // Rows do not fit.
  if (random.one_in(2)) tuning.most_arena_bytes = (3 << 10) + 4096 * random.below(8);
  // Canvasses are cheap.
  if (random.one_in(3)) tuning.canvass_time_per_ask = 0;
  // Repairs come in pages, and wait their turn.
  if (random.one_in(2)) tuning.repair_page_bytes = random.pick<std::size_t>({32, 256});
  if (random.one_in(2)) tuning.most_open_asks = 8;
}

}  // namespace hearsay::sim
