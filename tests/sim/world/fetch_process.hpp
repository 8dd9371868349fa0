// A process on one computer that fetches published state through the real desks.
#pragma once

#include "client/fetcher.hpp"
#include "sim/world/computer.hpp"

namespace hearsay::sim {

class FetchProcess {
 public:
  // The computer must have a view. Its caller sees to it that no two use a desk at once.
  FetchProcess(Computer& computer, std::span<const WorkerId> subjects, Incarnation incarnation = 0,
               std::size_t first_desk = 0, std::size_t desk_count = 1)
      : computer_(computer),
        file_(computer.state_file),
        desks_{file_->base(), computer.view()->header->geometry.state},
        incarnation_(incarnation),
        fetcher_(desks_, subjects, incarnation) {
    for (std::size_t index = 0; index < desk_count; ++index) fetcher_.add_desk(first_desk + index);
  }

  std::optional<State> poll() {
    std::optional<State> state = fetcher_.poll();
    if (fetcher_.is_void()) {
      fetcher_ = Fetcher(desks_, fetcher_.unanswered(), incarnation_);
      fetcher_.add_desk(0);
    }
    if (fetcher_.take_ring() && !is_stranded()) computer_.wake_agent();
    return state;
  }
  [[nodiscard]] bool is_done() const { return fetcher_.left() == 0; }
  // The computer's shared memory has gone.
  [[nodiscard]] bool is_stranded() const { return computer_.state_file != file_; }

 private:
  Computer& computer_;
  std::shared_ptr<Mapping> file_;
  Desks desks_;
  Incarnation incarnation_;
  Fetcher fetcher_;
};

}  // namespace hearsay::sim
