// `hearsay upgrade`.
#include <fmt/format.h>

#include "agent/old_store.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"
#include "fleet/loaded_fleet.hpp"

namespace hearsay::cli {
namespace {

struct Options {
  std::string fleet;
  std::string machine;
  bool without_state = false;
};

Exit run(const Options& options) {
  const LoadedFleet loaded = must(LoadedFleet::load(options.fleet));
  const Fleet& fleet = loaded.fleet;
  const MachineEntry& machine = *must(loaded.machine(options.machine));
  const auto folders = must(agent::MachineFolders::take(fleet, machine));
  must(folders.switch_to(fleet.id));
  if (!agent::has_old_store(folders.run, fleet.id)) {
    if (!agent::needs_upgrade(must(folders.read_record()))) {
      fmt::print("The folders of {} need no upgrade.\n", machine.name);
      return Exit::ok;
    }
    if (!options.without_state) {
      throw Failure(Error{
          Errc::incompatible,
          fmt::format("version 0.2 kept published state only in {}, and it is gone from there. "
                      "To go on, add --without-state. What no other machine has is then lost, "
                      "unless you restore a snapshot",
                      folders.run.path.native())});
    }
  }
  const std::size_t count =
      must(agent::import_old_store(folders.run, folders.copy_file(), fleet.id));
  must(agent::upgrade_record(folders, fleet));
  fmt::print(
      "Moved {} of published state from memory to disk. Remove {}, and start the agent of {}.\n",
      counted(count, "version"), folders.run.path.native(), machine.name);
  return Exit::ok;
}

}  // namespace

void add_upgrade(CLI::App& app) {
  auto [command, options] =
      add_command(app, "upgrade", "Convert the folders that version 0.1 or 0.2 left", run);
  command.add_option("-m,--machine", options.machine, "The machine, whose agent is stopped")
      ->type_name("NAME")
      ->required();
  command.add_flag("--without-state", options.without_state,
                   "Go on even if the run folder, with its published state, is gone");
  command.footer("Example:\n  hearsay upgrade -m m0");
}

}  // namespace hearsay::cli
