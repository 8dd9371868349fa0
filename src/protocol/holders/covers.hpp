// Which canvasses this machine's answers may rest on.
//
// A clerk asks the machines that it finds alive, which are its cover. Another machine may find more
// alive, as when a cut heals, and then trusts none of that clerk's canvasses until one has asked
// those too.
#pragma once

#include "protocol/liveness/roster.hpp"

namespace hearsay {

// A set of machines that takes memory only for the ids in use.
class MachineMask {
 public:
  [[nodiscard]] bool has(std::size_t machine) const {
    return (word(machine / 64) & bit_of(machine)) != 0;
  }
  void add(std::size_t machine) {
    words_.resize(std::max(words_.size(), machine / 64 + 1));
    words_[machine / 64] |= bit_of(machine);
  }
  void remove(std::size_t machine) {
    if (has(machine)) words_[machine / 64] &= ~bit_of(machine);
  }
  [[nodiscard]] bool includes(const MachineMask& other) const {
    for (std::size_t index = 0; index < other.words_.size(); ++index) {
      if ((other.words_[index] & ~word(index)) != 0) return false;
    }
    return true;
  }
  [[nodiscard]] std::size_t size() const {
    std::size_t count = 0;
    for (const std::uint64_t bits : words_) count += std::popcount(bits);
    return count;
  }
  [[nodiscard]] std::uint64_t word(std::size_t index) const {
    return index < words_.size() ? words_[index] : 0;
  }
  // Those that `other` lacks.
  template <class Visit>
  void for_each_beyond(const MachineMask& other, Visit visit) const {
    for (std::size_t index = 0; index < words_.size(); ++index) {
      for_each_bit(words_[index] & ~other.word(index),
                   [&](std::size_t bit) { visit(static_cast<MachineId>(index * 64 + bit)); });
    }
  }

  void put(Buffer& out) const {
    out.varint(words_.size());
    for (const std::uint64_t word : words_) out.fixed(word);
  }
  void take(Reader& in) {
    words_.resize(in.below(blocks_for(kMaxMachines) + 1));
    for (std::uint64_t& word : words_) word = in.fixed<std::uint64_t>();
  }

 private:
  std::vector<std::uint64_t> words_;
};

inline constexpr Time kLongestCanvass = 4 * kSecond;

// Within an edition it only shrinks, so it holds for every canvass of that edition.
struct Cover {
  std::uint64_t edition = 0;
  MachineMask machines;
};

class Covers {
 public:
  Covers(const Context& context, const Roster& roster);

  // Call each tick and when the roster has changed. Soon after it was last needed, it trusts
  // nothing and costs nothing.
  void review(bool is_needed);
  void take(MachineId clerk, const Cover& cover);
  // For `Canvassed::cover`, or 0 if that clerk has told of none.
  [[nodiscard]] Time name_of_latest(MachineId clerk) const {
    return clerk < clerks_.size() ? clerks_[clerk][0].name : 0;
  }
  // If not, no canvass by that clerk stays trusted when a worker of the machine comes back.
  [[nodiscard]] bool has(MachineId clerk, MachineId machine) const {
    return clerk < clerks_.size() && clerks_[clerk][0].cover.machines.has(machine);
  }
  // The machines with a worker that counts as alive.
  [[nodiscard]] const MachineMask& living() const { return living_; }

 private:
  struct Known {
    Cover cover;
    Time name = 0;
  };

  void publish(MachineId clerk) const;

  const Context& context_;
  const Roster& roster_;
  std::vector<std::array<Known, 2>> clerks_;  // The latest edition, and the one before.
  MachineMask living_;
  MachineMask counted_;
  Time needed_at_ = kLongAgo;
};

}  // namespace hearsay
