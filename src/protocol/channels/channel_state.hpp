// What the channels keep for each resident. It is stored there so that the two end together, and
// this header depends on nothing else in its folder.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

// What a receiver's side says about a binding.
enum class Reception : std::uint8_t {
  open,
  retry,     // Messages were turned away, and there is room again.
  full,      // Messages were turned away.
  stopping,  // It will accept no more, but is still reading.
  ended,     // It will read no more, so its marks are final.
  forgotten  // Nothing can be said beyond what was confirmed.
};

// Where a sender stands whose messages were turned away.
enum class Retry : std::uint8_t { none, waiting, invited };

// Who is to be told about one sender's channel to this worker.
struct Correspondent {
  Binding binding = 0;
  MachineId machine = 0;
  bool owed = false;
  bool satisfied = false;  // The last status left the sender nothing to wait for.
  Retry retry = Retry::none;
};

// A sender's newest message, and the newest whose receiver was nominated.
struct Trail {
  MachineId machine = 0;
  Stamp stamp;
  std::uint64_t send_count = 0;
  Time left_at = 0;
  Stamp nominated_stamp;
  Time nominated_at = 0;
  bool nominated = true;
};

}  // namespace hearsay
