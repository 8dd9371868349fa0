// What a seed decides before its run starts.
#pragma once

#include "sim/world/site.hpp"

namespace hearsay::sim {

// X(name, weight). Changes to the fleet file come last, from `add_worker` on. One with no weight
// strikes only where it is named.
#define HEARSAY_FAULTS(X)    \
  X(reset_links, 4)          \
  X(black_hole, 2)           \
  X(cut_pair, 3)             \
  X(isolate, 2)              \
  X(partition, 2)            \
  X(slow_link, 1)            \
  X(bottleneck, 2)           \
  X(kill_worker, 5)          \
  X(close_worker, 3)         \
  X(drain_worker, 2)         \
  X(pause_worker, 3)         \
  X(busy_worker, 2)          \
  X(stop_reading, 3)         \
  X(purge, 3)                \
  X(ignore_outcomes, 1)      \
  X(last_words, 0)           \
  X(flood, 2)                \
  X(tick_fast, 1)            \
  X(kill_agent, 3)           \
  X(doom_agent, 4)           \
  X(stop_agent, 2)           \
  X(hand_over, 0)            \
  X(pause_agent, 2)          \
  X(stall_agent, 0)          \
  X(pause_machine, 1)        \
  X(starve_agents, 2)        \
  X(throttle_third, 0)       \
  X(lose_packets, 0)         \
  X(power_loss, 3)           \
  X(blackout, 1)             \
  X(lose_most, 0)            \
  X(old_disk, 2)             \
  X(clone_machine, 1)        \
  X(slow_disk, 1)            \
  X(full_disk, 1)            \
  X(failing_sync, 1)         \
  X(damage_spill, 2)         \
  X(hung_disk, 1)            \
  X(lack_descriptors, 0)     \
  X(damage_copies, 1)        \
  X(read_errors, 1)          \
  X(rolling_reboot, 1)       \
  X(step_clock, 2)           \
  X(bad_fleet_file, 1)       \
  X(add_worker, 1)           \
  X(retire_worker, 1)        \
  X(replace_dead_machine, 0) \
  X(move_worker, 2)          \
  X(add_machine, 1)          \
  X(retire_machine, 1)       \
  X(change_witness, 1) X(replace_witness, 1) X(change_in_outage, 2) X(reshape, 0)

enum class Fault : std::uint8_t {
#define HEARSAY_NAME(name, weight) name,
  HEARSAY_FAULTS(HEARSAY_NAME)
#undef HEARSAY_NAME
};
std::string_view name(Fault fault);
std::map<std::string, Fault> faults_by_name();

struct Scenario {
  Fleet fleet;
  std::vector<WorkerId> spare_ids;  // For workers that are added later.
  NetworkShape network;
  Tuning tuning;
  // Wall clocks may step back. Incarnations are then promised to rise only while disks or other
  // machines remember them.
  bool clocks_go_back = false;

  Time duration = 0;  // Of the faults.
  Time fault_gap = 0;
  std::vector<Fault> faults;  // Each as often as its weight.
  bool takes_turns = false;   // As in `Orders`.
  bool uses_side_tracks = false;
  bool is_light = false;  // That or its resolution gives it fewer messages or events.
  Time send_gap = 0;      // Of a typical worker.

  [[nodiscard]] std::vector<WorkerId> all_ids() const;
  [[nodiscard]] std::string describe() const;
};

// What is given here replaces what the seed would pick.
struct Choices {
  std::vector<Fault> faults;
  std::optional<std::size_t> machines;
  bool late_stays = false;  // Every column begins one move before those.
};

// Unless `may_be_light`, it neither takes turns nor has a long resolution.
Scenario draw_scenario(std::uint64_t seed, const Choices& chosen, bool may_be_light);

}  // namespace hearsay::sim
