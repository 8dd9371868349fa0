// What a client holds of the log room. No I/O but through its two functions.
#pragma once

#include <functional>
#include <hearsay/types.hpp>
#include <memory>

#include "ipc/log_room.hpp"

namespace hearsay {

struct LogAccess {
  LogRoom room;
  // Raises `DesksHeader::log_calls`, and rings the agent's bell.
  std::function<void()> call;
  // Copies from a desk's area, which the agent may free at any time. What it has freed is zeros.
  std::function<void(const std::byte* from, std::span<std::byte> into)> copy;
  // A writer's own, if only the room's header is mapped at its base.
  std::shared_ptr<std::byte> ring_area = {};

  [[nodiscard]] std::byte* ring_page(std::size_t ring, PageNumber page) const {
    std::byte* const in_room = room.ring_page(ring, page).data();
    return ring_area ? ring_area.get() + (in_room - room.ring_area(ring).data()) : in_room;
  }
};

// Of a ring: no later commit of its run can be saved.
inline bool is_for_good(LogTrouble trouble) { return trouble >= LogTrouble::pages_lost; }
// What that means to a program.
Error error_of(LogTrouble trouble);

}  // namespace hearsay
