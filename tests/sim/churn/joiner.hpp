// What `open` with `join` does, one step at a time.
#pragma once

#include "ipc/applications.hpp"
#include "sim/world/worker_process.hpp"

namespace hearsay::sim {

class Joiner {
 public:
  Joiner(std::string worker_name, Computer& host, Confirm confirm = Confirm::one_at_a_time)
      : name(std::move(worker_name)), computer(&host), confirm_(confirm) {}

  // Call these two in turn, until both say that they are done.
  bool take_seat();
  bool try_open();
  // Ends the process, however far it has come.
  void end();
  // Nothing until the agent has ruled.
  std::optional<Result<>> apply(const ApplicationForm& form);

  // Null until it has a seat.
  [[nodiscard]] WorkerProcess* process() const { return process_.get(); }
  [[nodiscard]] WorkerId opens_as() const { return opens_as_; }
  // Whether the shared memory that it has opened is still its computer's.
  [[nodiscard]] bool is_at_home() const {
    return computer->view() && process_->view().header == computer->view()->header;
  }

  const std::string name;
  Computer* computer;       // Change it only after `end`.
  bool takes_over = false;  // Until it has opened.

 private:
  [[nodiscard]] const WorkerEntry* entry_here() const;

  Confirm confirm_;
  std::shared_ptr<Mapping> board_;
  std::optional<Application> application_;
  std::unique_ptr<WorkerProcess> process_;
  WorkerId opens_as_ = 0;
};

}  // namespace hearsay::sim
