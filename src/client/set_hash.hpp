// Stands for a set of any size in one word: the sum of its members' hashes. Taking each member out
// once brings the sum to zero. Taking out anything else does so once in 2^64 times.
#pragma once

#include <cstdint>
#include <initializer_list>

namespace hearsay {

// Chains SplitMix64's finaliser.
constexpr std::uint64_t member_hash(std::initializer_list<std::uint64_t> fields) {
  std::uint64_t hash = 0;
  for (const std::uint64_t field : fields) {
    hash += field;
    hash = (hash ^ hash >> 30) * 0xbf58476d1ce4e5b9;
    hash = (hash ^ hash >> 27) * 0x94d049bb133111eb;
    hash ^= hash >> 31;
  }
  return hash;
}

}  // namespace hearsay
