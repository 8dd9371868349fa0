// The leader's decisions: when the run starts, when it is finished, and whose results to wait for.
// No I/O.
#pragma once

#include "bench/control/wire.hpp"

namespace hearsay::bench {

class Barrier {
 public:
  // At `start_by` the run starts without the machines that have not opened their workers.
  Barrier(const Plan& plan, Ticket ticket, Deadline start_by, Duration drain_time);

  Reply answer(const Probe& probe, Clock::time_point now);
  void advance(Clock::time_point now);
  void reported(MachineId machine) { machines_[machine].reported = true; }

  [[nodiscard]] bool started() const { return reply_.epoch != Clock::time_point{}; }
  // No more results are to be expected.
  [[nodiscard]] bool over(Clock::time_point now) const;
  // The machines that have got this far.
  [[nodiscard]] std::size_t count(Progress progress) const;

 private:
  struct Machine {
    Progress progress = Progress::starting;
    Clock::time_point heard = Clock::time_point::min();
    bool expected = false;  // It was alive when the run finished.
    bool reported = false;
  };

  void notice_outage(Clock::time_point now);
  [[nodiscard]] bool in_outage() const;

  std::vector<Machine> machines_;
  std::optional<MachineId> sentinel_;
  Duration length_;
  Deadline start_by_;
  Duration drain_time_;
  Reply reply_;
  Clock::time_point finished_at_;
};

}  // namespace hearsay::bench
