// The maximum of the rows that have passed through an agent without a difference of their own. Each
// hop sends it ahead of such a message.
#pragma once

#include "knowledge/bases.hpp"

namespace hearsay {

class MachineRow {
 public:
  explicit MachineRow(HighsPool& highs) : row(highs) {}

  void merge(const Row& other);
  // At least the blocks that have risen after that version.
  [[nodiscard]] BlockSet risen_since(std::uint64_t earlier) const;

  // For a link that keeps no reference of its own. Appends at least the cells that have risen after
  // that version, which is 0 for all. `base` is the last that the link has carried, or null.
  void write_since(std::uint64_t sent_version, const Base* base, Bases& bases, Buffer& out);
  void read_and_merge(Reader& in, std::size_t max_blocks, const Base* base, Bases& bases,
                      Row& scratch);

  Row row;
  std::uint64_t version = 1;

 private:
  void note_risen(std::size_t column);
  [[nodiscard]] bool is_after(std::uint32_t risen, std::uint64_t earlier) const {
    return static_cast<std::uint32_t>(version - risen) < version - earlier;
  }

  Raised raised_;
  // The low half of the version in which each cell, and any cell of each block, last rose. One that
  // has wrapped round only makes a cell look newer than it is.
  std::vector<std::uint32_t> cell_versions_;
  std::vector<std::uint32_t> block_versions_;
  std::vector<WorkerId> columns_;
};

}  // namespace hearsay
