// The part of `Outbox` that carries the timeouts of its channels from one agent to the next.
#include "protocol/residents/outbox.hpp"

namespace hearsay {

void Outbox::note_stuck(WorkerId receiver) {
  Channel& channel = this->channel(receiver);
  const bool is_stuck = channel.stuck_since != 0 && channel.obstacle != Obstacle::receiver_full &&
                        channel.obstacle != Obstacle::outcomes_unread;
  if ((!is_stuck && !channel.is_noted_stuck) || contacts_.slot(receiver) == 0) return;
  StuckNote note{};
  if (is_stuck) {
    note = {.is_stuck = 1,
            .awaits_answer = channel.on_trial || channel.obstacle == Obstacle::receiver_stopping,
            .is_outgrown = channel.outgrown,
            .units = static_cast<std::uint32_t>(channel.stuck_since / StuckNote::kUnit)};
  }
  mailbox_.contact(receiver).stuck.store(note, std::memory_order_relaxed);
  channel.is_noted_stuck = is_stuck;
}

void Outbox::resume_timeouts() {
  for (const WorkerId receiver : contacts_.owners()) {
    if (receiver == Contacts::kNobody) continue;
    std::atomic<StuckNote>& stored = mailbox_.contact(receiver).stuck;
    const StuckNote note = stored.load();
    if (note.is_stuck == 0) continue;
    Channel& channel = this->channel(receiver);
    if (!channel.open()) {
      stored.store({});
      continue;
    }
    channel.stuck_since = note.since(context_.now);
    channel.is_noted_stuck = true;
    channel.on_trial = note.awaits_answer != 0;
    channel.outgrown = note.is_outgrown != 0;
  }
  // Without a contact nothing has left, so those messages have never waited for room.
  for (const WorkerId receiver : listed_) {
    Channel& channel = this->channel(receiver);
    if (contacts_.slot(receiver) != 0 || channel.head == kNoMessage) continue;
    const LifeRecord life = context_.view.column(receiver).life.live();
    if (!life.takes_messages())
      channel.stuck_since = std::max(messages_[channel.head].envelope.sent_at, life.last_end_at);
  }
}

}  // namespace hearsay
