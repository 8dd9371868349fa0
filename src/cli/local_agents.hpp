// The agents of a fleet whose machines are all this host, each as its own process.
#pragma once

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

 private:
  bool reload();
  bool await_running();
  void start_missing();
  void stop_retired();

  struct Started {
    std::optional<Process> child;
    bool reported = false;
    // Its run folder was there before, and a start that fails must not cost what is in it.
    bool keeps_folder = false;
  };

  LoadedFleet file_;
  os::FileVersion last_read_ = file_.version;
  Deadline retry_at_ = kNever;  // A failure may pass, as a lack of descriptors does.
  Finder finder_;
  bool quiet_;
  std::map<MachineId, Started> agents_;
};

}  // namespace hearsay::cli
