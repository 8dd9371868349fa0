#include "client/skipping.hpp"

namespace hearsay {
namespace {

void log_gap(const Mailbox& mailbox, const Gap& gap) {
  GapLog& log = mailbox.header->drops.log;
  const std::uint64_t index = log.written.load(std::memory_order_relaxed);
  // The place after this one is given up too, so that the agent never reads an entry that is being
  // written, even if this process dies in the middle of it.
  if (const Gap& next = mailbox.gaps[(index + 1) % mailbox.gaps.size()];
      next.through != Mark{} && mailbox.slot(next.sender) != 0) {
    const auto unlogged = mailbox.contact(next.sender).drops.unlogged;
    if (next.through > unlogged.live()) unlogged.store(next.through);
  }
  std::atomic_thread_fence(std::memory_order_release);
  mailbox.gaps[index % mailbox.gaps.size()] = gap;
  log.written.store(index + 1, std::memory_order_release);
}

}  // namespace

bool skip_if_dropped(const Mailbox& mailbox, const Letterhead& letter, const std::byte* place,
                     Time now) {
  Drops& drops = mailbox.header->drops;
  const Contact contact = mailbox.contact(letter.sender);
  // The agent voids a channel and then looks at `inbox_taken`, which was moved before this. It
  // ends a purge only after voiding all that the purge covers.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const auto purge = Purges::covering(drops.purges.load(), letter.sender, letter.arrived_at);
  const bool is_void = letter.mark <= contact.drops.voided.load().mark;
  if (purge || is_void || std::max(now, letter.arrived_at) >= letter.expires_at()) {
    if (purge && !is_void && is_first_to_count(mailbox.inbox + (place - mailbox.inbox)))
      drops.purges.count(*purge);
    drops.begin();
    if (letter.has_entries != 0) drops.entries_dropped.store(true);
    contact.drops.skipped.store({letter.mark, letter.ordinal});
    return true;
  }
  // A mark that has passed this letter since the look above must not be logged as a gap over it.
  const Mark before{letter.mark.incarnation, letter.mark.number - 1};
  const Gap gap{contact.read.live().mark, std::min(contact.drops.last(), before), letter.sender};
  if (gap.through > gap.after) log_gap(mailbox, gap);
  return false;
}

}  // namespace hearsay
