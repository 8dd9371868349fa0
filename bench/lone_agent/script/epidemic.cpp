#include "bench/lone_agent/script/epidemic.hpp"

#include <algorithm>
#include <deque>

namespace hearsay::lone {

Epidemic::Epidemic(std::size_t workers, double rate, Time wait, Random& random) : wait_(wait) {
  std::vector<std::uint64_t> now(workers);
  std::deque past(static_cast<std::size_t>(2 * wait / kStep) + 1, now);  // The latest first.
  for (unsigned event = 0; event < 64; ++event)
    now[random.below(workers)] |= std::uint64_t{1} << event;
  const auto messages =
      static_cast<std::size_t>(std::ceil(static_cast<double>(workers) * rate * seconds_in(kStep)));
  while (std::ranges::count(now, kAll) != std::ssize(now)) {
    for (std::size_t message = 0; message < messages; ++message) {
      const std::uint64_t carried = past[draw_wait(random) / kStep][random.below(workers)];
      now[random.below(workers)] |= carried;
    }
    past.pop_back();
    past.push_front(now);
    auto& watched = known_.emplace_back();
    for (std::size_t worker = 0; worker < kWatched; ++worker)
      watched[worker] = now[worker % workers];
  }
}

}  // namespace hearsay::lone
