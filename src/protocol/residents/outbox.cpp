#include "protocol/residents/outbox.hpp"

#include "base/assert.hpp"

namespace hearsay {
namespace {

constexpr std::uint32_t kPlacesAhead = 48;
constexpr Time kMostAheadOfTurn = 2 * kMillisecond;

}  // namespace

Outbox::Outbox(Context& context, Testimony& testimony, Contacts& contacts, ContactTurns& turns,
               bool fresh)
    : testimony(testimony),
      context_(context),
      contacts_(contacts),
      turns_(turns),
      mailbox_(contacts.mailbox()),
      ring_(fresh ? mailbox_.send_ring() : usable_.submissions()),
      taken_(mailbox_.port->submitted.load()),
      releases_(mailbox_.port->releases.load()) {
  const Mailbox& mailbox = mailbox_;
  grow();
  next_place_ = taken_ % ring_;
  if (fresh) return;

  for (const WorkerId receiver : contacts.owners()) {
    if (receiver == Contacts::kNobody) continue;
    table_.remove_through(receiver, mailbox.contact(receiver).send.live().settled);
    const SendState state = stored_state(receiver);
    if (state.settled < state.left && open_channel(receiver)) list(receiver);
    any_expire_ = any_expire_ || state.settled < state.accepted;
    if (state.owes_row != 0) list_debt(receiver);
    // The last agent may have died before it said so.
    if (state.settled != Mark{}) mailbox.port->settled.mark(receiver);
  }
  for (WorkerId receiver = 0; contacts.has_marks() && receiver < context.columns; ++receiver) {
    if (stored_state(receiver).owes_row != 0) list_debt(receiver);
  }
  mailbox.port->failures_settled.fetch_add(1);
  std::vector<std::pair<std::uint64_t, std::uint32_t>> submitted;
  for (std::uint32_t block = 0; usable_.has(block); ++block) {
    const std::uint64_t ticket = mailbox.tickets[block].load();
    if (ticket != 0 && ticket <= taken_) submitted.emplace_back(ticket, block);
  }
  std::ranges::sort(submitted);
  for (const auto& [ticket, block] : submitted) enqueue(block);
  // So that the first review takes them up.
  for (const WorkerId receiver : listed_) is_held_[receiver] = true;
  resume_timeouts();
  mailbox_.port->releases.store(++releases_);
  wake_reasons_ = kWakeAll;
}

void Outbox::grow() {
  places_.resize(context_.columns);
  for (std::vector<bool>* bits : {&is_listed_, &is_in_use_, &is_held_, &has_aged_, &is_parked_})
    bits->resize(context_.columns);
}

// The worker can change it, which must harm only its own messages.
SendState Outbox::stored_state(WorkerId receiver) const {
  SendState state = mailbox_.contact(receiver).send.live();
  if (table_.count(receiver) != 0) state.settled = table_.of(receiver).back().through;
  if (state.machine >= kMaxMachines) state.machine = 0;
  state.accepted = std::max(state.accepted, state.settled);
  state.left = std::max(state.left, state.accepted);
  return state;
}

bool Outbox::open_channel(WorkerId receiver) {
  if (free_places_.empty()) {
    // A new agent must take up every channel that is bound.
    const SendState state = stored_state(receiver);
    if (channels_.size() >= contacts_.most_channels() && state.settled == state.left) return false;
    channels_.reserve(std::min(contacts_.most_channels(), context_.columns + 1));
    free_places_.push_back(static_cast<std::uint16_t>(channels_.size()));
    channels_.emplace_back();
  }
  places_[receiver] = free_places_.back();
  free_places_.pop_back();
  if (free_places_.size() > kMostExpected) prefetch(&channels_[free_places_.end()[-kMostExpected]]);
  channel(receiver) = {.state = stored_state(receiver)};
  return true;
}

void Outbox::list(WorkerId receiver) {
  is_in_use_[receiver] = true;
  has_aged_[receiver] = false;
  channel(receiver).quiet_since = context_.now;
  if (is_listed_[receiver]) return;
  is_listed_[receiver] = true;
  listed_.push_back(receiver);
}

void Outbox::prune() {
  std::erase_if(listed_, [&](WorkerId receiver) {
    is_listed_[receiver] = is_in_use_[receiver];
    return !is_in_use_[receiver];
  });
}

void Outbox::rest(WorkerId receiver, bool spares_a_row) {
  Channel& channel = this->channel(receiver);
  HEARSAY_ASSERT(places_[receiver] != 0 && !channel.open());
  channel.record_full = channel.granted = channel.refused = channel.outgrown = false;
  channel.gives_way = channel.on_trial = channel.withheld = false;
  channel.stuck_since = 0;
  if (channel.is_noted_stuck) note_stuck(receiver);
  is_in_use_[receiver] = is_held_[receiver] = false;
  turns_.give_back(kOutgoing, receiver);
  // A record that stays goes with its contact.
  if ((!spares_a_row && channel.scheduled_for == kNoMachine) || contacts_.slot(receiver) == 0)
    free_places_.push_back(std::exchange(places_[receiver], 0));
}

bool Outbox::release_channel(WorkerId receiver, bool for_good) {
  const SendState state = state_of(receiver);
  if (state.settled < state.left || table_.count(receiver) != 0 ||
      (for_good && (is_listed_[receiver] || state.settled > mailbox_.reported(receiver).load())))
    return false;
  if (places_[receiver] != 0 && !is_in_use_[receiver])
    free_places_.push_back(std::exchange(places_[receiver], 0));
  return true;
}

// Its ring of outcomes has gone with it.
void Outbox::follow_fold(WorkerId receiver) {
  if (places_[receiver] != 0) channel(receiver).state.runs = stored_state(receiver).runs;
}

// The blocks that a message adds to those held, or frees, as `change` is 1 or -1.
[[gnu::noinline]] std::size_t Outbox::own_blocks_of_copy(const Envelope& envelope, int change) {
  const std::size_t blocks = send_blocks_for(envelope.length);
  const Mark payload{envelope.mark.incarnation, envelope.send_count - envelope.copy};
  const int sharers = sharers_[payload] += change;
  if (sharers == 0) sharers_.erase(payload);
  return sharers == (change > 0 ? 1 : 0) ? blocks : 1;
}

std::uint64_t Outbox::untaken() const {
  const std::uint64_t count = mailbox_.port->submitted.load(std::memory_order_acquire) - taken_;
  return count <= ring_ ? count : 0;
}

std::uint64_t Outbox::due_in_turn() {
  std::uint64_t count = untaken();
  if (count == 0) return 0;
  const std::uint64_t earlier = std::exchange(submitted_by_last_turn_, taken_ + count);
  const Time latest = context_.now + kMostAheadOfTurn +
                      std::clamp<Time>(mailbox_.header->send_lag.load(), 0, kSecond);
  for (; count != 0 && taken_ + count > earlier; --count) {
    Time sent_at = 0;
    if (const std::uint32_t block = block_ahead(count - 1); usable_.has(block))
      std::memcpy(&sent_at, mailbox_.block(block) + offsetof(Envelope, sent_at), sizeof sent_at);
    if (sent_at <= latest) break;
  }
  return count;
}

[[gnu::flatten]] WorkerId Outbox::take() {
  const std::uint32_t place = next_place_;
  const std::uint32_t block = mailbox_.submissions[place];
  prefetch_line(&mailbox_.submissions[std::min(place + kPlacesAhead, ring_ - 1)]);
  WorkerId receiver = kNoReceiver;
  if (usable_.has(block)) {
    receiver = enqueue(block);
  } else {
    ++context_.metrics.malformed_input;
  }
  ++taken_;
  next_place_ = place + 1 < ring_ ? place + 1 : 0;
  return receiver;
}

bool Outbox::retry_parked() {
  if (parked_.empty() || context_.now < retry_at_) return false;
  retry_at_ = context_.now + 4 * kTick;
  is_parked_.assign(is_parked_.size(), false);
  for (const std::uint32_t block : std::exchange(parked_, {})) {
    messages_[block].queued = false;
    const WorkerId receiver = usable_.has(block) ? enqueue(block) : kNoReceiver;
    if (receiver != kNoReceiver) is_held_[receiver] = true;
  }
  parked_since_ = parked_.empty() ? kEndOfTime : std::min(parked_since_, context_.now);
  recall_.note(parked_since_ < context_.now - ContactTurns::kLease);
  return true;
}

// Doubling alone could pass the plan.
[[gnu::noinline]] void Outbox::cover_block(std::uint32_t block) {
  const std::size_t size = (block / 64 + std::size_t{1}) * 64;
  if (size > messages_.capacity())
    messages_.reserve(
        std::max<std::size_t>(size, std::min<std::size_t>(2 * size, context_.plan.send_blocks)));
  messages_.resize(size);
}

void Outbox::trim() {
  usable_.follow_extent();
  const std::size_t limit = context_.plan.send_blocks;
  if (messages_.capacity() <= limit) return;
  while (messages_.size() > limit && !messages_.back().queued) messages_.pop_back();
  if (messages_.size() <= limit) messages_.shrink_to_fit();
}

// Whether the channel is open for a further message. The parked ones are a line: no later channel
// opens before theirs, and while they are recalled the open ones take nothing new, and so come to
// rest.
bool Outbox::admits(WorkerId receiver) {
  if (parked_.empty()) return places_[receiver] != 0 || open_channel(receiver);
  return places_[receiver] != 0 && !is_parked_[receiver] && !recall_.is_due();
}

WorkerId Outbox::enqueue(std::uint32_t block) {
  if (block >= messages_.size()) cover_block(block);
  prefetch(messages_.data() + block + kMostExpected);
  Waiting& message = messages_[block];
  if (message.queued) {
    ++context_.metrics.malformed_input;
    return kNoReceiver;
  }
  std::memcpy(&message.envelope, mailbox_.block(block), sizeof(Envelope));
  Envelope& envelope = message.envelope;
  message.left_after_ms =
      envelope.receiver != testimony.worker ? Waiting::kUndated : Waiting::kNoNews;
  // It may have been sent since this turn began, and must still get its whole timeout.
  envelope.sent_at = std::clamp<Time>(
      envelope.sent_at, 0, context_.now + context_.fleet.settings.delivery_timeout.count());
  bool sane = envelope.receiver < context_.columns && envelope.mark.incarnation != 0 &&
              envelope.mark.number >> 62 == 0 &&
              envelope.length <= mailbox_.geometry.longest_content();
  if (sane && !admits(envelope.receiver)) {
    message.queued = is_parked_[envelope.receiver] = true;
    parked_.push_back(block);
    return kNoReceiver;
  }
  sane = sane && this->channel(envelope.receiver).bytes <
                     2 * mailbox_.geometry.send_blocks * kSendBlockBytes;
  if (!sane) ++context_.metrics.malformed_input;
  Channel* channel = sane ? &this->channel(envelope.receiver) : nullptr;
  if (sane && !is_in_use_[envelope.receiver]) list(envelope.receiver);
  any_expire_ = any_expire_ || envelope.expires_at != kEndOfTime;
  // A message is also stale if the last agent died between its acceptance and its release.
  const Mark last = sane ? newest(envelope.receiver) : Mark{};
  if (!sane || envelope.mark <= last) {
    // A block that never held a message may have no memory.
    if (mailbox_.tickets[block].load() != 0) mailbox_.tickets[block].store(0);
    return kNoReceiver;
  }

  message.follows = channel->head != kNoMessage &&
                    last == Mark{envelope.mark.incarnation, envelope.mark.number - 1};
  message.next = kNoMessage;
  message.queued = true;
  (channel->head == kNoMessage ? channel->head : messages_[channel->tail].next) = block;
  channel->tail = block;
  if (channel->cursor == kNoMessage) channel->cursor = block;
  ++channel->count;
  channel->bytes += message.letter();
  blocks_held_ += own_blocks(envelope, 1);
  return envelope.receiver;
}

Mark Outbox::last_expired(const Channel& channel) const {
  Mark last;
  for (std::uint32_t index = channel.head;
       any_expire_ && index != kNoMessage && messages_[index].envelope.expires_at <= context_.now;
       index = messages_[index].next) {
    last = messages_[index].envelope.mark;
  }
  return last;
}

// An envelope has only the low bits. But before a worker turns to a column's next owner, it reports
// all that it sent to the last, and then notes the new count. Hence the order of the loads.
int Outbox::reuses_addressed(std::uint32_t index) const {
  const Envelope& envelope = messages_[index].envelope;
  const std::uint16_t latest = mailbox_.addressed(envelope.receiver).load();
  const bool is_reported = envelope.mark <= mailbox_.reported(envelope.receiver).load();
  if (latest % 256U != envelope.reuses) return is_reported ? -1 : envelope.reuses;
  if (!is_reported || latest < 256) return latest;
  // A close that times out reports too. If the first message has left for the latest owner, none
  // behind it is for an earlier one.
  const Channel& channel = channels_[places_[envelope.receiver]];
  const ColumnOwner owner = context_.view.owner(envelope.receiver);
  return channel.bound() && owner.reuses_at(channel.state.binding) == latest ? latest : -1;
}

Mark Outbox::last_for_retired(WorkerId receiver) const {
  const Channel& channel = channels_[places_[receiver]];
  const WorkerEntry* owner = channel.head != kNoMessage ? context_.fleet.worker(receiver) : nullptr;
  Mark last;
  if (owner == nullptr || (!owner->retired && owner->reuses == 0)) return last;
  for (std::uint32_t index = channel.head; index != kNoMessage; index = messages_[index].next) {
    // It may be for the next owner, of which this machine has yet to hear.
    if (reuses_addressed(index) >= owner->reuses + (owner->retired ? 1 : 0)) break;
    last = messages_[index].envelope.mark;
  }
  return last;
}

Mark Outbox::last_for_ended(const Channel& channel, const LifeRecord& asker) {
  const bool has_ended = asker.phase == Phase::closed || asker.phase == Phase::crashed;
  Mark last;
  for (std::uint32_t index = channel.head; index != kNoMessage && usable_.has(index);
       index = messages_[index].next) {
    const Envelope& envelope = messages_[index].envelope;
    Bytes content(mailbox_.block(index) + sizeof(Envelope),
                  std::min<std::size_t>(envelope.length, Label::most_bytes(Track::reply)));
    const Mark request = Label::take(content, 0, Track::reply).answers;
    if (std::pair(asker.incarnation, has_ended) <= std::pair(request.incarnation, false)) break;
    last = envelope.mark;
  }
  return last;
}

bool Outbox::has_turned_to_successor(WorkerId receiver) const {
  const Channel& channel = channels_[places_[receiver]];
  return channel.head != kNoMessage && context_.view.is_bygone(receiver, channel.state.binding) &&
         reuses_addressed(channel.tail) == context_.view.owner(receiver).reuses;
}

bool Outbox::settle(WorkerId receiver, Mark last, Fate fate) {
  Channel& channel = this->channel(receiver);
  SendState& state = channel.state;
  if (last <= state.settled) return true;
  // Failures that kept coming would keep a contact for as long as their receiver was gone.
  if ((!channel.bound() && turns_.is_recalled(kOutgoing, receiver)) || !take_contact(receiver)) {
    turns_.wait(kOutgoing, receiver);
    return false;
  }
  if (fate != Fate::delivered) {
    turns_.note_used(kOutgoing, receiver);
    owe_for_expired(receiver, last);
  }
  if (!keep_fate(receiver, last, fate)) return false;
  Metrics& metrics = context_.metrics;
  (fate == Fate::delivered       ? metrics.outcomes_delivered
   : fate == Fate::not_delivered ? metrics.outcomes_not_delivered
                                 : metrics.outcomes_unknown) +=
      last.number - (last.incarnation == state.settled.incarnation ? state.settled.number : 0);
  // `commit` takes the messages that it releases for accepted.
  for (std::uint32_t index = channel.head;
       fate != Fate::delivered && index != kNoMessage && messages_[index].envelope.mark <= last;
       index = messages_[index].next) {
    if (messages_[index].envelope.mark > state.accepted) give_up_news(receiver, messages_[index]);
  }
  state.settled = last;
  state.accepted = std::max(state.accepted, last);
  state.left = std::max(state.left, last);
  return true;
}

// The worker reads no outcome from before its records begin, so any fate will do.
void Outbox::pass_over(WorkerId receiver, Incarnation first) {
  const Channel& channel = this->channel(receiver);
  const Mark floor{first, 0};
  if (channel.state.settled >= floor || messages_[channel.head].envelope.mark <= floor ||
      !settle(receiver, floor, Fate::delivered))
    return;
  settled_some_ = false;
  publish(receiver, channel.state);
}

void Outbox::commit(WorkerId receiver) {
  Channel& channel = this->channel(receiver);
  const SendState& state = channel.state;
  HEARSAY_ASSERT(state.settled <= state.accepted && state.accepted <= state.left);
  // Nothing has left or been settled since it was folded, so a late status has changed nothing.
  if (contacts_.slot(receiver) == 0) return;
  publish(receiver, state);
  const std::uint32_t before = channel.count;
  while (channel.head != kNoMessage &&
         messages_[channel.head].envelope.mark <= channel.state.accepted) {
    const std::uint32_t index = channel.head;
    Waiting& message = messages_[index];
    if (channel.cursor == index) {
      channel.cursor = message.next;
      channel.requested = false;
    } else {
      channel.flight_bytes -= message.letter();
    }
    if (message.left_after_ms != Waiting::kNoNews) {
      testimony.note_accepted({message.envelope.mark.incarnation, message.envelope.event},
                              message.envelope.sent_at + message.left_after_ms * kMillisecond);
    }
    channel.bytes -= message.letter();
    channel.head = message.next;
    message.queued = false;
    --channel.count;
    blocks_held_ -= own_blocks(message.envelope, -1);
    if (usable_.has(index)) mailbox_.tickets[index].store(0, std::memory_order_release);
    if (message.envelope.mark == state.accepted) break;  // A look at the next would be a miss.
    if (message.next - index <= kMostExpected) prefetch(&message + kMostExpected);
  }
  if (channel.count == before) return;
  HEARSAY_ASSERT(channel.flight_bytes <= channel.bytes &&
                 (channel.count != 0 || channel.bytes == 0));
  mailbox_.port->releases.store(++releases_, std::memory_order_release);
  wake_reasons_ |= kRoom;
}

}  // namespace hearsay
