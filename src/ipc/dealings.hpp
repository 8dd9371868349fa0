// What an agent must remember about saved state for as long as its machine is up.
#pragma once

#include <array>
#include <atomic>

#include "fleet/fleet.hpp"
#include "ipc/set_marks.hpp"

namespace hearsay {

// An index past the end is never in the set.
template <std::size_t Size>
class SharedBits {
 public:
  [[nodiscard]] bool has(std::size_t index) const {
    return index < Size && (words_[index / 64].load() & bit(index)) != 0;
  }
  void add(std::size_t index) {
    if (index < Size && !has(index)) words_[index / 64].fetch_or(bit(index));
  }
  void remove(std::size_t index) {
    if (has(index)) words_[index / 64].fetch_and(~bit(index));
  }
  void set(std::size_t index, bool is_in) { is_in ? add(index) : remove(index); }
  void clear() {
    for (std::atomic<std::uint64_t>& word : words_) word.store(0);
  }

 private:
  static std::uint64_t bit(std::size_t index) { return std::uint64_t{1} << index % 64; }

  std::array<std::atomic<std::uint64_t>, Size / 64> words_;
};

// What the file of copies must hold. An agent that finds all of it there has lost nothing by
// restarting. One that dies while it changes this only leaves its successor to catch up.
struct Inventory {
  static constexpr std::size_t kBlocks = 65536;

  SharedBits<kBlocks> first_blocks;      // Of the synced versions, modulo its size.
  std::atomic<std::uint64_t> label_sum;  // Of their labels' hashes.
  std::atomic<bool> is_complete;         // Those two are not being counted anew.
};

struct Dealings {
  Inventory inventory;
  std::atomic<Impasse> impasse;           // Of some set that this machine has a part in.
  std::atomic<bool> may_versions_lead;    // As in `MachineContext`.
  std::atomic<std::uint16_t> recoveries;  // Of the fleet record, as `written_after` counts them.
  // One above the last of `FleetRecord::ownerless_ids`, or 0 if there are none.
  std::atomic<std::uint32_t> ownerless_end;
};

}  // namespace hearsay
