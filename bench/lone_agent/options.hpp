// What a run of the instrument is to be.
#pragma once

#include <array>
#include <optional>

#include "agent/tuning_overrides.hpp"
#include "bench/load/failure.hpp"
#include "bench/load/random.hpp"

namespace hearsay::lone {

using bench::Failure;
using bench::must;
using bench::Random;

// The script follows the same overrides as the agent.
inline Tuning tuning_in_force() {
  const char* overrides = secure_getenv(agent::kTuningVariable);
  return must(agent::parse_tuning(overrides != nullptr ? overrides : ""));
}

// The machine of the real agent: the first that is no witness.
inline constexpr MachineId kReal = 5;

// Something for the script to do wrong, which shows that a check can fail.
enum class Fault : std::uint8_t {
  none,
  mute,
  lose_in,
  lose_out,
  give_up,
  garble,
  overstate,
  lose_relayed,
  no_claims,
  no_rows
};
inline constexpr std::array kFaultNames{"none",      "mute",   "lose-in",   "lose-out",
                                        "give-up",   "garble", "overstate", "lose-relayed",
                                        "no-claims", "no-rows"};

enum class Role : std::uint8_t { script, agent, workers };
inline constexpr std::array kRoleNames{"script", "agent", "workers"};

struct Options {
  std::size_t machines = 500;
  std::size_t workers_each = 8;
  double rate = 2000;  // Messages a second from each worker.
  double churn = 0;    // The percentage of the scripted workers that start each second.
  double ticks = 0;    // A second, from each scripted worker.
  double quiet = 0;    // The percentage of the scripted workers that have no events of their own.
  double asks = 0;     // Questions a second from each real worker, about the row of a receiver.
  // One here and one on a scripted machine each keep asking `freshest` about every worker.
  bool has_coordinators = false;
  // How long a message takes between two scripted workers. Unset: by the grid's dimensions.
  std::optional<unsigned> wait_ms;
  std::optional<unsigned> resolution_ms;
  std::optional<unsigned> agent_mib;
  unsigned warmup = 10;  // These four are in seconds.
  unsigned seconds = 16;
  unsigned idle = 8;
  unsigned silence = 1;
  std::vector<unsigned> cores;  // The real machine's. Empty: any.
  std::uint64_t seed = 1;
  bool skips_profile = false;
  Fault fault = Fault::none;
  std::vector<Role> paused;  // They take turns to be stopped, while the load is measured.
  unsigned pause_ms = 1000;

  [[nodiscard]] std::size_t workers() const { return machines * workers_each; }
  // Workers are dealt to the machines in turn, and the real ones never move.
  [[nodiscard]] bool is_real(std::size_t worker) const { return worker % machines == kReal; }
  [[nodiscard]] std::size_t place_of(WorkerId real) const { return real / machines; }
  [[nodiscard]] WorkerId real_worker(std::size_t place) const {
    return static_cast<WorkerId>(kReal + place * machines);
  }
};

}  // namespace hearsay::lone
