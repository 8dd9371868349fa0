// One incarnation of a worker, over its mapped mailbox and view. No I/O, no waiting and no locks:
// `Worker` adds those, and the simulator drives this directly.
#pragma once

#include "client/inbox_reader.hpp"
#include "client/ledger.hpp"
#include "client/open_requests.hpp"
#include "client/send_buffer.hpp"
#include "client/state_writer.hpp"
#include "client/view_reader.hpp"

namespace hearsay {

inline bool lacks_room(const Result<MessageId>& result) {
  return !result && result.error().code == Errc::no_room;
}

// How a message is to go.
struct Postage {
  Time expires_at = kEndOfTime;
  Track track = Track::ordinary;
  Label label = {};
  std::optional<Time> due = {};  // A request's deadline, if its caller waits by another clock.
};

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
           const SpareMemory& spare = {});
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;

  [[nodiscard]] WorkerId id() const override { return tenancy_.permit.worker; }
  // Messages and their outcomes have such ids, and sends take them.
  [[nodiscard]] WorkerId public_id() const { return tenancy_.public_id; }
  [[nodiscard]] Incarnation incarnation() const override { return tenancy_.permit.incarnation; }
  [[nodiscard]] Stamp knows(WorkerId q) const override;
  void learn(WorkerId q, Stamp stamp) override;
  void note_fetched(WorkerId q, Stamp version, Stamp event) override;

  // From now on the `now` of a send or receive may be up to `lag` old, and this reads `clock` where
  // that matters.
  void use_clock(Time (*clock)(), Time lag) {
    tenancy_.clock = clock;
    mailbox_.header->send_lag.store(lag_ = lag);
  }
  // What it reads of other workers' columns then counts against the view's `groups_limit`.
  void use_budget(PageBudget& budget) { tenancy_.page_budget = &budget; }
  // Whether a send or receive needs the exact time to tell whether it starts a new event.
  [[nodiscard]] bool is_near_new_event(Time now) const {
    return interval_ends_ != 0 && now + lag_ / 2 >= interval_ends_;
  }
  [[nodiscard]] bool has_deep_send_buffer() const {
    return half(Track::ordinary).buffer.allocated_blocks() >= 8192;
  }

  // Every call that takes `now` does this too.
  void show_life(Time now) {
    // The agent reads this line, so leave it alone most of the time.
    if (now - life_ < kMillisecond) return;
    mailbox_.header->recent_calls.note(
        std::exchange(life_, now), mailbox_.port->letters_taken.load(std::memory_order_relaxed));
    mailbox_.header->life.store(now, std::memory_order_relaxed);
    heed_agent(now);
  }
  // Takes up what the agent has changed, such as the limit of the send buffer.
  void heed_agent(Time now);
  // The agent has ended this incarnation, or the machine was superseded.
  [[nodiscard, gnu::always_inline]] bool evicted() const {
    return view_.header->superseded.load(std::memory_order_relaxed) != 0 ||
           live_permit_->read([&](const Permit& permit) {
             return permit.incarnation != tenancy_.permit.incarnation ||
                    permit.worker != tenancy_.permit.worker || permit.phase != Phase::running;
           });
  }

  Result<MessageId> try_send(WorkerId peer, Bytes payload, Time now, const Postage& postage,
                             Spare spare = Spare::take) {
    show_life(now);
    return accept(peer, payload, now, postage, 0, spare);
  }
  Result<MessageId> try_send(WorkerId peer, Bytes payload, Time now, Time expires_at = kEndOfTime) {
    return try_send(peer, payload, now, Postage{expires_at});
  }
  // Tries each peer whose result is `no_room`, and says whether none is left.
  bool try_send_to_all(std::span<const WorkerId> peers, Bytes payload, Time now,
                       const Postage& postage, std::span<Result<MessageId>> results);
  // For a send that has found no room, and will try again before that time.
  void claim_room(WorkerId peer, Bytes payload, const Postage& postage, Time until) {
    half(postage.track)
        .buffer.claim_room(peer, postage.label.bytes(postage.track).size() + payload.size(), until);
  }
  // A request and a reply are sent like any message, with these.
  static Postage postage_of_request(Time deadline, std::uint64_t tag) {
    return {deadline, Track::urgent, {.tag = tag, .is_request = true}};
  }
  [[nodiscard]] Result<Postage> postage_of_reply(const MessageId& request) const;
  // `own_now` is on the clock of `Postage::due`, if that is another.
  Result<Reply> try_take_reply(const MessageId& request, Time now,
                               std::optional<Time> own_now = std::nullopt);
  [[nodiscard]] bool awaits_reply(const MessageId& request, Time own_now);
  std::optional<MessageId> next_finished_request();
  OpenRequests& requests() { return requests_; }

  Result<Message> try_receive(Time now, From from = From::any);
  Result<> confirm(const MessageId& id);
  Result<> reject(const MessageId& id);
  // Rejects consecutive messages of one sender, unless none is unsettled.
  void reject_oldest_run();
  void reject_all() {
    while (has_unsettled()) reject_oldest_run();
  }
  // If not, a rejection makes earlier messages `unknown` too. The agent makes room (kMessages).
  [[nodiscard]] bool has_room_to_reject() const;
  [[nodiscard]] bool has_unsettled(From from = From::any) const;
  Stamp tick(Time now);
  Result<> hold(WorkerId subject, Stamp stamp, Time now);
  Result<Stamp> publish(Bytes state, Time now, bool is_head = false);
  Result<> begin_log();
  [[nodiscard]] const StateWriter& state() const { return state_; }
  // Whether the last version is from before a recovery, after which only a later one is confirmed.
  [[nodiscard]] bool must_publish_again() const {
    return state_.recoveries() < view_.header->dealings.recoveries.load();
  }
  Result<> busy_for(Duration span, Time now);
  void stop_receiving(Drain drain = Drain::last_on_machine, From from = From::any);
  Result<> set_queue_grace(Duration grace);
  [[nodiscard]] const std::vector<Outcome>& left_unsettled() const { return left_unsettled_; }
  // Stopped, and no message is or will be waiting.
  [[nodiscard]] bool drained(From from = From::any) const;
  // Counts refusals that were passed on to the program.
  void count_refusals(std::uint64_t count);

  // Outcomes and flushing.
  Ledger& ledger() { return ledger_; }
  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  // The program has looked for an outcome or for room in vain, so statuses should not be put off.
  void note_awaiting();
  // It can do nothing until they come, so they should be sent as soon as they are known.
  void note_flushing();

  // The last payload of each queue, until the next receive ends its life.
  [[nodiscard]] std::array<Bytes, 2> payloads_in_hand() const;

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
  // The worker's half of a port.
  struct Half {
    Half(Tenancy& tenancy, const Mailbox& mailbox, const SpareMemory& spare)
        : port(*mailbox.port),
          buffer(mailbox, tenancy.view.column_count(), spare,
                 std::bind_front(share_of_living, std::cref(tenancy))),
          reader(tenancy, mailbox, spare) {}

    PortHeader& port;
    SendBuffer buffer;
    InboxReader reader;
    std::optional<Drain> drain;
  };
  // One for each track that the mailbox has.
  using Halves = std::vector<std::unique_ptr<Half>>;
  static double share_of_living(const Tenancy& tenancy, WorkerId receiver, Time oldest_sent_at);
  static Halves take_over(Tenancy& tenancy, const Mailbox& mailbox, const SpareMemory& spare);

  [[nodiscard]] Half& half(Track track) const { return *halves_[index_of(track)]; }
  // Those that such a receive covers.
  [[nodiscard]] std::span<const std::unique_ptr<Half>> queues(From from = From::any) const {
    const std::size_t end =
        from == From::ordinary ? 1 : std::min(halves_.size(), index_of(Track::reply));
    return std::span(halves_).first(end).subspan(from == From::urgent ? 1 : 0);
  }
  // For an id of no queue, one that will refuse it.
  [[nodiscard]] InboxReader& reader_of(const MessageId& id) const {
    return half(index_of(id.track) < queues().size() ? id.track : Track::ordinary).reader;
  }
  Result<Message> receive_from_either(Time now);
  void explain_end_of_drain(Error& error, From from) const;
  void take_replies(Time now);
  void follow_requests();
  [[nodiscard]] Life life_of(WorkerId peer) const {
    return view_.within(tenancy_.page_budget).life(column_of(peer));
  }
  [[nodiscard]] bool make_room_to_follow(WorkerId peer, const Postage& postage);
  // Returns when the message expires.
  Time begin_to_follow(const MessageId& sent, const Postage& postage);
  [[nodiscard]] Time reply_waited_at(WorkerId server) const;
  void end_hopeless_waits(Time now);
  void tell_of_lost_replies(Time now);
  [[nodiscard]] Error why_it_cannot_carry(Track track) const;
  [[nodiscard]] bool may_hold(WorkerId q, Stamp stamp) const;
  Result<MessageId> accept(WorkerId peer, Bytes payload, Time now, const Postage& postage,
                           std::uint16_t copy, Spare spare);
  [[nodiscard]] Time expiry_of_reply(WorkerId asker, Mark request) const;
  // Above every event and version so far.
  [[nodiscard]] std::uint64_t next_free_number() const;
  Stamp begin_event(std::uint64_t number, Time now);
  void note_event(Time now);
  [[nodiscard]] bool may_send_to(WorkerId receiver) const;

  View view_;
  Mailbox mailbox_;
  const Latch<Permit>* live_permit_;
  Tenancy tenancy_;
  Halves halves_;
  OpenRequests requests_;
  Ledger ledger_;
  StateWriter state_{mailbox_, tenancy_.permit.incarnation};

  Stamp stamp_;
  Time interval_ends_ = 0;
  Time life_ = 0;
  Time lag_ = 0;
  Stats stats_;
  std::optional<std::uint64_t> fleet_digest_;
  std::size_t channels_ = view_.column_count();  // That there may be, as of that digest.
  std::uint64_t sent_when_awaiting_ = 0;
  std::uint64_t sent_when_flushing_ = 0;
  // The agent's count of releases when a send last found no room.
  std::optional<std::uint64_t> refused_at_;
  Track refused_on_ = Track::ordinary;

  Time waits_reviewed_at_ = 0;  // By the agent's pulse, so that its absence does not count.
  bool is_closing_ = false;
  unsigned urgent_in_a_row_ = 0;
  std::vector<Outcome> left_unsettled_;
  // By subject, a fetched version that is further ahead of its event than the present resolution
  // allows. Empty unless the resolution has fallen to 0.
  std::vector<Stamp> early_versions_;
};

}  // namespace hearsay
