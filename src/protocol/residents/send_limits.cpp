#include "protocol/residents/send_limits.hpp"

namespace hearsay {

// A worker that has gone cannot lower its extent. The next one reads it only after its permit.
bool SendLimits::is_abandoned(Resident& resident) const {
  return resident.permit().phase != Phase::running && !host_.is_open(resident.id) &&
         resident.ordinary.outbox.untaken() == 0 && resident.ordinary.outbox.listed().empty();
}

std::uint32_t SendLimits::extent(Resident& resident, std::uint32_t limit) const {
  const Mailbox& mailbox = resident.mailbox;
  // In this order, since the worker raises its extent before it clears the other.
  const std::uint32_t growth = mailbox.port->send_growth.load();
  const std::uint32_t extent =
      std::max(mailbox.send_extent(), std::min(growth, mailbox.geometry.send_blocks));
  return extent > limit && is_abandoned(resident) ? 0 : extent;
}

Result<> SendLimits::apply(Resident& resident, std::uint32_t limit, std::uint32_t reserved) {
  const Mailbox& mailbox = resident.mailbox;
  PortHeader& header = *mailbox.port;
  limit = std::min(limit, mailbox.send_ring());
  reserved = std::min(reserved, limit);
  Blocks& allocated = allocated_[resident.id];
  const bool rises = reserved > allocated.reserved;
  for (const std::span<std::byte> part : mailbox.send_memory(0, reserved)) {
    Result<> made = rises ? host_.allocate(part) : Result<>();
    if (made) continue;
    // A buffer that works already keeps its size until there is room.
    if (header.send_reserved.load() == 0) return made;
    reserved = std::min(reserved, header.send_reserved.load());
    break;
  }
  allocated.reserved = reserved;
  if (header.send_reserved.load() != reserved) header.send_reserved.store(reserved);
  if (header.send_limit.load() != limit) header.send_limit.store(limit);
  const std::uint32_t in_use = extent(resident, limit);
  // Whoever takes the mailbox over reads the tickets below its extent, so those must stay.
  if (in_use == 0 && resident.permit().phase != Phase::running && mailbox.send_extent() > limit)
    header.send_extent.store(limit);
  const std::uint32_t needed = std::max(limit, in_use);
  if (std::exchange(allocated.kept, needed) > needed || rises) {
    for (const std::span<std::byte> part :
         mailbox.send_memory(needed, mailbox.geometry.send_blocks))
      host_.release(part);
  }
  return {};
}

}  // namespace hearsay
