// What shared memory has of the sets of machines that keep published state.
#pragma once

#include <array>
#include <atomic>
#include <hearsay/state.hpp>

namespace hearsay {

// What this machine has vouched for in one worker's set.
struct SetMark {
  static constexpr std::uint64_t kTermLimit = std::uint64_t{1} << 61;

  std::uint64_t term : 61 = 0;        // The latest in which it has acted.
  std::uint64_t is_sealed : 1 = 0;    // It gives no more receipts in that term.
  std::uint64_t is_promised : 1 = 0;  // It has taken the copies for the set that follows.
  std::uint64_t is_whole : 1 = 0;     // It has lost and dropped nothing since it last took them.
};

// Why a fetch is unsure or a save waits, and the first few machines that could end that.
struct alignas(8) Impasse {
  StateObstacle obstacle{};
  std::uint8_t count = 0;
  std::array<MachineId, 3> awaited{};

  static Impasse of(StateObstacle obstacle, const auto& machines) {
    Impasse impasse{obstacle};
    for (const MachineId machine : machines) {
      if (impasse.count < impasse.awaited.size()) impasse.awaited[impasse.count++] = machine;
    }
    return impasse;
  }
  [[nodiscard]] std::vector<MachineId> machines() const {
    return {awaited.begin(), awaited.begin() + std::min<std::size_t>(count, awaited.size())};
  }
  [[nodiscard]] std::string describe(const auto& name_of) const {
    std::string names;
    for (const MachineId machine : machines())
      names += (names.empty() ? " (" : ", ") + name_of(machine);
    return std::string(explain(obstacle)) + (names.empty() ? "" : names + ")");
  }
  bool operator==(const Impasse&) const = default;
  explicit operator bool() const { return obstacle != StateObstacle::none; }
};
static_assert(std::atomic<SetMark>::is_always_lock_free &&
              std::atomic<Impasse>::is_always_lock_free);

}  // namespace hearsay
