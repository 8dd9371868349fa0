// The worker's side of one port's queue: taking its letters, and settling them.
#pragma once

#include "client/request_deadlines.hpp"
#include "client/retired_senders.hpp"
#include "client/tenancy.hpp"
#include "client/unconfirmed.hpp"

namespace hearsay {

// The calls mean what they do in `Endpoint`.
class InboxReader {
 public:
  // Begins where the agent has said.
  InboxReader(Tenancy& tenancy, const Mailbox& mailbox, const SpareMemory& spare);

  // Whether a receive has anything to do.
  [[nodiscard]] bool is_ready(Time now) { return has_message(now) || blocks_inbox(); }
  void end_last_payload();
  // The last payload must have been ended.
  Result<Message> try_receive(Time now);
  // The request that the last message answers, if it is a reply.
  [[nodiscard]] Mark last_answered() const { return last_answered_; }
  [[nodiscard]] Time deadline_of(const MessageId& request) const { return deadlines_.of(request); }
  [[nodiscard]] std::optional<Bytes> payload_in_hand() const;

  Result<> confirm(const MessageId& message);
  Result<> reject(const MessageId& message);
  void reject_oldest_run();
  [[nodiscard]] bool has_room_to_reject() const;
  [[nodiscard]] bool has_unsettled() const { return !unconfirmed_.empty(); }
  // Lets go of the contacts of retired senders, which the agent wants back.
  void set_aside_retired();

  // Call before the first receive.
  void list_left_unsettled(std::vector<Outcome>& ranges, Incarnation& last_reader) const;
  // Leaves to a successor all that arrives from then on, or with `kEndOfTime` nothing.
  void stop_at(Time time);
  // `is_final` if the agent will queue nothing more.
  [[nodiscard]] bool drained(bool is_final, bool awaits_agent) const;
  [[nodiscard]] std::uint64_t unread() const;

 private:
  [[nodiscard]] WorkerId public_id() const { return tenancy_.public_id; }
  [[nodiscard]] Incarnation incarnation() const { return tenancy_.permit.incarnation; }
  void note_heard(WorkerId sender) { tenancy_.note_heard(mailbox_.port->heard, sender); }
  [[nodiscard]] bool has_message(Time now);
  [[nodiscard]] Letterhead next_letterhead() const;
  [[nodiscard]] bool awaits_clock_check(Time now) const;
  [[nodiscard]] bool may_have_expired(const Letterhead& letter, Time now) const;
  [[nodiscard]] bool is_from_afar(const Letterhead& letter) const;
  bool is_next_for_successor();
  void free_inbox();
  void prefetch_letters();
  void expect_contacts();
  void prefetch_next_contact() const;
  const std::byte* take_letter(Time now);
  const std::byte* take_live_letter(Letterhead& letter, Time& now);
  void set_aside(WorkerId column);
  void note_reading(const Letterhead& letter);
  void pass_letter();
  News news_of(const Letterhead& letter);
  [[nodiscard]] bool may_have_received(const MessageId& message) const;
  // These two take a public id.
  void note_rejected(WorkerId sender, Mark after, Mark through);
  void release_settled(WorkerId sender);
  [[nodiscard]] bool blocks_inbox() const;

  Tenancy& tenancy_;
  const View view_ = tenancy_.view;
  Mailbox mailbox_;
  const QueueStart start_ = mailbox_.port->start.load();
  std::uint64_t head_ = start_.position;  // Past the last message returned.
  std::uint64_t tail_ = head_;
  std::size_t head_offset_ = head_ % mailbox_.geometry.inbox_bytes;
  std::uint64_t prefetched_ = 0;
  std::uint64_t freed_when_rung_ = head_;
  std::uint64_t letters_passed_ = 0;            // Handed over or skipped.
  std::uint64_t letters_to_pass_ = UINT64_MAX;  // The rest are for a successor.
  Time stopped_at_ = kEndOfTime;  // So are those that arrived later, since drops shorten the queue.
  std::optional<WorkerId> in_hand_from_;
  WorkerId last_sender_ = 0;
  Bytes last_payload_;
  Mark last_answered_;
  std::vector<News::Entry> news_entries_;
  // The public ids that `news_about` named, in order. The agent follows their columns.
  std::optional<std::vector<WorkerId>> subjects_;
  Unconfirmed unconfirmed_;
  RetiredSenders retired_;
  RequestDeadlines deadlines_{mailbox_.track};
};

}  // namespace hearsay
