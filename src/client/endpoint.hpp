// One incarnation of a worker, over its mapped mailbox and view. No I/O, no waiting and no locks:
// `Worker` adds those, and the simulator drives this directly.
#pragma once

#include "client/ledger.hpp"
#include "client/send_buffer.hpp"
#include "client/state_writer.hpp"
#include "client/unconfirmed.hpp"
#include "client/view_reader.hpp"

namespace hearsay {

inline bool lacks_room(const Result<MessageId>& result) {
  return !result && result.error().code == Errc::no_room;
}

// The calls mean what they do in `Worker`.
class Endpoint final : public Asker {
 public:
  // Opening takes three steps. With the worker's lock held and a `Permit` that is `hosted`, call
  // `request` and ring the agent's bell. Wait (kWakeControl) until the permit names that request.
  // Then construct the endpoint.
  static std::uint64_t request(const Mailbox& mailbox, Time now,
                               const NewsSubjects& news_subjects = {}, Role role = {},
                               bool fresh_queue = false);
  Endpoint(View view, Mailbox mailbox, const Latch<Permit>& permit, Confirm confirm, Time now,
           SpareMemory spare = {});

  [[nodiscard]] WorkerId id() const override { return permit_.worker; }
  // Messages and their outcomes have such ids, and sends take them.
  [[nodiscard]] WorkerId public_id() const { return public_id_; }
  [[nodiscard]] Incarnation incarnation() const override { return permit_.incarnation; }
  [[nodiscard]] Stamp knows(WorkerId q) const override;
  void learn(WorkerId q, Stamp stamp) override;
  void note_fetched(WorkerId q, Stamp version, Stamp event) override;

  // From now on the `now` of a send or receive may be up to `lag` old, and this reads `clock` where
  // that matters.
  void use_clock(Time (*clock)(), Time lag) {
    clock_ = clock;
    lag_ = lag;
  }
  // What it reads of other workers' columns then counts against the view's `groups_limit`.
  void use_budget(PageBudget& budget) { page_budget_ = &budget; }
  // Whether a send or receive needs the exact time to tell whether it starts a new event.
  [[nodiscard]] bool is_near_new_event(Time now) const {
    return interval_ends_ != 0 && now + lag_ / 2 >= interval_ends_;
  }
  [[nodiscard]] bool has_deep_send_buffer() const { return buffer_.allocated_blocks() >= 8192; }

  // Every call that takes `now` does this too.
  void show_life(Time now) {
    // The agent reads this line, so leave it alone most of the time.
    if (now - life_ < kMillisecond) return;
    life_ = now;
    mailbox_.header->life.store(now, std::memory_order_relaxed);
    heed_agent(now);
  }
  // Takes up what the agent has changed, such as the limit of the send buffer.
  void heed_agent(Time now);
  // The agent has ended this incarnation, or the machine was superseded.
  [[nodiscard]] bool evicted() const {
    return view_.header->superseded.load(std::memory_order_relaxed) != 0 ||
           live_permit_->read([&](const Permit& permit) {
             return permit.incarnation != permit_.incarnation || permit.phase != Phase::running;
           });
  }

  Result<MessageId> try_send(WorkerId peer, Bytes payload, Time now, Time expires_at = kEndOfTime,
                             Spare spare = Spare::take) {
    show_life(now);
    return accept(peer, payload, now, expires_at, 0, spare);
  }
  // Tries each peer whose result is `no_room`, and says whether none is left.
  bool try_send_to_all(std::span<const WorkerId> peers, Bytes payload, Time now, Time expires_at,
                       std::span<Result<MessageId>> results);
  // For a send that has found no room, and will try again before that time.
  void claim_room(WorkerId peer, Bytes payload, Time until) {
    buffer_.claim_room(peer, payload.size(), until);
  }
  Result<Message> try_receive(Time now);
  Result<> confirm(const MessageId& id);
  Result<> reject(const MessageId& id);
  // Rejects consecutive messages of one sender, unless none is unsettled.
  void reject_oldest_run();
  void reject_all() {
    while (has_unsettled()) reject_oldest_run();
  }
  // If not, a rejection makes earlier messages `unknown` too. The agent makes room (kMessages).
  [[nodiscard]] bool has_room_to_reject() const;
  [[nodiscard]] bool has_unsettled() const { return !unconfirmed_.empty(); }
  Stamp tick(Time now);
  Result<> hold(WorkerId q, Stamp stamp, Time now);
  Result<Stamp> publish(Bytes state, Time now);
  [[nodiscard]] const StateWriter& state() const { return state_; }
  Result<> busy_for(Duration span, Time now);
  void stop_receiving(Drain drain = Drain::last_on_machine);
  Result<> set_queue_grace(Duration grace);
  [[nodiscard]] const std::vector<Outcome>& left_unsettled() const { return left_unsettled_; }
  // Stopped, and no message is or will be waiting.
  [[nodiscard]] bool drained() const;
  // Counts refusals that were passed on to the program.
  void count_refusals(std::uint64_t count);

  // Outcomes and flushing.
  Ledger& ledger() { return ledger_; }
  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  // The program has looked for an outcome or for room in vain, so statuses should not be put off.
  void note_awaiting();

  // The last payload, until the next receive ends its life.
  [[nodiscard]] std::optional<Bytes> payload_in_hand() const;

  // The first half of `close`: gives up the unread. Flush between the halves, but do not receive.
  void begin_close();
  // Ends the incarnation. Then ring the agent's bell and release the lock. After it, only the
  // ledger's `outcomes` and `failures` may be used: no query through an `Asker` either.
  void finish_close();

  // Which of the `Interest` bits hold now. To sleep: read the header's `futex`, set the reasons in
  // `worker_waits_for`, issue a sequentially consistent fence, and look once more.
  [[nodiscard]] unsigned ready(unsigned interest);
  // Whether the calls since the last time need the agent's bell rung. Ask after each call.
  [[nodiscard]] bool take_ring();

  [[nodiscard]] Stats stats();

 private:
  [[nodiscard]] Time exact(Time now) const {
    return clock_ != nullptr ? view_.time_at(clock_()) : now;
  }
  void note_heard(WorkerId sender);
  [[nodiscard]] bool may_hold(WorkerId q, Stamp stamp) const;
  const std::byte* take_live_letter(Letterhead& letter, Time now);
  Result<MessageId> accept(WorkerId peer, Bytes payload, Time now, Time expires_at,
                           std::uint16_t copy, Spare spare);
  void pass_letter();
  void list_left_unsettled();
  bool is_next_for_successor();
  // Above every event and version so far.
  [[nodiscard]] std::uint64_t next_free_number() const;
  Stamp begin_event(std::uint64_t number, Time now);
  void note_event(Time now);
  [[nodiscard]] bool may_send_to(WorkerId receiver) const;
  [[nodiscard]] bool may_have_received(const MessageId& message) const;
  void note_rejected(WorkerId sender, Mark after, Mark through);
  void release_settled(WorkerId sender);
  void prefetch_letters();
  void prefetch_next_contact() const;
  bool has_message();
  void end_last_payload();
  void free_inbox();
  const std::byte* take_letter();
  void note_reading(const Letterhead& letter);
  [[nodiscard]] bool blocks_inbox() const;

  View view_;
  PageBudget* page_budget_ = nullptr;
  Mailbox mailbox_;
  const Latch<Permit>* live_permit_;
  Permit permit_;
  WorkerId public_id_ = view_.id_at(permit_.worker, permit_.incarnation);
  Confirm confirm_;
  SendBuffer buffer_;
  Ledger ledger_;
  StateWriter state_{mailbox_, permit_.incarnation};

  Stamp stamp_;
  Time interval_ends_ = 0;
  Time life_ = 0;
  Time (*clock_)() = nullptr;
  Time lag_ = 0;
  Stats stats_;
  std::optional<std::uint64_t> fleet_digest_;
  std::size_t channels_ = view_.column_count();  // That there may be, as of that digest.
  std::uint32_t ring_reasons_ = 0;
  std::uint64_t sent_when_awaiting_ = 0;
  // The agent's count of releases when a send last found no room.
  std::optional<std::uint64_t> refused_at_;

  std::uint64_t head_;  // Past the last message returned.
  std::size_t head_offset_ = head_ % mailbox_.geometry.inbox_bytes;
  std::uint64_t prefetched_ = 0;
  std::uint64_t freed_when_rung_ = head_;
  std::uint64_t tail_;
  std::uint64_t letters_passed_ = 0;            // Handed over or skipped.
  std::optional<WorkerId> heard_;               // Marked by `take_ring`, whose fence it shares.
  std::uint64_t letters_to_pass_ = UINT64_MAX;  // The rest are for a successor.
  Time stopped_at_ = kEndOfTime;  // So are those that arrived later, since drops shorten the queue.
  std::vector<Outcome> left_unsettled_;
  std::optional<MessageId> last_received_;
  WorkerId last_sender_ = 0;
  Bytes last_payload_;
  std::vector<News::Entry> news_entries_;
  Unconfirmed unconfirmed_;
  // By subject, a fetched version that is further ahead of its event than the present resolution
  // allows. Empty unless the resolution has fallen to 0.
  std::vector<Stamp> early_versions_;
};

}  // namespace hearsay
