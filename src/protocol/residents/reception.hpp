// What is kept with each resident about the channels to it and from it.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

// What a receiver's side says about a binding.
enum class Reception : std::uint8_t {
  open,
  retry,     // Messages were turned away, and must be sent again.
  stopping,  // It will accept no more, but is still reading.
  ended,     // It will read no more, so its marks are final.
  forgotten  // Nothing can be said beyond what was confirmed.
};

// Who is to be told about one sender's channel to this worker.
struct Correspondent {
  Binding binding = 0;
  MachineId machine = 0;
  bool owed = false;
  bool turned_away = false;  // Since the last status.
  // For a contact that waits to be folded: a sum that each message changes, and since which tick.
  std::uint16_t traffic = 0;
  std::uint16_t quiet_since = 0;
};

}  // namespace hearsay
