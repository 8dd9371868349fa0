// The send blocks that are free.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace hearsay {

// Gives out the lowest first. So a light load keeps to a few warm blocks, and a stream or a large
// payload goes through memory in order, however the blocks came back.
class FreeBlocks {
 public:
  explicit FreeBlocks(std::size_t most) : words_(most / 64 + 1) {}

  [[nodiscard]] std::size_t size() const { return count_; }
  void clear() {
    std::ranges::fill(words_, 0);
    count_ = 0;
  }
  void add(std::uint32_t block) {
    words_[block / 64] |= std::uint64_t{1} << (block % 64);
    first_word_ = std::min(first_word_, block / 64);
    ++count_;
  }

  // For these two, one must be free.
  std::uint32_t lowest() {
    while (words_[first_word_] == 0) ++first_word_;
    return first_word_ * 64 + std::countr_zero(words_[first_word_]);
  }
  std::uint32_t take() {
    const std::uint32_t block = lowest();
    words_[first_word_] &= words_[first_word_] - 1;
    --count_;
    return block;
  }
  [[nodiscard]] bool contains(std::uint32_t block) const {
    return block / 64 < words_.size() && (words_[block / 64] >> (block % 64) & 1) != 0;
  }

 private:
  std::vector<std::uint64_t> words_;
  std::uint32_t first_word_ = 0;  // None before it has a free block.
  std::size_t count_ = 0;
};

}  // namespace hearsay
