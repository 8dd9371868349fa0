#include "protocol/residents/send_limits.hpp"

namespace hearsay {

std::uint32_t SendLimits::extent(Resident& resident, std::uint32_t limit) const {
  const Mailbox& mailbox = resident.mailbox;
  const std::uint32_t extent =
      std::min(mailbox.header->send_extent.load(), mailbox.geometry.send_blocks);
  // A worker that has gone cannot lower its extent. The next one reads the limit after its grant.
  const bool abandoned = extent > limit && resident.grant().phase != Phase::running &&
                         !host_.is_open(resident.id) && resident.outbox.untaken() == 0 &&
                         resident.outbox.listed().empty();
  return abandoned ? 0 : extent;
}

Result<> SendLimits::apply(Resident& resident, std::uint32_t limit) {
  const Mailbox& mailbox = resident.mailbox;
  const auto blocks = [&](std::uint32_t first, std::uint32_t end) {
    return std::span(mailbox.block(first), mailbox.block(end));
  };
  std::uint32_t& allocated = allocated_[resident.id];
  const bool rises = limit > allocated;
  if (rises) {
    if (Result<> made = host_.allocate(blocks(0, limit)); !made) return made;
  }
  if (mailbox.header->send_limit.load() != limit) mailbox.header->send_limit.store(limit);
  const std::uint32_t needed = std::max(limit, extent(resident, limit));
  if (rises || needed < allocated) {
    host_.release(blocks(needed, mailbox.geometry.send_blocks));
    allocated = needed;
  }
  return {};
}

}  // namespace hearsay
