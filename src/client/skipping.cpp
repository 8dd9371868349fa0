#include "client/skipping.hpp"

namespace hearsay {
namespace {

void log_gap(const Mailbox& mailbox, const FateRange& gap) {
  GapLog& log = mailbox.port->drops.log;
  const std::uint64_t index = log.written.load(std::memory_order_relaxed);
  mailbox.gaps[index % mailbox.gaps.size()] = gap;
  log.written.store(index + 1, std::memory_order_release);
}

}  // namespace

bool skip_if_dropped(const Mailbox& mailbox, const Letterhead& letter, const std::byte* place,
                     Time now) {
  Drops& drops = mailbox.port->drops;
  const Contact contact = mailbox.contact(letter.sender);
  // The agent voids a channel and then looks at `inbox_taken`, which was moved before this. It
  // ends a purge only after voiding all that the purge covers.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const Purges::Orders orders = drops.purges.load();
  const auto purge = Purges::covering(orders, letter.public_sender(), letter.arrived_at);
  const bool is_void = letter.mark <= contact.drops.voided.load().mark;
  if (purge || is_void || std::max(now, letter.arrived_at) >= letter.expires_at()) {
    if (purge && !is_void && is_first_to_count(mailbox.inbox + (place - mailbox.inbox)))
      drops.purges.count(*purge);
    drops.begin();
    if (letter.flags.has_entries) drops.entries_dropped.store(true);
    contact.drops.skipped.store({letter.mark, letter.ordinal});
    return true;
  }
  // A mark that has passed this letter since the look above must not be logged as a gap over it.
  const Mark before{letter.mark.incarnation, letter.mark.number - 1};
  const FateRange gap{contact.read.live().mark, std::min(contact.drops.last(), before),
                      letter.sender, Fate::not_delivered};
  if (gap.through > gap.after) log_gap(mailbox, gap);
  return false;
}

void log_rejection(const Mailbox& mailbox, WorkerId sender, Mark after, Mark through) {
  const Contact contact = mailbox.contact(sender);
  after = std::max(after, contact.confirmed.live());
  if (through <= after || mailbox.slot(sender) == 0) return;
  mailbox.port->drops.begin();
  if (free_gap_places(mailbox) != 0) {
    log_gap(mailbox, {after, through, sender, Fate::unknown});
  } else if (const Unlogged earlier = contact.drops.unlogged.live();
             earlier.through > contact.drops.forgotten.load()) {
    contact.drops.unlogged.store(
        Unlogged::of(std::min(after, earlier.after()), std::max(through, earlier.through)));
  } else {
    contact.drops.unlogged.store(Unlogged::of(after, through));
  }
  // It is no later than the reading, so its ordinal is never used.
  if (through > contact.drops.skipped.live().mark) contact.drops.skipped.store({through, 0});
}

}  // namespace hearsay
