// What a simulated process holds of its computer's log room.
#pragma once

#include "client/log_access.hpp"
#include "sim/world/computer.hpp"

namespace hearsay::sim {

// Nothing until the agent has made the room, which this asks it to. The computer must have a view.
inline std::optional<LogAccess> visit_log_room(Computer& computer) {
  if (!computer.state_file) return std::nullopt;
  const auto call = [&computer, desks = computer.state_file] {
    Desks{desks->base(), {}}.header().log_calls.fetch_add(1);
    if (desks == computer.state_file) computer.wake_agent();
  };
  const std::shared_ptr<Mapping> file = computer.log_room_file;
  const auto room = file && file->size() != 0 ? LogRoom::at(file->base()) : std::nullopt;
  if (!room) {
    call();
    return std::nullopt;
  }
  const auto copy = [file](const std::byte* from, std::span<std::byte> into) {
    if (into.empty()) return;
    if (from >= file->base() + file->size() || file->is_hole(from)) {
      std::ranges::fill(into, std::byte{});
    } else {
      copy_bytes({from, into.size()}, into.data());
    }
  };
  return LogAccess{*room, call, copy};
}

}  // namespace hearsay::sim
