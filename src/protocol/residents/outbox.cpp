#include "protocol/residents/outbox.hpp"

namespace hearsay {

Outbox::Outbox(Context& context, const Mailbox& mailbox, bool fresh)
    : context_(context),
      mailbox_(mailbox),
      taken_(mailbox.header->submitted.load()),
      releases_(mailbox.header->releases.load()) {
  messages_.reserve(mailbox.geometry.send_blocks);
  grow();
  if (fresh) return;

  for (std::size_t receiver = 0; receiver < channels_.size(); ++receiver) {
    Channel& channel = channels_[receiver];
    channel.state = mailbox.contact(receiver).send.load();
    if (channel.state.machine >= kMaxMachines) channel.state.machine = 0;
    channel.listed = channel.bound();
    if (channel.listed) listed_.push_back(static_cast<WorkerId>(receiver));
    // The last agent may have died before it said so.
    if (channel.state.runs != 0) mailbox.header->settled.mark(receiver);
  }
  std::vector<std::pair<std::uint64_t, std::uint32_t>> submitted;
  for (std::uint32_t block = 0; block < mailbox.geometry.send_blocks; ++block) {
    const std::uint64_t ticket = mailbox.tickets[block].load();
    if (ticket != 0 && ticket <= taken_) submitted.emplace_back(ticket, block);
  }
  std::ranges::sort(submitted);
  for (const auto& [ticket, block] : submitted) enqueue(block);
  mailbox_.header->releases.store(++releases_);
  wake_reasons_ = kWakeAll;
}

void Outbox::grow() {
  // The fleet can grow in the middle of a record, so this must not move the channels.
  channels_.reserve(context_.plan.max_columns);
  channels_.resize(context_.columns);
}

std::uint64_t Outbox::untaken() const {
  const std::uint64_t count = mailbox_.header->submitted.load(std::memory_order_acquire) - taken_;
  return count <= mailbox_.geometry.send_blocks ? count : 0;
}

WorkerId Outbox::take() {
  const std::uint32_t block = mailbox_.submissions[taken_++ % mailbox_.geometry.send_blocks];
  if (const std::uint32_t later =
          mailbox_.submissions[(taken_ + kMostExpected - 1) % mailbox_.geometry.send_blocks];
      later < mailbox_.geometry.send_blocks) {
    prefetch_to_read(mailbox_.block(later), kSendBlockBytes);
  }
  if (block < mailbox_.geometry.send_blocks) return enqueue(block);
  ++context_.metrics.malformed_input;
  return kNoReceiver;
}

void Outbox::expect_envelopes() const {
  for_next_blocks([&](std::uint32_t block) {
    prefetch_to_read(mailbox_.block(block), kSendBlockBytes);
    prefetch(&mailbox_.chain[block]);
  });
}

void Outbox::release(std::uint32_t block) {
  mailbox_.tickets[block].store(0, std::memory_order_release);
}

WorkerId Outbox::enqueue(std::uint32_t block) {
  Waiting message{.envelope = {}, .block = block};
  std::memcpy(&message.envelope, mailbox_.block(block), sizeof(Envelope));
  Envelope& envelope = message.envelope;
  // It may have been sent since this turn began, and must still get its whole timeout.
  envelope.sent_at = std::clamp<Time>(
      envelope.sent_at, 0, context_.now + context_.fleet.settings.delivery_timeout.count());
  const std::size_t blocks = send_blocks_for(envelope.length);
  const bool sane = envelope.receiver < channels_.size() && envelope.mark.incarnation != 0 &&
                    envelope.mark.number >> 62 == 0 &&
                    envelope.length <= mailbox_.geometry.max_message_bytes &&
                    blocks_held_ + blocks <= mailbox_.geometry.send_blocks;
  if (!sane) ++context_.metrics.malformed_input;
  Channel* channel = sane ? &channels_[envelope.receiver] : nullptr;
  // A message is also stale if the last agent died between its acceptance and its release.
  if (!sane ||
      envelope.mark <= (channel->head == kNoMessage ? channel->state.accepted
                                                    : messages_[channel->tail].envelope.mark)) {
    release(block);
    return kNoReceiver;
  }

  message.follows =
      channel->head != kNoMessage && messages_[channel->tail].envelope.mark ==
                                         Mark{envelope.mark.incarnation, envelope.mark.number - 1};
  std::uint32_t index = free_;
  if (index == kNoMessage) {
    index = messages_.size();
    messages_.push_back(message);
  } else {
    free_ = std::exchange(messages_[index], message).next;
  }
  (channel->head == kNoMessage ? channel->head : messages_[channel->tail].next) = index;
  channel->tail = index;
  if (channel->cursor == kNoMessage) channel->cursor = index;
  ++channel->count;
  channel->bytes += message.letter();
  blocks_held_ += blocks;
  if (!std::exchange(channel->listed, true)) {
    listed_.push_back(envelope.receiver);
    channel->quiet_since = context_.now;
  }
  return envelope.receiver;
}

void Outbox::copy_payload(const Waiting& message, Buffer& out) const {
  std::byte* place = out.prepare(message.envelope.length);
  mailbox_.for_each_piece(message.block, message.envelope.length,
                          [&](const std::byte* piece, std::size_t count) {
                            copy_bytes({piece, count}, place);
                            place += count;
                          });
  out.commit(message.envelope.length);
}

bool Outbox::settle(WorkerId receiver, Mark last, Fate fate) {
  SendState& state = channels_[receiver].state;
  if (last <= state.settled) return true;
  Contact& contact = mailbox_.contact(receiver);
  if (state.runs == 0 || contact.runs[(state.runs - 1) % kOutcomeRuns].fate != fate) {
    // The oldest run ends where the next begins, and its place is free once that was reported.
    // An end past `settled` was written, over a free place, by an agent that died before it could
    // publish it.
    const Mark end = contact.runs[(state.runs + 1) % kOutcomeRuns].after;
    if (state.runs >= kOutcomeRuns && end > contact.reported.load() && end <= state.settled)
      return false;
    contact.runs[state.runs++ % kOutcomeRuns] = {state.settled, fate};
  }
  Metrics& metrics = context_.metrics;
  (fate == Fate::delivered       ? metrics.outcomes_delivered
   : fate == Fate::not_delivered ? metrics.outcomes_not_delivered
                                 : metrics.outcomes_unknown) +=
      last.number - (last.incarnation == state.settled.incarnation ? state.settled.number : 0);
  state.settled = last;
  state.accepted = std::max(state.accepted, last);
  state.left = std::max(state.left, last);
  settled_some_ = true;
  return true;
}

void Outbox::commit(WorkerId receiver) {
  Channel& channel = channels_[receiver];
  mailbox_.contact(receiver).send.store(channel.state);
  if (std::exchange(settled_some_, false)) {
    mailbox_.header->settled.mark(receiver);
    wake_reasons_ |= kOutcomes;
  }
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
    channel.bytes -= message.letter();
    channel.head = std::exchange(message.next, free_);
    free_ = index;
    --channel.count;
    blocks_held_ -= send_blocks_for(message.envelope.length);
    release(message.block);
  }
  if (channel.count == before) return;
  mailbox_.header->releases.store(++releases_, std::memory_order_release);
  wake_reasons_ |= kRoom;
}

}  // namespace hearsay
