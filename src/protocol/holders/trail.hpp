// What an agent remembers of how far one of its own workers has got, and where that has gone.
#pragma once

#include "ipc/standings.hpp"

namespace hearsay {

struct Trail {
  // The worker had got no further by then.
  struct Step {
    std::uint64_t event = 0;
    std::uint64_t sends = 0;
    Time at = kLongAgo;
  };

  // Of its newest message that has left.
  MachineId machine = 0;
  WorkerId receiver = 0;
  std::uint8_t lane = 0;
  bool is_nominated = true;
  bool is_watched = false;  // Some machine follows the worker.
  bool is_keen = false;     // As in `Wish`.
  Stamp stamp;
  std::uint64_t send_count = 0;
  Time left_at = kLongAgo;
  Time stamp_left_at = kLongAgo;  // When the first with that stamp left.
  // No sooner does a message with a new stamp nominate its receiver, or any message.
  Time nominate_news_at = 0;
  Time nominate_at = 0;
  Stamp nominated_stamp;

  Incarnation incarnation = 0;  // Whose steps these are.
  std::array<Step, 16> steps;   // The latest first.
  Incarnation ended = 0;        // Its predecessor, until the standings have that one's last step.
  Step end;

  // The latest that it was at `value` or below.
  [[nodiscard]] Ceiling ceiling(std::uint64_t Step::*part, std::uint64_t value) const {
    const auto* step =
        std::ranges::find_if(steps, [&](const Step& one) { return one.*part <= value; });
    return step != steps.end() ? Ceiling{step->*part, step->at} : Ceiling{};
  }
};

}  // namespace hearsay
