// Some of a row's blocks.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace hearsay {

class BlockSet {
 public:
  static constexpr std::size_t kLimit = 1024;

  static BlockSet all() {
    BlockSet set;
    set.words_.fill(~std::uint64_t{0});
    return set;
  }

  [[nodiscard]] bool has(std::size_t block) const { return (words_[block / 64] & bit(block)) != 0; }
  void set(std::size_t block, bool is_member) {
    words_[block / 64] = (words_[block / 64] & ~bit(block)) | (is_member ? bit(block) : 0);
  }
  BlockSet& operator|=(const BlockSet& other) {
#pragma GCC unroll 16
    for (std::size_t word = 0; word < words_.size(); ++word) words_[word] |= other.words_[word];
    return *this;
  }

  // In rising order, for those below `end`.
  void for_each(std::size_t end, auto&& visit) const {
    for (std::size_t first = 0; first < end; first += 64) {
      for (std::uint64_t word = words_[first / 64]; word != 0; word &= word - 1) {
        const std::size_t block = first + static_cast<std::size_t>(std::countr_zero(word));
        if (block >= end) return;
        visit(block);
      }
    }
  }

 private:
  static constexpr std::uint64_t bit(std::size_t block) { return std::uint64_t{1} << block % 64; }

  std::array<std::uint64_t, kLimit / 64> words_{};
};

}  // namespace hearsay
