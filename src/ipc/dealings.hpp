// What an agent must remember about saved state for as long as its machine is up.
#pragma once

#include <array>
#include <atomic>
#include <bit>

#include "fleet/fleet.hpp"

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
  void clear() {
    for (std::atomic<std::uint64_t>& word : words_) word.store(0);
  }
  template <class Visit>
  void for_each(Visit visit) const {
    for (std::size_t index = 0; index < words_.size(); ++index) {
      for (std::uint64_t word = words_[index].load(); word != 0; word &= word - 1)
        visit(64 * index + static_cast<std::size_t>(std::countr_zero(word)));
    }
  }

 private:
  static std::uint64_t bit(std::size_t index) { return std::uint64_t{1} << index % 64; }

  std::array<std::atomic<std::uint64_t>, Size / 64> words_;
};
using MachineBits = SharedBits<kMaxMachines>;

// What the file of copies must hold. An agent that finds all of it there has lost nothing by
// restarting. One that dies while it changes this only leaves its successor to catch up.
struct Inventory {
  static constexpr std::size_t kBlocks = 65536;

  SharedBits<kBlocks> first_blocks;      // Of the synced versions, modulo its size.
  std::atomic<std::uint64_t> label_sum;  // Of their labels' hashes.
  std::atomic<std::uint64_t> whole_sum;  // Of the workers of which it has every saved version.
  std::atomic<std::uint64_t> run_sum;    // Of the eras of the last runs in the incarnation record.
  std::atomic<bool> is_caught_up;
  std::atomic<bool>
      has_forgotten;  // The record came back with less, and it has not caught up since.
};

// See protocol/state/leavers.hpp.
struct LeaverBits {
  MachineBits left;
  MachineBits back;     // Of those: it, or a pledge that named it, may have been in use since.
  MachineBits booted;   // Of those: it has booted since.
  MachineBits pledged;  // Its pledge names all of those, so it joins them if it goes.
  MachineBits touched;  // What would have made it `back` has happened since this machine settled.
  // Hashes of the boots that those were last known to be in.
  std::atomic<std::uint64_t> boots_of_left;
  std::atomic<std::uint64_t> boots_of_pledged;
};

struct Dealings {
  MachineBits shunned;  // Named in a pledge that may still stand.
  MachineBits met;      // Has sent a copy, an offer or a receipt since this machine booted.
  // Has booted since this machine could last rule out a clone, so it may have forgotten one.
  MachineBits newcomers;
  Inventory inventory;
  LeaverBits leavers;
  std::atomic<bool> is_boot_known;         // Enough machines have taken notice of this boot.
  std::atomic<bool> may_versions_lead;     // As in `MachineContext`.
  std::atomic<std::uint64_t> known_moves;  // The sum of the moves that enough have taken notice of.
};

// Whether enough machines know of a boot while so many do not. A clone's original would be one more
// on the far side.
constexpr bool do_most_know_boot(std::size_t lacking, std::size_t members) {
  return lacking == 0 || 2 * (lacking + 1) <= members;
}

}  // namespace hearsay
