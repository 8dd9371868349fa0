// The part of `Outbox` that keeps track of the rows which it owes: see `OwedRows`.
#include "protocol/residents/outbox.hpp"

namespace hearsay {

void Outbox::list_debt(WorkerId receiver) {
  const auto place = std::ranges::lower_bound(debts_, receiver, {}, &Debt::receiver);
  if (place == debts_.end() || place->receiver != receiver) debts_.insert(place, {receiver});
}

// A copy may still be on its way, and then teaches though it is never read.
void Outbox::give_up_news(WorkerId receiver, Waiting& message) {
  const std::int16_t left_after_ms = std::exchange(message.left_after_ms, Waiting::kNoNews);
  const Envelope& envelope = message.envelope;
  if (left_after_ms == Waiting::kNoNews || envelope.mark > channel(receiver).state.left) return;
  testimony.note_given_up({envelope.mark, receiver, mailbox_.track},
                          envelope.sent_at + left_after_ms * kMillisecond);
}

void Outbox::note_late_acceptance(WorkerId receiver, Mark accepted) {
  testimony.note_late_acceptance({accepted, receiver, mailbox_.track});
}

// The debt is stored before the fate, which a new agent may find without any further store.
void Outbox::owe_for_expired(WorkerId receiver, Mark last) {
  Channel& channel = this->channel(receiver);
  if (!any_expire_ || channel.state.owes_row != 0 || receiver == testimony.worker) return;
  // Nobody was promised what a reply teaches unless it comes in time.
  if (mailbox_.track == Track::reply) return;
  for (std::uint32_t index = channel.head; index != kNoMessage; index = messages_[index].next) {
    const Envelope& envelope = messages_[index].envelope;
    if (envelope.mark > last) return;
    if (envelope.mark <= channel.state.accepted || envelope.expires_at > context_.now ||
        messages_[index].has_taught)
      continue;
    if (!take_contact(receiver)) return;
    channel.state.owes_row = 1;
    publish(receiver, channel.state);
    return list_debt(receiver);
  }
}

std::span<Outbox::Debt> Outbox::debts() {
  // A message can expire long before it is its turn for an outcome.
  for (const WorkerId receiver : any_expire_ ? std::span(listed_) : std::span<WorkerId>()) {
    if (is_held_[receiver] && !channel(receiver).in_flight()) owe_for_expired(receiver);
  }
  std::erase_if(debts_, [&](const Debt& debt) {
    return state_of(debt.receiver).owes_row == 0 ||
           (contacts_.is_retired(debt.receiver) && clear_debt(debt.receiver));
  });
  return debts_;
}

// False if its contact is folded, and there is no place for that now.
bool Outbox::clear_debt(WorkerId receiver) {
  if (!take_contact(receiver)) return false;
  SendState state = state_of(receiver);
  state.owes_row = 0;
  if (places_[receiver] != 0) channel(receiver).state.owes_row = 0;
  publish(receiver, state);
  return true;
}

// A message that was given up since that row left may have been sent since, too.
void Outbox::note_row_taken(WorkerId receiver, Mark through) {
  for (std::uint32_t index = channel(receiver).head;
       index != kNoMessage && messages_[index].envelope.mark <= through;
       index = messages_[index].next)
    messages_[index].has_taught = true;
  const SendState state = state_of(receiver);
  if (state.owes_row != 0 && through >= state.accepted) clear_debt(receiver);
}

}  // namespace hearsay
