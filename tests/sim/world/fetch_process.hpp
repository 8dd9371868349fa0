// A process on one computer that fetches published state through the real desks.
#pragma once

#include "client/fetcher.hpp"
#include "sim/world/computer.hpp"

namespace hearsay::sim {

class FetchProcess {
 public:
  // The computer must have a view. To destroy it early is to kill it.
  FetchProcess(Computer& computer, std::span<const WorkerId> subjects, Incarnation incarnation = 0,
               bool with_bytes = true)
      : computer_(computer),
        file_(computer.state_file),
        fetcher_({file_->base(), computer.view()->header->geometry.state},
                 {subjects, incarnation, with_bytes}) {}

  std::optional<State> poll() {
    std::optional<State> state = fetcher_.poll(computer_.now());
    if (fetcher_.take_ring() && !is_stranded()) computer_.wake_agent();
    if (state && keeps_all_as_logs()) restore_state(computer_, *state);
    return state;
  }
  [[nodiscard]] bool is_done() const { return fetcher_.left() == 0; }
  // The computer's shared memory has gone.
  [[nodiscard]] bool is_stranded() const { return computer_.state_file != file_; }

 private:
  Computer& computer_;
  std::shared_ptr<Mapping> file_;
  Fetcher fetcher_;
};

}  // namespace hearsay::sim
