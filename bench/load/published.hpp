// The state that workers publish: noise that its first word and its worker decide, so that a
// fetched one can be checked.
#pragma once

#include <cstring>
#include <hearsay/types.hpp>
#include <vector>

#include "bench/load/random.hpp"

namespace hearsay::bench {

// `state` must have room for the seed.
inline void fill_state(std::span<std::byte> state, WorkerId worker, std::uint64_t seed) {
  std::uint64_t word = seed;
  for (std::size_t at = 0; at < state.size(); at += sizeof word) {
    std::memcpy(state.data() + at, &word, std::min(sizeof word, state.size() - at));
    word = scramble(seed + (std::uint64_t{worker} << 32) + at);
  }
}

inline bool is_state_of(Bytes state, WorkerId worker, std::size_t bytes) {
  if (state.size() != bytes) return false;
  std::uint64_t seed = 0;
  std::memcpy(&seed, state.data(), sizeof seed);
  std::vector<std::byte> expected(bytes);
  fill_state(expected, worker, seed);
  return std::memcmp(state.data(), expected.data(), bytes) == 0;
}

}  // namespace hearsay::bench
