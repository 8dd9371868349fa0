#include "client/room_visit.hpp"

#include <fmt/core.h>

#include "client/log_owner.hpp"

namespace hearsay {

Result<std::unique_ptr<RoomVisit>> RoomVisit::begin(Queries& handle) {
  Result<MappedView> view = LogOwner::check_in(handle);
  if (!view) return fail(view.error());
  std::shared_ptr<const void> ticket = LogOwner::take_ticket(handle);
  // The handle keeps one itself.
  if (std::cmp_greater(ticket.use_count() - 1, LogStream::kMostOpen)) {
    return fail(Errc::no_room, fmt::format("a handle has at most {} logs open: close one first",
                                           LogStream::kMostOpen));
  }
  Result<os::Mapping> desks = view->map_desks();
  if (!desks) return fail(desks.error());
  Result<os::Bell> bell = os::Bell::open(view->site().folder.agent_bell());
  if (!bell) return fail(bell.error());
  return std::make_unique<RoomVisit>(handle, std::move(ticket), std::move(*view), std::move(*desks),
                                     std::move(*bell));
}

Result<> RoomVisit::try_map_room() {
  if (room_) return {};
  // All the areas would take 132 MiB of addresses. A reader copies from the file itself.
  auto room = os::Mapping::open(view_.site().folder.log_room(), os::Mapping::Access::write,
                                LogRoom::kHeaderBytes);
  // It is shared with other users just after it is made.
  if (!room && errno != ENOENT && errno != EACCES) return fail(room.error());
  const std::optional<LogRoom> parts =
      room && room->size() >= LogRoom::kHeaderBytes ? LogRoom::at(room->data()) : std::nullopt;
  if (!parts) {
    call();
    return fail(Errc::empty,
                "the agent has made no room for logs: it may be stopped, waiting for "
                "witnesses, or too old");
  }
  parts_ = *parts;
  room_ = std::make_shared<os::Mapping>(std::move(*room));
  return {};
}

LogAccess RoomVisit::access() const {
  return {parts_, [this] { call(); },
          [this](const std::byte* from, std::span<std::byte> into) { room_->read(from, into); }};
}

Result<LogAccess> RoomVisit::access_to_ring(std::size_t ring) const {
  const std::span<std::byte> area = parts_.ring_area(ring);
  return room_->map_part(area.data() - parts_.base, area.size()).map([&](auto mapped) {
    LogAccess writers = access();
    writers.ring_area = std::move(mapped);
    return writers;
  });
}

Result<> RoomVisit::check_in() const {
  return LogOwner::check_in(handle_).and_then([&](const MappedView& now) -> Result<> {
    if (now.view().header == view().header) return {};
    return fail(Errc::io, "this machine's shared memory was made afresh: open the log again");
  });
}

WaitLimit RoomVisit::limit_at(Deadline deadline, Time now) const {
  return {deadline, LogOwner::are_waits_short(handle_), now};
}

void RoomVisit::call() const {
  header().log_calls.fetch_add(1);
  bell_.ring();
}

}  // namespace hearsay
