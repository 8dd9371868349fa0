#include "protocol/residents/send_limits.hpp"

namespace hearsay {

std::uint32_t SendLimits::extent(Resident& resident, std::uint32_t limit) const {
  const std::uint32_t extent = resident.mailbox.send_extent();
  // A worker that has gone cannot lower its extent. The next one reads the limit after its grant.
  const bool abandoned = extent > limit && resident.grant().phase != Phase::running &&
                         !host_.is_open(resident.id) && resident.outbox.untaken() == 0 &&
                         resident.outbox.listed().empty();
  return abandoned ? 0 : extent;
}

Result<> SendLimits::apply(Resident& resident, std::uint32_t limit, std::uint32_t reserved) {
  const Mailbox& mailbox = resident.mailbox;
  limit = std::min(limit, mailbox.send_ring());
  reserved = std::min(reserved, limit);
  Blocks& allocated = allocated_[resident.id];
  const bool rises = reserved > allocated.reserved;
  if (rises) {
    for (const std::span<std::byte> part : mailbox.send_memory(0, reserved)) {
      if (Result<> made = host_.allocate(part); !made) return made;
    }
  }
  allocated.reserved = reserved;
  if (mailbox.header->send_reserved.load() != reserved)
    mailbox.header->send_reserved.store(reserved);
  if (mailbox.header->send_limit.load() != limit) mailbox.header->send_limit.store(limit);
  const std::uint32_t needed = std::max(limit, extent(resident, limit));
  if (std::exchange(allocated.kept, needed) > needed || rises) {
    for (const std::span<std::byte> part :
         mailbox.send_memory(needed, mailbox.geometry.send_blocks))
      host_.release(part);
  }
  return {};
}

}  // namespace hearsay
