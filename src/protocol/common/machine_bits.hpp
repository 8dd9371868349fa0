// A set of machines, with a bit for each up to the highest that it has had.
#pragma once

#include "knowledge/row.hpp"
#include "protocol/common/wire.hpp"

namespace hearsay {

// Writes numbers below 2^32, and equal neighbours only once.
class RunWriter {
 public:
  explicit RunWriter(Buffer& out) : out_(out) {}
  void add(std::uint32_t number) {
    if (number != number_) finish();
    number_ = number;
    ++count_;
  }
  void finish();

 private:
  Buffer& out_;
  std::uint32_t number_ = 0;
  std::size_t count_ = 0;
};

class RunReader {
 public:
  explicit RunReader(Reader& in) : in_(in) {}
  std::uint32_t next();

 private:
  Reader& in_;
  std::uint32_t number_ = 0;
  std::size_t left_ = 0;
};

class MachineBits {
 public:
  [[nodiscard]] bool has(MachineId machine) const {
    return (word(machine / kBlockCells) & bit_of(machine)) != 0;
  }
  [[nodiscard]] bool empty() const {
    return std::ranges::all_of(words_, [](std::uint64_t one) { return one == 0; });
  }
  // How many machines are in only one of the two.
  [[nodiscard]] std::size_t distance_to(const MachineBits& other) const;
  [[nodiscard]] std::size_t size() const { return distance_to({}); }

  void add(MachineId machine) {
    if (machine / kBlockCells >= words_.size()) words_.resize(machine / kBlockCells + 1);
    words_[machine / kBlockCells] |= bit_of(machine);
  }
  void remove(MachineId machine) {
    if (has(machine)) words_[machine / kBlockCells] ^= bit_of(machine);
  }
  void clear() { words_.clear(); }

  MachineBits& operator|=(const MachineBits& other);
  MachineBits& operator^=(const MachineBits& other);
  MachineBits& operator&=(const MachineBits& other);
  MachineBits& operator-=(const MachineBits& other);

  // In order of id. `visit` may remove the machine that it is given.
  template <class Visit>
  void for_each(Visit visit) const {
    for_each_column(words_, [&](std::size_t index) { visit(static_cast<MachineId>(index)); });
  }

  // As the gaps between its machines, or as a bitmap if that is shorter.
  void put(Buffer& out) const;
  static MachineBits take(Reader& in);

 private:
  [[nodiscard]] std::uint64_t word(std::size_t index) const {
    return index < words_.size() ? words_[index] : 0;
  }

  std::vector<std::uint64_t> words_;
};

}  // namespace hearsay
