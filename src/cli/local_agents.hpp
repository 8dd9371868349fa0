// The agents of a fleet whose machines are all this host, each as its own process.
#pragma once

#include <deque>
#include <map>

#include "cli/view.hpp"
#include "fleet/loaded_fleet.hpp"
#include "spawn/process.hpp"

namespace hearsay::cli {

class LocalAgents {
 public:
  // With `quiet`, the agents log only errors.
  LocalAgents(const std::filesystem::path& file, bool quiet)
      : file_(must(LoadedFleet::load(file))), finder_(must(Finder::at(file))), quiet_(quiet) {}
  // Stops the agents and deletes their shared memory. Their records on disk stay.
  ~LocalAgents();

  // Returns once every agent is running, or false if the user asked to stop before that.
  bool start();
  // Reports agents that have exited, starts those of machines added to the fleet file and stops
  // those of retired ones once that is safe. Returns how many are left.
  std::size_t supervise();
  // Has `supervise` hand each agent in turn over to the program that is now installed.
  void upgrade();

 private:
  bool reload();
  bool await_running();
  void start_missing();
  void stop_retired();
  void go_on_upgrading();
  [[nodiscard]] std::unique_ptr<Process> spawn(const MachineEntry& machine, bool stands_by) const;

  struct Started {
    std::unique_ptr<Process> child;
    bool reported = false;
    // Its run folder was there before, and a start that fails must not cost what is in it.
    bool keeps_folder = false;
  };

  LoadedFleet file_;
  os::FileVersion last_read_ = file_.version;
  Deadline retry_at_ = kNever;  // A failure may pass, as a lack of descriptors does.
  Finder finder_;
  bool quiet_;
  // Once the file has been replaced, the kernel calls it deleted.
  std::filesystem::path program_ = this_program();
  std::map<MachineId, Started> agents_;
  std::deque<MachineId> to_upgrade_;
  std::unique_ptr<Process> standby_;  // For the first of those, until its agent has ended.
  bool has_handed_over_ = false;      // Likewise, from then on.
};

}  // namespace hearsay::cli
