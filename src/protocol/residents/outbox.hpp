// One worker's channels to its receivers: the messages that wait in its send blocks, and the
// record of their outcomes. All of it can be rebuilt from the mailbox.
#pragma once

#include <map>

#include "protocol/liveness/testimony.hpp"
#include "protocol/messages/outcomes/outcome_table.hpp"
#include "protocol/residents/contact_turns.hpp"
#include "protocol/residents/usable_blocks.hpp"

namespace hearsay {

inline constexpr std::uint32_t kNoMessage = 0xffffffff;
inline constexpr MachineId kNoMachine = 0xffff;
// Not `std::optional`, which g++ 12 returns through the stack, stalling on every message.
inline constexpr WorkerId kNoReceiver = 0xffff;

// The envelope is copied once, and checked, since the worker can change the original.
struct alignas(kCacheLine) Waiting {
  Envelope envelope;
  std::uint32_t next = kNoMessage;
  bool queued = false;
  bool has_taught : 1 = false;  // Its receiver has taken a row that left after it was sent.
  bool follows : 1 = false;     // Its number is the next after that of the message before it.
  // From `envelope.sent_at`, which can be a little late, to no later than its acceptance.
  std::int16_t left_after_ms = kUndated;
  static constexpr std::int16_t kUndated = -10;
  // In place of a time, if its acceptance will not show that its sender was heard.
  static constexpr std::int16_t kNoNews = -0x8000;

  [[nodiscard]] std::uint32_t letter() const {
    return static_cast<std::uint32_t>(letter_bytes(envelope.length));
  }
};

// A channel has one of these only while it is in use. Between times all that matters is in its
// contact. Among thousands of channels most are idle, so the few records stay in the cache.
struct alignas(kCacheLine) Channel {
  SendState state;
  // The messages after `state.accepted`. Those before `cursor` are in flight.
  std::uint32_t head = kNoMessage;
  std::uint32_t tail = kNoMessage;
  std::uint32_t cursor = kNoMessage;
  std::uint32_t count = 0;
  // Their sizes as letters: of all, and of those in flight.
  std::uint32_t bytes = 0;
  std::uint32_t flight_bytes = 0;
  std::uint32_t room = 0;  // While `granted`: the most that may be in flight.
  // Whose list of work the channel is on. A machine that is gone never serves its list.
  MachineId scheduled_for = kNoMachine;
  std::uint64_t row_version = 0;  // Of the row last sent; 0 if the receiver may not have it.
  Time stuck_since = 0;
  Time quiet_since = 0;                                // Of the last question or answer.
  Obstacle obstacle = Obstacle::receiver_not_running;  // While it is stuck.
  std::uint8_t lane = 0;
  bool granted : 1 = false;         // The receiver grants it room.
  bool requested : 1 = false;       // It knows that the message at the cursor waits.
  bool refused : 1 = false;         // `state.binding` has said that it takes nothing more.
  bool record_full : 1 = false;     // An outcome waits until the worker has read the earlier ones.
  bool gives_way : 1 = false;       // Outcomes that find no room become `unknown`.
  bool outgrown : 1 = false;        // As the last status said of the receiver's machine.
  bool on_trial : 1 = false;        // It was stuck, and a new binding has yet to answer.
  bool is_noted_stuck : 1 = false;  // In its contact.
  bool withheld : 1 = false;        // As the last status said of its room.
  std::uint16_t gather_ms = 0;      // As the last status asked, while anything is unsettled.

  [[nodiscard]] bool in_flight() const { return cursor != head; }
  // Until what has left is settled, nothing may go to any other binding.
  [[nodiscard]] bool bound() const { return state.settled < state.left; }
  [[nodiscard]] bool open() const { return head != kNoMessage || bound(); }
  void rewind() {
    cursor = head;
    flight_bytes = 0;
    row_version = 0;
    requested = false;
  }
  // After messages at the front were given up: room that was granted for them does not count.
  void give_up_flight() {
    rewind();
    granted = false;
  }
  // A refused channel tries again after each reset of its session. Its timeout runs on until that
  // try succeeds, or frequent resets would put the timeout off for as long as they lasted.
  // The same goes for one whose runs do not fit their machine.
  void note_no_obstacle() {
    if (obstacle != Obstacle::receiver_stopping && !outgrown && !on_trial) stuck_since = 0;
  }
  // A start earns the messages more time only if it could have taken them.
  void note_start() { on_trial = stuck_since != 0; }
  // One that ends before the channel has had its turn gets the benefit of the doubt.
  void note_end() {
    if (!bound()) note_answer(true);
  }
  void note_answer(bool takes_messages) {
    if (on_trial && takes_messages) stuck_since = 0;
    on_trial = false;
  }
  // Forgets what the receiver has said of itself.
  void start_afresh() {
    granted = refused = false;
    gather_ms = 0;
    rewind();
  }
};
static_assert(sizeof(Channel) == 2 * kCacheLine);

class Outbox {
 public:
  struct Debt {
    WorkerId receiver = 0;
    bool has_waited = false;  // For `OwedRows`.
  };

  Outbox(Context& context, Testimony& testimony, Contacts& contacts, ContactTurns& turns,
         bool fresh);

  // How many messages the worker has submitted that are not yet taken.
  [[nodiscard]] std::uint64_t untaken() const;
  // How many of them this turn may take. Call it once a turn. One that was sent well after the turn
  // read its clock, as during a pause, waits for the next: this one would date it too early.
  std::uint64_t due_in_turn();
  // Queues the next of them, and returns its receiver, or `kNoReceiver` if it made no sense or
  // must wait for room for its channel.
  WorkerId take();
  // Tries those that wait for one again, now and then. Returns whether it did: their channels are
  // then held, for a review to take up.
  bool retry_parked();
  // The message that was taken so many before the last, unless it made no sense.
  [[nodiscard]] const Envelope* taken_before(std::uint64_t count) const {
    const std::uint32_t block = mailbox_.submissions[(taken_ - 1 - count) % ring_];
    return block < messages_.size() && messages_[block].queued ? &messages_[block].envelope
                                                               : nullptr;
  }

  // ---- Hints. In each chain, one follows what the one before has loaded.
  // For the message so many places after the last one taken.
  void expect_submissions() const {
    prefetch_line(&mailbox_.submissions[next_place_]);
    prefetch_line(&mailbox_.port->send_extent);
    prefetch_line(listed_.data() + listed_.size());
    if (!free_places_.empty()) prefetch_line(&free_places_.back());
  }
  void expect_envelope(std::size_t ahead) const {
    const std::uint32_t block = block_ahead(ahead);
    prefetch_to_read(mailbox_.block(block), kSendBlockBytes);
    prefetch_line(&mailbox_.chain[block]);
    prefetch_line(messages_.data() + std::min<std::size_t>(block, messages_.size()));
  }
  // Any worker id, if the envelope makes no sense.
  [[nodiscard]] WorkerId peek_receiver(std::size_t ahead) {
    decltype(Envelope::receiver) receiver = 0;
    if (const std::uint32_t block = block_ahead(ahead); usable_.has(block)) {
      std::memcpy(&receiver, mailbox_.block(block) + offsetof(Envelope, receiver), sizeof receiver);
    }
    return receiver < places_.size() ? WorkerId{receiver} : WorkerId{0};
  }
  // For a channel's next change. After the second comes the tail, a release or a departure.
  void expect_places(WorkerId receiver) const {
    prefetch_line(&places_[receiver]);
    contacts_.expect_slot(receiver);
  }
  void expect_channel(WorkerId receiver) const {
    const std::size_t place = places_[receiver];
    prefetch(&channels_[place != 0 || free_places_.empty() ? place : free_places_.back()]);
    prefetch_to_write(&mailbox_.sendings[contacts_.expect_contact(receiver)], 1);
  }
  void expect_tail(WorkerId receiver) const {
    const Channel& channel = channels_[places_[receiver]];
    if (channel.head != kNoMessage) prefetch(&messages_[channel.tail]);
  }
  void expect_release(WorkerId receiver) const {
    mailbox_.port->settled.expect(receiver);
    prefetch_line(&mailbox_.port->settled);
    prefetch_to_write(&mailbox_.port->releases, 1);
    prefetch(&mailbox_.port->agent_redo);
    prefetch_line(free_places_.data() + free_places_.size());
    const std::uint32_t block = channels_[places_[receiver]].head;
    if (block != kNoMessage) expect_ticket(block);
  }
  void expect_departure(WorkerId receiver) const {
    const std::uint32_t block = channels_[places_[receiver]].cursor;
    if (block != kNoMessage) expect_message(block);
  }
  void expect_rest_of_departure(WorkerId receiver) const {
    const std::uint32_t block = channels_[places_[receiver]].cursor;
    if (block == kNoMessage) return;
    expect_blocks(block);
    if (messages_[block].next != kNoMessage) expect_message(messages_[block].next);
  }
  // For one message: to release it, or else to send it, in two steps.
  void expect_ticket(std::uint32_t index) const {
    prefetch(&messages_[index]);
    prefetch_to_write(&mailbox_.tickets[index], 1);
  }
  void expect_message(std::uint32_t index) const {
    prefetch(&messages_[index]);
    prefetch_line(&mailbox_.chain[index]);
  }
  void expect_blocks(std::uint32_t index) const {
    const std::size_t bytes = sizeof(Envelope) + messages_[index].envelope.length;
    prefetch_to_read(mailbox_.block(index), std::min(bytes, kSendBlockBytes));
    if (bytes <= kSendBlockBytes || !usable_.has_already(index)) return;
    const std::uint32_t second = std::min(mailbox_.chain[index], mailbox_.geometry.send_blocks);
    prefetch_to_read(mailbox_.block(second), bytes - kSendBlockBytes);
  }

  void grow();
  // An empty one, which must stay so, if the channel is idle.
  [[nodiscard]] Channel& channel(WorkerId receiver) { return channels_[places_[receiver]]; }
  // Of an idle channel too.
  [[nodiscard]] SendState state_of(WorkerId receiver) const {
    return places_[receiver] != 0 ? channels_[places_[receiver]].state : stored_state(receiver);
  }
  // The channel's last message. Once that has left, its record is seldom still in the cache.
  [[nodiscard]] Mark newest(WorkerId receiver) const {
    if (places_[receiver] == 0) return stored_state(receiver).accepted;
    const Channel& channel = channels_[places_[receiver]];
    if (channel.head == kNoMessage) return channel.state.accepted;
    return channel.cursor == kNoMessage ? channel.state.left
                                        : messages_[channel.tail].envelope.mark;
  }
  // The channel has nothing open. Its record is kept only if a list of work still names it, or it
  // `spares_a_row`: the next run could then say what changed since the last.
  void rest(WorkerId receiver, bool spares_a_row);
  // Gives back the memory that a lower limit on send blocks has left unused.
  void trim();
  // Whether the channel can do without its contact: it only waits, or is idle and then forgotten.
  // One that goes `for_good` must be idle, and have no outcomes that are unread.
  bool release_channel(WorkerId receiver, bool for_good);
  // Call once the contact of a channel that waits has been folded.
  void follow_fold(WorkerId receiver);
  // Must be true before a message leaves. One that only waits has no contact, so that channels to
  // dead receivers cannot use them all up.
  bool take_turn(WorkerId receiver) {
    if (!contacts_.folds()) return take_contact(receiver);
    // What has left must be able to go again, or the channel could never give way.
    const Channel& own = channel(receiver);
    if (messages_[own.cursor].envelope.mark <= own.state.left) return true;
    if (!turns_.take(kOutgoing, receiver)) return false;
    turns_.note_used(kOutgoing, receiver);
    return true;
  }
  [[nodiscard]] const Waiting& message(std::uint32_t index) const { return messages_[index]; }
  // Call when it leaves, unless an earlier copy may have been accepted.
  void date_departure(std::uint32_t index) {
    Waiting& message = messages_[index];
    if (message.left_after_ms == Waiting::kNoNews) return;
    const Time wait = context_.now - message.envelope.sent_at;
    const Time wait_ms = wait / kMillisecond - (wait < 0 ? 1 : 0);
    message.left_after_ms = static_cast<std::int16_t>(std::clamp<Time>(wait_ms, -0x7fff, 0x7fff));
  }
  void copy_payload(const Waiting& message, Buffer& out) {
    const std::size_t length = message.envelope.length;
    std::byte* place = out.prepare(length);
    const auto copy = [&](const std::byte* piece, std::size_t count) {
      copy_bytes({piece, count}, place);
      place += count;
    };
    if (usable_.has(block_of(message))) {
      mailbox_.for_each_piece(block_of(message), length, copy,
                              [&](std::uint32_t block) { return usable_.has(block); });
    } else {
      std::memset(place, 0, length);
    }
    out.commit(length);
  }
  // Starts loading that message's first block, and returns the next message.
  [[nodiscard]] std::uint32_t expect_payload(std::uint32_t index) const {
    if (index == kNoMessage) return index;
    const Waiting& message = messages_[index];
    prefetch_to_read(mailbox_.block(index),
                     std::min(sizeof(Envelope) + message.envelope.length, kSendBlockBytes));
    if (message.next - index <= kMostExpected) prefetch(&message + kMostExpected);  // A stream.
    return message.next;
  }
  [[nodiscard]] bool any_expire() const { return any_expire_; }
  // The last of the messages at the channel's front that have all expired, if any.
  [[nodiscard]] Mark last_expired(const Channel& channel) const;
  // The same for those whose receiver has retired.
  [[nodiscard]] Mark last_for_retired(WorkerId receiver) const;
  // And for replies whose askers have ended, by this report on their worker.
  [[nodiscard]] Mark last_for_ended(const Channel& channel, const LifeRecord& asker);
  // Those in the public id of a waiting message's receiver, or -1 if its sender has since turned to
  // a later owner of the column.
  [[nodiscard]] int reuses_addressed(std::uint32_t index) const;
  // Whether its newest message is for a later owner of the column than that of its binding.
  [[nodiscard]] bool has_turned_to_successor(WorkerId receiver) const;
  // Every open channel, and perhaps some that no longer are.
  [[nodiscard]] const std::vector<WorkerId>& listed() const { return listed_; }
  // Takes the channels that rest off that list.
  void prune();
  // Whether the channel may have a message that cannot leave. None of these touches its record.
  [[nodiscard]] bool is_held(WorkerId receiver) const { return is_held_[receiver]; }
  void set_held(WorkerId receiver, bool is_held) { is_held_[receiver] = is_held; }
  // False the first time that it is asked since the channel came into use.
  bool has_aged(WorkerId receiver) {
    const bool had = has_aged_[receiver];
    has_aged_[receiver] = true;
    return had;
  }

  // Gives every open message up to `last` this fate. False if the channel's ring and the table are
  // both full, until the worker has read some outcomes, or if there is no room for a contact.
  bool settle(WorkerId receiver, Mark last, Fate fate);
  // Call before a message leaves a channel that is not bound. Those of incarnations before `first`
  // that are not here came from another mailbox, and what the receiver says of them is no news.
  void pass_over(WorkerId receiver, Incarnation first);
  // Publishes the channel's state, then frees the blocks of the messages that it is done with.
  // Call it before anything that depends on the new state leaves.
  void commit(WorkerId receiver);
  // The same if nothing more was accepted or settled. The channel must have a contact.
  void commit_departure(WorkerId receiver) { publish(receiver, channel(receiver).state); }
  // Call before committing the outcomes that came with them.
  void note_readers(WorkerId receiver, const Readership& readers);
  // Leaves the next agent word of whether, and since when, the channel's messages are timing out.
  void note_stuck(WorkerId receiver);
  // Moves fates from the table to the rings that the worker has read. Call each turn, and by the
  // time that it returns.
  Time record_waiting();
  [[nodiscard]] OutcomeTable& table() { return table_; }
  // The channels that owe their receivers a row.
  std::span<Debt> debts();
  // The receiver has taken one that left after all messages up to `through` were sent.
  void note_row_taken(WorkerId receiver, Mark through);
  // By then it had accepted those up to this mark, which may include one that was given up.
  void note_late_acceptance(WorkerId receiver, Mark accepted);
  // Whether the worker has left this machine, so that nobody may ever read its outcomes.
  void set_abandoned(bool is_abandoned) { is_abandoned_ = is_abandoned; }
  // The reasons to wake the worker that have come up since the last call.
  std::uint32_t take_wake_reasons() { return std::exchange(wake_reasons_, 0); }
  [[nodiscard]] std::uint64_t bytes() const {
    return (blocks_held_ + parked_.size()) * kSendBlockBytes;
  }

  [[nodiscard]] const Geometry& geometry() const { return mailbox_.geometry; }

  Testimony& testimony;

 private:
  // `ahead` must be below the size of the ring.
  [[nodiscard]] std::uint32_t block_ahead(std::size_t ahead) const {
    const std::size_t place = next_place_ + ahead;
    return std::min(mailbox_.submissions[place < ring_ ? place : place - ring_],
                    mailbox_.geometry.send_blocks - 1);
  }
  // For a moment's work, which needs no turn.
  bool take_contact(WorkerId receiver) {
    return contacts_.slot(receiver) != 0 || contacts_.add(receiver);
  }
  bool admits(WorkerId receiver);
  WorkerId enqueue(std::uint32_t block);
  [[nodiscard]] SendState stored_state(WorkerId receiver) const;
  void list(WorkerId receiver);
  void resume_timeouts();
  [[nodiscard]] std::uint32_t block_of(const Waiting& message) const {
    return static_cast<std::uint32_t>(&message - messages_.data());
  }
  void cover_block(std::uint32_t block);
  bool open_channel(WorkerId receiver);
  void list_debt(WorkerId receiver);
  bool clear_debt(WorkerId receiver);
  void give_up_news(WorkerId receiver, Waiting& message);
  void owe_for_expired(WorkerId receiver, Mark last = kLastMark);
  bool record(WorkerId receiver, SendState& state, Mark after, Fate fate);
  bool record_waiting(WorkerId receiver);
  bool keep_fate(WorkerId receiver, Mark last, Fate fate);
  void publish(WorkerId receiver, SendState state);
  std::size_t own_blocks(const Envelope& envelope, int change) {
    return envelope.copy == 0 ? send_blocks_for(envelope.length)
                              : own_blocks_of_copy(envelope, change);
  }
  std::size_t own_blocks_of_copy(const Envelope& envelope, int change);

  Context& context_;
  Contacts& contacts_;
  ContactTurns& turns_;
  Mailbox mailbox_;
  UsableBlocks usable_{context_.host, mailbox_};
  // What the channels' rings have no room for yet. Without it, a sender that is busy or gone would
  // leave fates on its receiver's machine, and the channel could not move on to a successor.
  OutcomeTable table_{context_, mailbox_, mailbox_.outcomes(Traffic::sent)};
  Time recorded_at_ = 0;  // When a fate last left that table.
  Time record_again_at_ = 0;
  std::vector<Channel> channels_{1};   // The first stands for every idle one.
  std::vector<std::uint16_t> places_;  // Among those, by receiver.
  std::vector<std::uint16_t> free_places_;
  // For each payload that is shared, by its sender's count of sends before it: the messages left.
  std::map<Mark, int> sharers_;
  std::vector<Debt> debts_;  // By receiver. Some may have been paid.
  std::vector<WorkerId> listed_;
  std::vector<bool> is_listed_;
  std::vector<bool> is_held_;
  std::vector<bool> has_aged_;
  std::vector<bool> is_in_use_;    // Since it last rested.
  std::vector<Waiting> messages_;  // By first block, so they lie in the same order as those.
  std::uint32_t ring_;
  std::uint64_t taken_;
  std::uint64_t submitted_by_last_turn_ = 0;
  std::uint32_t next_place_ = 0;  // `taken_`, as a place in the ring.
  std::uint64_t releases_;
  std::uint64_t blocks_held_ = 0;
  // In order, the messages for receivers that had no room for a channel at the last try.
  std::vector<std::uint32_t> parked_;
  std::vector<bool> is_parked_;  // By receiver.
  Time retry_at_ = 0;
  Time parked_since_ = kEndOfTime;
  Recall recall_;
  std::uint32_t wake_reasons_ = 0;
  bool any_expire_ = false;    // Some message may have had a time of expiry.
  bool settled_some_ = false;  // Since the last commit.
  bool failed_some_ = false;
  bool is_abandoned_ = false;
};

}  // namespace hearsay
