// Messages that a reader has confirmed while an earlier one of their channel was unsettled. If it
// ends so, they are `delivered` all the same. A run stays true for ever, and one that is lost only
// leaves its messages `unknown`. A gap that overlaps one outweighs it.
#pragma once

#include <algorithm>
#include <bit>
#include <boost/container/static_vector.hpp>

#include "base/worker_ids.hpp"
#include "ipc/latch.hpp"
#include "ipc/mark.hpp"

namespace hearsay {

struct ConfirmedRun {
  Mark through;
  std::uint32_t count = 0;
  WorkerId sender = 0;  // Its column.

  [[nodiscard]] Mark after() const { return {through.incarnation, through.number - count}; }
};

struct alignas(64) ConfirmedRuns {
  static constexpr std::size_t kPlaces = 32;
  using List = boost::container::static_vector<ConfirmedRun, kPlaces>;

  // A bit for each place that is whole. So nobody waits for one whose writer has died.
  std::atomic<std::uint32_t> used;
  std::array<Seqlock<ConfirmedRun>, kPlaces> places;

  void store(std::size_t place, const ConfirmedRun& run) {
    const std::uint32_t others = used.load(std::memory_order_relaxed) & ~(1U << place);
    used.store(others, std::memory_order_release);
    if (run.count == 0) return;
    places[place].edit([&](ConfirmedRun& stored) { stored = run; });
    used.store(others | 1U << place, std::memory_order_release);
  }

  // The sender's that end after `after` and by `last`, in order.
  [[nodiscard]] List within(WorkerId sender, Mark after, Mark last) const {
    List found;
    for (std::uint32_t rest = after < last ? used.load() : 0; rest != 0; rest &= rest - 1) {
      const ConfirmedRun run = places[std::countr_zero(rest)].copy();
      if (run.sender == sender && run.through > after && run.through <= last &&
          run.count <= run.through.number)
        found.push_back(run);
    }
    std::ranges::sort(found, {}, &ConfirmedRun::through);
    return found;
  }
};

}  // namespace hearsay
