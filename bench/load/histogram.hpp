// Counts of waits in buckets of logarithmic width. Plain data, so it can live in shared memory.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <hearsay/types.hpp>
#include <limits>
#include <numeric>

namespace hearsay::bench {

// Each doubling of the wait is cut into 2^Bits buckets, from 64 ns up to 137 s.
template <unsigned Bits>
struct Histogram {
  static constexpr unsigned kUnitBits = 6;
  static constexpr unsigned kRangeBits = 31;
  static constexpr std::size_t kBuckets = std::size_t{kRangeBits - Bits + 1} << Bits;

  std::array<std::uint64_t, kBuckets> counts{};

  // An error in the clock offsets can make a wait negative; it counts as 0.
  static std::size_t bucket_of(Duration wait) {
    constexpr std::int64_t kMostUnits = (std::int64_t{1} << kRangeBits) - 1;
    const auto units = static_cast<std::uint64_t>(
        std::clamp<std::int64_t>(wait.count() >> kUnitBits, 0, kMostUnits));
    const auto shift = static_cast<unsigned>(std::bit_width(units >> (Bits + 1)));
    return (std::size_t{shift} << Bits) + (units >> shift);
  }

  void record(Duration wait) { ++counts[bucket_of(wait)]; }

  Histogram& operator+=(const Histogram& other) {
    for (std::size_t bucket = 0; bucket < kBuckets; ++bucket) {
      counts[bucket] += other.counts[bucket];
    }
    return *this;
  }

  [[nodiscard]] std::uint64_t total() const {
    return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
  }

  // The wait that `share` of the messages stayed within, where `never` more are infinitely late.
  // It is 0 if there are no messages.
  [[nodiscard]] double quantile_ms(double share, std::uint64_t never = 0) const {
    double rank = std::ceil(share * static_cast<double>(total() + never));
    if (rank == 0) return 0;
    for (std::size_t bucket = 0; bucket < kBuckets; ++bucket) {
      const auto count = static_cast<double>(counts[bucket]);
      if (rank <= count) return std::lerp(floor_ms(bucket), floor_ms(bucket + 1), rank / count);
      rank -= count;
    }
    return std::numeric_limits<double>::infinity();
  }

  static double floor_ms(std::size_t bucket) {
    const std::size_t shift = std::max<std::size_t>(bucket >> Bits, 1) - 1;
    return static_cast<double>((bucket - (shift << Bits)) << (shift + kUnitBits)) / 1e6;
  }
};

// Buckets 3% wide at most, for a window's figures.
using FineHistogram = Histogram<5>;
// 6% at most, for the timeline, which has one for every second.
using CoarseHistogram = Histogram<4>;

}  // namespace hearsay::bench
