// Lets users who are not trusted name small ids to a process that must never wait for them.
#pragma once

#include <vector>

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace hearsay::os {

// A plain file with a cell for each id, which holds the time at which it was last named. Nobody
// maps it, so cutting it short raises no SIGBUS, and reading it takes no lock that a writer can
// hold. A FIFO's reader would wait for whoever splices into it: see journal/rows-on-demand.md.
class AskBoard {
 public:
  // For the reader, before others may open the file. Makes it if it is missing.
  static Result<AskBoard> make(const std::filesystem::path& file);
  static Result<AskBoard> open(const std::filesystem::path& file);

  void name(std::uint32_t id, Time now) const;
  // The ids that were named lately and not yet taken, as many as fit. Returns their number.
  [[nodiscard]] std::size_t take(std::span<std::uint32_t> into, Time now);

 private:
  using Cell = std::uint16_t;
  static constexpr std::size_t kCells = 1 << 18;
  static constexpr Time kGrain = 16 * kMillisecond;
  static constexpr Cell kNamed = 1 << 15;  // The rest of a cell counts grains, and wraps.

  explicit AskBoard(Descriptor file) : file_(std::move(file)) {}
  static Cell cell_for(Time now) { return static_cast<Cell>(now / kGrain) | kNamed; }
  // Ids that share their low 16 bits lie together, so that the file is short while those are small.
  static std::size_t place_of(std::uint32_t id) { return id % 65536 * 4 + id / 65536; }
  static std::uint32_t id_at(std::size_t place) { return place % 4 * 65536 + place / 4; }

  Descriptor file_;
  std::vector<Cell> taken_;  // The cells as they were when last taken.
};

}  // namespace hearsay::os
