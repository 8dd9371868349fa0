// Reads the outcomes that wait in the agent's table, since their channels' rings are full.
#pragma once

#include <functional>
#include <vector>

#include "ipc/mailbox.hpp"

namespace hearsay {

// The agent gives the table's pages back at any time, so a worker must not map them.
using ReadUnmapped = std::function<void(const std::byte* from, std::span<std::byte> into)>;

// Reading them takes memory of the worker's.
inline constexpr std::size_t kMostWaitingAtOnce = 4096;

// The first of those that are `wanted`, in order. Those that the agent is changing are left out: a
// place must read the same twice.
inline std::vector<FateRange> read_waiting_outcomes(
    const Mailbox& mailbox, const ReadUnmapped& read,
    const std::function<bool(const FateRange&)>& wanted) {
  constexpr std::size_t kAtOnce = OutcomePages::places_in(1);
  const OutcomePages pages = mailbox.outcomes(Traffic::sent);
  const std::size_t count = std::min<std::size_t>(pages.used.load(), pages.most);
  std::vector<FateRange> ranges;
  ranges.reserve(std::min(count * kAtOnce, kMostWaitingAtOnce + 1));
  const auto start = [](const FateRange& range) { return std::pair(range.peer, range.after); };
  for (std::size_t page = 0; page < count; ++page) {
    std::array<std::array<StoredRange, kAtOnce>, 2> copies;
    for (auto& copy : copies)
      read(reinterpret_cast<const std::byte*>(&pages.place(page * kAtOnce)),
           std::as_writable_bytes(std::span(copy)));
    for (std::size_t index = 0; index < kAtOnce; ++index) {
      const std::optional<FateRange> range = copies[0][index].load();
      if (!range || range != copies[1][index].load() || !wanted(*range)) continue;
      ranges.push_back(*range);
      std::ranges::push_heap(ranges, {}, start);
      if (ranges.size() <= kMostWaitingAtOnce) continue;
      std::ranges::pop_heap(ranges, {}, start);
      ranges.pop_back();
    }
  }
  std::ranges::sort_heap(ranges, {}, start);
  return ranges;
}

}  // namespace hearsay
