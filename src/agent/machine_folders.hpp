// A machine's two folders, held by one agent.
#pragma once

#include "fleet/fleet.hpp"
#include "os/bell.hpp"
#include "os/folders.hpp"
#include "os/lock.hpp"

namespace hearsay::agent {

// What needs no lock.
struct MachinePaths {
  os::RunFolder run;
  std::filesystem::path state;

  static MachinePaths of(const Fleet& fleet, const MachineEntry& machine) {
    return {{fleet.run_dir_of(machine)}, fleet.state_dir_of(machine)};
  }

  [[nodiscard]] std::filesystem::path state_lock_file() const { return state / "state.lock"; }
  // For a state folder that is not the one that the run folder goes with.
  [[nodiscard]] Error refuse_state_folder(std::string_view reason) const;
  // Changes whenever the run folder's contents may be left from another boot.
  [[nodiscard]] Result<std::uint64_t> boot_id() const;
  // The incarnation record. It waits for the disk. Empty if none was ever stored.
  [[nodiscard]] Result<std::string> read_record() const;
};

struct MachineFolders : MachinePaths {
  static constexpr std::string_view kCopiesName = "copies";
  static constexpr std::string_view kVerdictsName = "verdicts";

  os::LockFile run_lock;
  os::LockFile state_lock;
  os::Bell bell;

  // Makes the folders and locks them. Fails with `bad_config`, `name_in_use` or `io`.
  static Result<MachineFolders> take(const Fleet& fleet, const MachineEntry& machine);

  [[nodiscard]] std::filesystem::path spill_folder() const { return state / "spill"; }
  [[nodiscard]] std::filesystem::path copy_file() const { return state / kCopiesName; }
  // Has what agents have made of earlier fleet files.
  [[nodiscard]] std::filesystem::path verdicts_file() const { return state / kVerdictsName; }

  // Moves another fleet's record and copies into a folder of their own, which it returns, and this
  // fleet's back from any such folder. Their blocks would count as free. Fails with `io`.
  [[nodiscard]] Result<std::optional<std::filesystem::path>> switch_to(
      std::uint64_t fleet_id) const;

  // The incarnation record. It waits for the disk.
  [[nodiscard]] Result<> store_record(std::string_view record) const;
};

}  // namespace hearsay::agent
