// The waits that workers measured, split into the load's own lateness in sending and the rest. The
// agents' trace covers only the rest, and is checked against it.
#pragma once

#include "bench/load/histogram.hpp"
#include "ipc/wait_table.hpp"

namespace hearsay::bench {

// A message carries how late it was sent in one byte, to within 6%.
class Lateness {
 public:
  static std::uint8_t code_of(Duration late) {
    return static_cast<std::uint8_t>(Scale::bucket_of(late));
  }
  static Time of(std::uint8_t code) {
    return static_cast<Time>((Scale::floor_ms(code) + Scale::floor_ms(code + 1U)) * 5e5);
  }

 private:
  using Scale = Histogram<3>;
  static_assert(Scale::kBuckets <= 256);
};

// Plain data, so it can live in shared memory.
struct WaitSplit {
  struct Band {
    std::uint64_t messages = 0;
    std::uint64_t late_ns = 0;
    std::uint64_t rest_ns = 0;
  };
  using Bands = std::array<Band, kWaitBands>;

  void note(Time wait, Time late) {
    wait = std::max<Time>(wait, 0);
    late = std::min(late, wait);
    for (Band* band : {&by_wait[band_of(wait)], &by_rest[band_of(wait - late)]}) {
      ++band->messages;
      band->rest_ns += static_cast<std::uint64_t>(wait - late);
    }
    by_wait[band_of(wait)].late_ns += static_cast<std::uint64_t>(late);
  }
  // Calls `add(mine, theirs)` for each sum.
  template <class Add>
  void combine(const WaitSplit& other, Add add) {
    for (const auto bands : {&WaitSplit::by_wait, &WaitSplit::by_rest}) {
      for (std::size_t band = 0; band < kWaitBands; ++band) {
        for (const auto sum : {&Band::messages, &Band::late_ns, &Band::rest_ns})
          add((this->*bands)[band].*sum, (other.*bands)[band].*sum);
      }
    }
  }

  Bands by_wait{};
  Bands by_rest{};  // With no lateness.
};

}  // namespace hearsay::bench
