// An operator's mistakes, which a running fleet must shrug off.
#include "driver/faults.hpp"
#include "fleet/files.hpp"
#include "fleet/save.hpp"

namespace hearsay::chaos {

namespace fs = std::filesystem;

void Faults::start_clone() {
  if (clone_) return;
  const MachineId machine = any_machine();
  log(fmt::format("clone machine {}", machine));
  run_clone(machine, any_duration());
}

// The others take the clone for the machine. The cut ends before or after the clone does, and the
// original may then have to stop and start again with higher numbers.
void Faults::clone_across_cut() {
  using namespace std::chrono_literals;
  const MachineId machine = any_machine();
  if (clone_ || !fs::exists(fleet_.host(machine).state_folder() / "incarnations")) return;
  const Duration life = 1500ms + any_duration() / 2;
  const Duration cut = 1500ms + any_duration() / 2;
  log(fmt::format("cut off machine {} for {} ms, and clone it for {} ms", machine, cut / 1ms,
                  life / 1ms));
  for (const auto& [other, host] : fleet_.hosts()) {
    break_for(cut, machine, other, {.blocked = true});
    break_for(cut, other, machine, {.blocked = true});
  }
  fleet_.host(machine).agent().may_be_superseded = true;
  // The original needs a moment to learn of the clone, and to start again.
  replaced_.emplace(machine, Span{wall_now(), wall_now() + (std::max(life, cut) + 2s) / 1us});
  run_clone(machine, life);
}

// It has a copy of the machine's disk, and its own port and shared memory.
void Faults::run_clone(MachineId machine, Duration duration) {
  Fleet copy = fleet_.fleet();
  copy.machines[machine].listen = fleet_.reserve_address();
  copy.run_dir /= "clone";
  copy.state_dir = fleet_.folder() / "clone";
  const MachineEntry& entry = copy.machines[machine];
  fs::create_directories(copy.state_dir_of(entry));
  fs::copy_file(fleet_.host(machine).state_folder() / "incarnations",
                copy.state_dir_of(entry) / "incarnations");
  const fs::path file = copy.state_dir / "fleet.toml";
  test::must(save_fleet(copy, file, Outlasts::process));
  clone_.emplace(
      std::vector<std::string>{sibling_program("hearsay"), "agent", "-f", file, "-m", entry.name},
      ProcessOptions{.log = fleet_.record() / "clones.log"});
  planned_.emplace(Clock::now() + duration, [this, copy] {
    clone_.reset();
    fs::remove_all(copy.run_dir);
    fs::remove_all(copy.state_dir);
  });
}

void Faults::ship_bad_file() {
  const MachineId machine = any_machine();
  const std::string good = format_fleet(fleet_.fleet(), fleet_.file_of(machine));
  std::string deep_key;
  for (int part = 0; part < 200'000; ++part) deep_key += "a.";
  const std::array files{deep_key + "a = 1\n", good.substr(0, good.find("[workers]") + 3),
                         good.substr(0, good.rfind('\n', good.size() - 2)), good + good};
  const std::size_t kind = below(files.size());
  log(fmt::format("give machine {} bad fleet file {}", machine, kind));
  test::must(
      write_config(fleet_.file_of(machine), files.at(kind), Readers::anyone, Outlasts::process));
  planned_.emplace(Clock::now() + any_duration(), [this, machine] { fleet_.publish(machine); });
}

}  // namespace hearsay::chaos
