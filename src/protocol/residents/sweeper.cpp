#include "protocol/residents/sweeper.hpp"

namespace hearsay {
namespace {

constexpr Time kSendersCountedInATick = 512;

}  // namespace

Sweeper::Sweeper(Context& context, const Mailbox& mailbox, Inbox& inbox)
    : context_(context), mailbox_(mailbox), drops_(mailbox.port->drops), inbox_(inbox) {}

void Sweeper::note_front(const Letterhead& letter, std::uint64_t position) {
  if (letter.lifetime == 0 || inbox_.spilled_bytes() == 0) return;
  Front& front = fronts_[letter.sender];
  front = {std::max(front.position, position), letter.expires_at()};
  fronts_due_at_ = std::min(fronts_due_at_, front.due_at);
}

void Sweeper::note_expiring(const Letterhead& letter) {
  due_at_ = std::min(due_at_, letter.expires_at());
  if (inbox_.spilled_bytes() != 0 && inbox_.unread_from(letter.sender) == 0 &&
      letter.ordinal ==
          static_cast<std::uint32_t>(mailbox_.contact(letter.sender).accepted.live().letters + 1)) {
    note_front(letter, inbox_.state().overflow_tail);
  }
  if (drops_.may_expire.load(std::memory_order_relaxed) == 0) drops_.may_expire.store(1);
}

void Sweeper::note_settled(WorkerId sender, Mark settled) {
  const Contact contact = mailbox_.contact(sender);
  if (drops_.may_expire.load() == 0 || inbox_.unread_from(sender) == 0 ||
      std::max(contact.read.load().mark, contact.drops.last()) >= settled)
    return;
  Mark& through = given_up_[sender].through;
  if (settled <= through) return;
  through = settled;
  due_at_ = 0;
}

void Sweeper::stop() {
  given_up_.clear();
  sweep_.reset();
  fronts_.clear();
  inbox_.end_look();
  can_advance_ = false;
  if (drops_.any.load(std::memory_order_relaxed) == 0) return;
  drops_.void_letters.store(0);
  drops_.purges.remove(drops_.purges.load());
}

void Sweeper::begin_at_due_fronts() {
  if (inbox_.spilled_bytes() == 0) fronts_.clear();
  if (context_.now < fronts_due_at_) return;
  Sweep sweep{.blocked = {}, .spill_at = inbox_.state().overflow_tail};
  sweep.blocked.grow(context_.columns, true);
  fronts_due_at_ = kEndOfTime;
  for (auto& [sender, front] : fronts_) {
    if (front.due_at > context_.now) {
      fronts_due_at_ = std::min(fronts_due_at_, front.due_at);
      continue;
    }
    front.due_at = kEndOfTime;
    sweep.only.push_back(sender);
    sweep.blocked.remove(sender);
    sweep.spill_at = std::min(sweep.spill_at, front.position);
  }
  if (!sweep.only.empty()) sweep_ = std::move(sweep);
}

void Sweeper::begin_if_due() {
  Purges::Orders purges = drops_.purges.load();
  // A letter may yet be queued with this turn's time.
  std::ranges::replace_if(
      purges, [&](Purges::Order order) { return Purges::time_of(order) > context_.now; }, 0);
  const std::uint64_t taken = inbox_.undecided();
  if (inbox_.letters_left() == 0) given_up_.clear();
  if (purges == Purges::Orders{}) {
    if (drops_.may_expire.load(std::memory_order_relaxed) == 0 || context_.now < rests_until_)
      return;
    if (inbox_.letters_left() == 0) return drops_.may_expire.store(0);
    // A worker that has read on may have uncovered letters that were behind one that stayed.
    if (context_.now < due_at_ && taken == taken_seen_) return;
  }
  taken_seen_ = taken;
  due_at_ = kEndOfTime;
  sweep_ = {.purges = purges, .blocked = {}};
  sweep_->blocked.grow(context_.columns);
}

void Sweeper::block(Sweep& sweep, const Letterhead& letter) {
  sweep.blocked.add(letter.sender);
  if (sweep.open) --*sweep.open;
  due_at_ = std::min(due_at_, letter.expires_at());
}

void Sweeper::look_past(Sweep& sweep, const Letterhead& letter, std::vector<WorkerId>& voided) {
  GivenUp& given_up = given_up_[letter.sender];
  if (letter.mark <= std::max(given_up.through, given_up.expired)) return;
  if (letter.expires_at() > context_.now) return block(sweep, letter);
  given_up.expired = letter.mark;
  if (voided.empty() || voided.back() != letter.sender) voided.push_back(letter.sender);
}

// Returns whether the letter is void. `in_ring` is its place, if the worker can reach it.
bool Sweeper::judge(Sweep& sweep, const Letterhead& letter, std::byte* in_ring,
                    std::vector<WorkerId>& voided) {
  const WorkerId sender = letter.sender;
  if (sender / kBlockCells >= sweep.blocked.blocks() || mailbox_.slot(sender) == 0) return false;
  const auto mark = mailbox_.contact(sender).drops.voided;
  if (letter.mark <= mark.live().mark) return true;
  if (sweep.blocked.has(sender)) return false;
  if (sweep.passed.contains(sender)) {
    look_past(sweep, letter, voided);
    return false;
  }

  const auto purge = Purges::covering(sweep.purges, letter.public_sender(), letter.arrived_at);
  if (!purge && letter.expires_at() > context_.now) {
    const auto given_up = given_up_.find(sender);
    if (given_up != given_up_.end() && letter.mark <= given_up->second.through) {
      sweep.passed.insert(sender);
      due_at_ = std::min(due_at_, letter.expires_at());
    } else {
      block(sweep, letter);
    }
    note_front(letter, in_ring == nullptr ? sweep.spill_at : 0);
    return false;
  }
  drops_.begin();
  // Before the mark, so that a new agent knows that it has something to count.
  drops_.void_letters.store(drops_.void_letters.load() + 1, std::memory_order_relaxed);
  mark.store({letter.mark, letter.ordinal});
  if (purge && (in_ring == nullptr || is_first_to_count(in_ring))) drops_.purges.count(*purge);
  if (voided.empty() || voided.back() != sender) voided.push_back(sender);
  if (sweep.open && !sweep.only.empty() && inbox_.unread_from(sender) == 0) {
    sweep.blocked.add(sender);
    --*sweep.open;
  }
  return true;
}

// It lets a sweep end long before the end of a deep queue. A channel that gets its first letter
// later in this sweep is left to the next.
void Sweeper::count_open_channels(Sweep& sweep) const {
  sweep.open = 0;
  for (std::size_t sender = 0; sender < sweep.blocked.blocks() * kBlockCells; ++sender) {
    if (inbox_.unread_from(static_cast<WorkerId>(sender)) == 0) sweep.blocked.add(sender);
    if (!sweep.blocked.has(sender)) ++*sweep.open;
  }
}

// Returns whether the sweep is over. Letters move from the spill to the ring between calls, so
// each call looks at what is new in the ring first.
bool Sweeper::sweep_some(Sweep& sweep, std::vector<WorkerId>& voided) {
  const std::uint64_t limit = sweep.bytes + context_.tuning.residents.sweep_step;
  Letterhead letter;
  // A letter that the worker is taking must block its channel too, or it would be voided with those
  // behind it.
  sweep.ring_at = std::max(sweep.ring_at, inbox_.undecided());
  while (sweep.ring_at < inbox_.state().tail) {
    can_advance_ = sweep.bytes >= limit;
    if (can_advance_) return false;
    sweep.ring_at = inbox_.look_in_ring(sweep.ring_at, letter);
    sweep.bytes += sizeof letter;
    judge(sweep, letter, inbox_.ring_letter(sweep.ring_at, letter), voided);
  }
  sweep.spill_at = std::max(sweep.spill_at, inbox_.state().refilled);
  while (sweep.spill_at < inbox_.state().overflow_tail && !inbox_.damaged()) {
    if (!sweep.open) count_open_channels(sweep);
    can_advance_ = sweep.bytes >= limit;
    if (can_advance_) return false;
    if (!inbox_.look_in_spill(sweep.spill_at, letter)) {
      can_advance_ = !inbox_.is_reading();
      return false;
    }
    const bool is_void = judge(sweep, letter, nullptr, voided);
    if (!is_void && sweep.open == 0) break;
    if (is_void && sweep.spill_at == inbox_.state().refilled) {
      if (letter.flags.has_entries) drops_.entries_dropped.store(true);
      inbox_.discard_first_spilled(letter);
      sweep.freed += letter_bytes(letter.length);
      drops_.void_letters.store(std::max<std::uint64_t>(drops_.void_letters.load(), 2) - 1);
    }
    sweep.spill_at += letter_bytes(letter.length);
    sweep.bytes += letter_bytes(letter.length);
  }
  return true;
}

// The worker passes void letters without telling, so they are counted afresh.
std::size_t Sweeper::count_void_letters() {
  std::vector<WorkerId> senders;
  inbox_.list_senders(senders);
  count_at_ = context_.now + kTick * (1 + std::ssize(senders) / kSendersCountedInATick);
  // Read first, so that a message that is taken meanwhile cannot look void.
  std::uint64_t live = 0;
  for (const WorkerId sender : senders) live += inbox_.unread_from(sender);
  const std::uint64_t left = inbox_.letters_left();
  drops_.void_letters.store(left - std::min(left, live));
  return senders.size();
}

// The lost letters end as dropped ones do, so what the worker has read can still be confirmed.
void Sweeper::void_all(std::vector<WorkerId>& voided) {
  drops_.begin();
  if (mailbox_.header->wants_names.load() != 0) drops_.entries_dropped.store(true);
  for (std::size_t column = 0; column < context_.columns; ++column) {
    const auto sender = static_cast<WorkerId>(column);
    if (inbox_.unread_from(sender) == 0) continue;
    const Contact contact = mailbox_.contact(sender);
    const Accepted accepted = contact.accepted.live();
    contact.drops.voided.store({accepted.mark, static_cast<std::uint32_t>(accepted.letters)});
    voided.push_back(sender);
  }
  sweep_.reset();
  inbox_.end_look();
  inbox_.give_up();
  count_void_letters();
}

void Sweeper::end_sweep() {
  drops_.purges.remove(sweep_->purges);
  const ResidentTuning& tuning = context_.tuning.residents;
  const Time rested_at =
      context_.now + tuning.sweep_gap +
      static_cast<Time>(sweep_->bytes - sweep_->freed) * tuning.sweep_rest_per_byte;
  if (sweep_->only.empty()) rests_until_ = rested_at;
  for (const WorkerId sender : sweep_->only) {
    const auto front = fronts_.find(sender);
    if (front != fronts_.end()) front->second.due_at = std::max(front->second.due_at, rested_at);
  }
  sweep_.reset();
  inbox_.end_look();
}

void Sweeper::advance(std::vector<WorkerId>& voided) {
  can_advance_ = false;
  if (inbox_.is_spent()) void_all(voided);
  if (drops_.any.load(std::memory_order_relaxed) == 0 &&
      drops_.may_expire.load(std::memory_order_relaxed) == 0) {
    return;
  }
  if (!sweep_ && drops_.purges.load() == Purges::Orders{}) begin_at_due_fronts();
  if (!sweep_) begin_if_due();
  const bool is_over = sweep_ && sweep_some(*sweep_, voided);
  if (drops_.void_letters.load() != 0 && is_over) count_void_letters();
  if (drops_.void_letters.load() != 0 && context_.now >= count_at_) {
    if (Turn::Share share = context_.turn.share(Service::mailboxes); share.has_time())
      share.note_looks(count_void_letters());
  }
  if (is_over) end_sweep();
}

}  // namespace hearsay
