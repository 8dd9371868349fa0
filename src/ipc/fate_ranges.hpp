// Ranges of messages that share a fate, and the pages of a mailbox in which its agent keeps them.
#pragma once

#include <atomic>
#include <hearsay/worker.hpp>
#include <optional>
#include <span>

#include "ipc/mark.hpp"

namespace hearsay {

// The messages after `after`, up to `through`, on a channel with `peer`.
struct FateRange {
  Mark after = {};
  Mark through = {};
  WorkerId peer = 0;
  Fate fate = Fate::unknown;

  [[nodiscard]] bool leads_into(const FateRange& next) const {
    return peer == next.peer && fate == next.fate && through == next.after;
  }
  friend bool operator==(const FateRange&, const FateRange&) = default;
};

// A place for one. It is whole or empty wherever its writer dies, and all-zero memory is empty.
struct StoredRange {
  Mark after;
  Mark through;
  std::atomic<std::uint32_t> peer_and_fate;  // The peer x 4 + the fate + 1, or 0.

  void store(const FateRange& range) {
    after = range.after;
    through = range.through;
    peer_and_fate.store(range.peer * 4U + static_cast<unsigned>(range.fate) + 1);
  }
  void clear() { peer_and_fate.store(0); }
  [[nodiscard]] std::optional<FateRange> load() const {
    const std::uint32_t word = peer_and_fate.load();
    if (word % 4 == 0) return std::nullopt;
    return FateRange{after, through, static_cast<WorkerId>(word / 4),
                     static_cast<Fate>(word % 4 - 1)};
  }
};

enum class Traffic : std::uint8_t { sent, received };

// One table's part of a mailbox. Only the first `used` pages are allocated.
struct OutcomePages {
  static constexpr std::size_t kMost = 512;
  static constexpr std::size_t kMostOnSideTrack = 32;
  static constexpr std::size_t kPageBytes = 4096;

  static constexpr std::size_t places_in(std::size_t pages) {
    return pages * (kPageBytes / sizeof(StoredRange));
  }
  [[nodiscard]] StoredRange& place(std::size_t index) const {
    return reinterpret_cast<StoredRange*>(base)[index];
  }
  [[nodiscard]] std::span<std::byte> pages(std::size_t first, std::size_t end) const {
    return {base + first * kPageBytes, base + end * kPageBytes};
  }

  std::byte* base;
  std::atomic<std::uint32_t>& used;
  std::size_t most;
};

}  // namespace hearsay
