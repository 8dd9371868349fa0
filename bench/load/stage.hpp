#pragma once

#include "bench/load/board.hpp"
#include "bench/load/payload.hpp"
#include "bench/load/roster.hpp"

namespace hearsay::bench {

// What every process of a host inherits from it.
struct Stage {
  Stage(Plan run_plan, bool system_tracks, Duration system_drain_time = std::chrono::seconds(10))
      : plan(std::move(run_plan)),
        tracks(system_tracks),
        drain_time(system_drain_time),
        roster(plan),
        pool(plan),
        board(plan) {}

  // Valid once the run has started.
  [[nodiscard]] bool faulted(WorkerId worker) const {
    return roster.faulted[worker] || board.absent(plan.machine_of[worker]);
  }

  // Workers close then, which fails whatever is still under way.
  [[nodiscard]] RunTime last_deadline() const { return board.end() + drain_time; }

  const Plan plan;
  const bool tracks;  // The system under test has knowledge and outcomes to check.
  const Duration drain_time;
  const Roster roster;
  const PayloadPool pool;
  Board board;
};

}  // namespace hearsay::bench
