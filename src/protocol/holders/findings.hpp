// What a canvass has found so far about one subject. It reaches the view once all have answered.
#pragma once

#include "ipc/standings.hpp"

namespace hearsay {

struct Findings {
  // As in `Proof`.
  struct Floors {
    std::uint64_t floor = kNoFloor;
    std::uint64_t away_floor = 0;
  };
  struct Part {
    Floors events;
    Floors sends;
  };

  Omissions omissions;
  std::array<Part, kGenerations> parts;  // In the order of the subject's generations.
};

}  // namespace hearsay
