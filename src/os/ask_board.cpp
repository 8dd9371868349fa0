#include "os/ask_board.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "os/cancellation.hpp"

namespace hearsay::os {

Result<AskBoard> AskBoard::make(const std::filesystem::path& file) {
  auto made = open_file(file, O_RDWR | O_CREAT | O_EXCL);
  if (!made) return errno == EEXIST ? open(file) : fail(made.error());
  // So that it works in a full file system. Its size stays small, and with it the cost of reading.
  // If this fails, a write still allocates what it can.
  fallocate(made->get(), FALLOC_FL_KEEP_SIZE, 0, kCells * sizeof(Cell));
  return AskBoard(std::move(*made));
}

Result<AskBoard> AskBoard::open(const std::filesystem::path& file) {
  return open_file(file, O_RDWR).map([](Descriptor&& opened) {
    return AskBoard(std::move(opened));
  });
}

void AskBoard::name(std::uint32_t id, Time now) const {
  const Uncancelled uncancelled;
  const Cell cell = cell_for(now);
  [[maybe_unused]] const ssize_t written =
      pwrite(file_.get(), &cell, sizeof cell, static_cast<off_t>(place_of(id) * sizeof cell));
}

std::size_t AskBoard::take(std::span<std::uint32_t> into, Time now) {
  // Older cells were there before this reader started.
  constexpr Cell kRecent = 5 * kSecond / kGrain;
  std::array<Cell, 4096> cells;
  std::size_t count = 0;
  for (std::size_t first = 0; first < kCells; first += cells.size()) {
    const ssize_t bytes =
        pread(file_.get(), cells.data(), sizeof cells, static_cast<off_t>(first * sizeof(Cell)));
    const auto read = std::span(cells).first(std::max<ssize_t>(bytes, 0) / sizeof(Cell));
    taken_.resize(std::max(taken_.size(), first + read.size()));
    const auto taken = std::span(taken_).subspan(first, read.size());
    const bool changed = !std::equal(read.begin(), read.end(), taken.begin());
    for (std::size_t index = 0; changed && index < read.size() && count < into.size(); ++index) {
      if (std::exchange(taken[index], read[index]) == read[index] || read[index] < kNamed) continue;
      // A writer's clock may have passed `now`.
      if (((cell_for(now + kSecond) - read[index]) & (kNamed - 1)) <= kRecent)
        into[count++] = id_at(first + index);
    }
    if (read.size() < cells.size()) break;
  }
  return count;
}

}  // namespace hearsay::os
