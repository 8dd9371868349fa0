// A set of worker ids, with a bit for each and a word for each block.
#pragma once

#include <algorithm>
#include <utility>

#include "knowledge/row.hpp"

namespace hearsay {

class WorkerSet {
 public:
  void grow(std::size_t columns, bool with_the_new = false) {
    words_.resize(blocks_for(columns), with_the_new ? ~std::uint64_t{0} : 0);
  }
  [[nodiscard]] std::size_t blocks() const { return words_.size(); }

  [[nodiscard]] bool has(std::size_t id) const {
    return (words_[id / kBlockCells] & bit_of(id)) != 0;
  }
  void add(std::size_t id) { words_[id / kBlockCells] |= bit_of(id); }
  void add(ConstMasks ids) {
    for (std::size_t block = 0; block < ids.size(); ++block) words_[block] |= ids[block];
  }
  void add_all() { std::ranges::fill(words_, ~std::uint64_t{0}); }
  void remove(std::size_t id) { words_[id / kBlockCells] &= ~bit_of(id); }

  // Removes the block's ids, and then visits them.
  template <class Visit>
  void drain(std::size_t block, Visit visit) {
    for_each_bit(std::exchange(words_[block], 0),
                 [&](std::size_t bit) { visit(static_cast<WorkerId>(block * kBlockCells + bit)); });
  }

 private:
  std::vector<std::uint64_t> words_;
};

}  // namespace hearsay
