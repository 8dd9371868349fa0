// What a worker records so that the coordinator's answers can be checked after the run.
#pragma once

#include "bench/load/endpoint.hpp"
#include "bench/load/stage.hpp"

namespace hearsay::bench {

// How long before a busy worker's end it is all but sure to have sent something.
Duration last_stretch(const Plan& plan);

class Diary {
 public:
  Diary(Stage& stage, Endpoint& endpoint, WorkerId self);

  // After each accepted send to a healthy worker.
  void sent(RunTime now) {
    if (traced_) trace(now);
  }
  // For each message from a faulted worker.
  void read(const Message& message, RunTime intended, RunTime now);
  // Every 100 ms.
  void record_row();

 private:
  void trace(RunTime now);

  Stage& stage_;
  Endpoint& endpoint_;
  WorkerId self_;
  bool traced_;
  std::vector<Note> notes_;  // Not yet on the board.
  std::vector<WorkerId> columns_;
  Stamp last_sent_;
};

}  // namespace hearsay::bench
