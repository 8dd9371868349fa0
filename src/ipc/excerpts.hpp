// The top of one machine's part of a column of the matrix. It proves as much about a subject's
// holders there as all of that machine's rows would, and those may not fit.
#pragma once

#include <array>
#include <hearsay/answers.hpp>

#include "base/time.hpp"

namespace hearsay {

struct Excerpt {
  static constexpr std::size_t kCapacity = 8;

  struct Entry {
    Stamp stamp;
    Incarnation incarnation = 0;  // The holder's; 0 marks a free place.
    WorkerId worker = 0;
  };

  Time as_of = kLongAgo;
  std::uint64_t machine_epoch = 0;  // 0 if the place has never been used.
  WorkerId subject = 0;
  MachineId machine = 0;
  // The highest stamps first. No worker that ran there knew more than the last, unless it is here.
  std::array<Entry, kCapacity> entries{};
};

inline constexpr std::size_t kExcerpts = 32;

}  // namespace hearsay
