// One real host's part in the benchmark's churn. Every host works the same plan out from the seed,
// so they need not talk, and a supervisor that starts again goes through what it has missed.
#pragma once

#include <list>

#include "bench/load/roster.hpp"
#include "driver/host.hpp"

namespace hearsay::chaos {

class ChurnedHost {
 public:
  // Only the plan's churn and its `seconds` count. It begins at `from`.
  ChurnedHost(HostOptions options, bench::Plan plan, Micros from);

  // Does what is due.
  void step();
  // Notes a machine that was to leave, and has not.
  void finish();

  // Its machine of the fleet file, and then any that has replaced that.
  std::list<Host> machines;

 private:
  void at(bench::RunTime time, std::function<void()> action);
  void schedule(const bench::Plan& plan);
  void note_reassigned(WorkerId worker, bool retires = false);
  void end_worker(WorkerId worker, int signal);
  void restart(const bench::Fault& fault);
  void replace(bool is_sudden);

  HostOptions options_;
  Fleet fleet_;
  MachineId self_ = 0;
  Micros from_;
  std::multimap<Micros, std::function<void()>> agenda_;
};

}  // namespace hearsay::chaos
