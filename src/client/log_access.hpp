// What a client holds of the log room. No I/O but through its two functions.
#pragma once

#include <functional>
#include <hearsay/types.hpp>

#include "ipc/log_room.hpp"

namespace hearsay {

struct LogAccess {
  LogRoom room;
  // Raises `DesksHeader::log_calls`, and rings the agent's bell.
  std::function<void()> call;
  // Copies from a desk's area, which the agent may free at any time. What it has freed is zeros.
  std::function<void(const std::byte* from, std::span<std::byte> into)> copy;
};

// Of a ring: no later commit of its run can be saved.
inline bool is_for_good(LogTrouble trouble) { return trouble >= LogTrouble::pages_lost; }
// What that means to a program.
Error error_of(LogTrouble trouble);

}  // namespace hearsay
