// What an agent must remember, for as long as its machine is up, about who it saves state with.
#pragma once

#include <array>
#include <atomic>

#include "fleet/fleet.hpp"

namespace hearsay {

class MachineBits {
 public:
  [[nodiscard]] bool has(MachineId machine) const {
    return (words_[machine / 64].load() & bit(machine)) != 0;
  }
  void add(MachineId machine) {
    if (!has(machine)) words_[machine / 64].fetch_or(bit(machine));
  }
  void remove(MachineId machine) { words_[machine / 64].fetch_and(~bit(machine)); }

 private:
  static std::uint64_t bit(MachineId machine) { return std::uint64_t{1} << machine % 64; }

  std::array<std::atomic<std::uint64_t>, kMaxMachines / 64> words_;
};

struct Dealings {
  MachineBits shunned;  // Named in a pledge that may still stand.
  MachineBits met;      // Has sent a copy, an offer or a receipt since this machine booted.
};

}  // namespace hearsay
