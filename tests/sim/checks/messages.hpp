// The truth about every message, and promises 2, 4 and 6.
#pragma once

#include "sim/checks/health.hpp"

namespace hearsay::sim {

// What `news` may say of a message, given when its sender's row could have been read.
struct NewsBounds {
  std::uint32_t least = 0;
  std::uint32_t most = 0;
  bool alone = false;          // Nothing else reached its receiver in that step of the agent.
  bool learnt_beyond = false;  // In that step the receiver learnt what the sender never knew.
};

struct SentMessage {
  MessageId id;
  const Lifetime* sender = nullptr;
  Bytes payload;
  std::uint64_t event = 0;
  std::uint64_t send_count = 0;
  Time sent_at = 0;
  Time expires_at = kEndOfTime;
  std::shared_ptr<const PlainRow> row;  // What the sender knew of others when it sent.

  Label label = {};
  Time made_up_when_sent = 0;  // For pauses, by its sender's machine. Set with the label.
  std::vector<const SentMessage*> replies = {};

  std::optional<NewsBounds> news;
  const Lifetime* reader = nullptr;
  bool confirmed = false;
  bool rejected = false;
  std::optional<Fate> outcome;
  const Lifetime* told_to = nullptr;  // It was given the failure, and has not dismissed it.
  bool abandoned = false;             // It had no outcome when an incarnation of its sender closed.

  [[nodiscard]] bool has_outcome_due() const {
    return !label.is_request && id.track != Track::reply;
  }
};

// For the first message of a channel. Enough to lose a relay or two on the way.
inline constexpr Time kLongestWait = 1500 * kMillisecond;
// What placing a time on another machine's clock may cost, while no link is slow.
inline constexpr Time kMostEarly = 100 * kMillisecond;
// However large its backlog, an outcome may come no later than this after its usual deadline.
inline constexpr Time kLongestDrain = 40 * kSecond;

class Messages {
 public:
  Messages(Timeline& timeline, Tally& tally, Lives& lives, Health& health)
      : timeline_(timeline), tally_(tally), lives_(lives), health_(health) {}

  // The payload must stay valid for the whole run.
  void sent(Lifetime& sender, const MessageId& id, WorkerId peer, Bytes payload,
            std::uint64_t events_ago = 0);
  // These two follow `sent`.
  void labelled(const MessageId& id, const Label& label);
  void expires(const MessageId& id, Time lifetime);
  // A purge was ordered of what arrived before that true time.
  void purged(const Lifetime& reader, WorkerId sender, Time before);
  void refused(const Lifetime& sender, WorkerId peer, std::size_t bytes, Errc reason,
               Track track = Track::ordinary);
  // Refreshes the rows of the computer's workers, after a step of its agent.
  void notice_arrivals(const Computer& computer);
  void received(Lifetime& reader, const Message& message);
  void confirmed(const Lifetime& reader, const MessageId& id, Confirm how);
  void rejected(const MessageId& id);
  void answered(Lifetime& asker, const MessageId& id, const Result<Reply>& result);
  void reported(const Lifetime& life, const std::vector<Outcome>& outcomes);
  // When a sender last read as many runs of one channel's outcomes as its record holds. That
  // excuses nothing, and is long ago, while a running sender waits on a channel that stands still.
  [[nodiscard]] Time full_record_read_at() const;
  // It has dismissed the failures that it was given: all, or only its own.
  void dismissed(const Lifetime& life, bool only_its_own);
  void closed(const Lifetime& life);
  // Its flush succeeded, and covered all that it has sent.
  void flushed(const Lifetime& life);
  // An incarnation that has closed must have been told of all that it sent.
  void require_all_reported(const Lifetime& life);

  // Describes a message that still lacks the outcome that is due for it.
  [[nodiscard]] Complaint unsettled(const Fleet& fleet);
  // The same, but it leaves out one that is `late` by less than its receiver's machine has needed
  // for its backlog since `quiet_at`, as long as its own channel keeps moving.
  [[nodiscard]] Complaint overdue(const Fleet& fleet, Time quiet_at, Time late);
  // Describes an expired message whose knowledge has yet to arrive, though it could.
  [[nodiscard]] Complaint untaught(const Fleet& fleet);

 private:
  struct Channel {
    std::map<Incarnation, std::deque<SentMessage>> sent;
    std::vector<SentMessage*> reads;  // In the order in which they were received.
    std::vector<SentMessage*> unconfirmed;
    std::map<const Lifetime*, Mark> purged_through;  // By reader.
    Time read_at = 0;                                // Of the last of `reads`.
    Time told_at = 0;                                // When its sender last learnt an outcome.

    [[nodiscard]] bool moves(Time now) const {
      return now - std::max(read_at, told_at) <= kLongestWait;
    }
    [[nodiscard]] bool idle() const {
      return std::ranges::all_of(
          sent, [](const auto& entry) { return entry.second.back().outcome == Fate::delivered; });
    }
  };
  struct Sender {
    std::uint64_t send_count = 0;
    std::shared_ptr<PlainRow> row;
    bool failed = false;
    std::vector<SentMessage*> failures_in_hand;
  };

  Channel& channel(const MessageId& id) { return channels_[ends_of(id)]; }
  SentMessage* find(const MessageId& id);
  void judge_last_arrival(const Lifetime& life, const PlainRow& before, bool alone);
  void check_order(const Channel& channel, const SentMessage& message) const;
  void check_not_dropped(const SentMessage& message);
  [[nodiscard]] bool was_dropped(const SentMessage& message, Fate fate);
  [[nodiscard]] bool may_be_owed_row(WorkerId receiver) const;
  void check_wait(const SentMessage& message, Time last_read_at);
  void check_knowledge(Lifetime& reader, const SentMessage& message);
  void check_waited(const SentMessage& message, Duration waited);
  void check_failure(const SentMessage& message, Fate fate);
  void check_news(const SentMessage& sent, const News& news);
  void settle(const Lifetime& told, SentMessage& message, Fate fate);
  [[nodiscard]] const Lifetime* due_reader(const SentMessage& message);
  [[nodiscard]] bool has_calm_way(const SentMessage& message, const Lifetime& reader);
  [[nodiscard]] const Lifetime& first_reader(const Lifetime& reader) const;
  [[nodiscard]] const Lifetime* due_heir(const SentMessage& message);
  [[nodiscard]] std::map<MachineId, Time> backlog_times(Time since);
  [[nodiscard]] Complaint first_owed(const Fleet& fleet, const std::set<MachineId>& excused);
  [[nodiscard]] bool is_owed(const SentMessage& message, const Fleet& fleet) const;

  Timeline& timeline_;
  Tally& tally_;
  Lives& lives_;
  Health& health_;
  std::map<Ends, Channel> channels_;
  // By sender, or any, and receiver. An order also covers a channel that is first used just after.
  std::map<std::pair<WorkerId, WorkerId>, Time> purged_before_;
  std::map<WorkerId, Time> first_expiry_;  // By receiver.
  std::map<const Lifetime*, Sender> senders_;
  struct AgentRecord {
    Complaint taught;
    std::uint64_t rows_without_message = 0;
  };
  std::map<std::pair<std::size_t, Time>, AgentRecord> agents_;  // By computer and start.
  Time full_record_read_at_ = 0;
};

inline std::string label(const MessageId& id) {
  return fmt::format("w{}/{:x}>w{}{}{}", id.sender, id.incarnation, id.receiver,
                     std::string_view("#!=")[index_of(id.track)], id.number);
}

}  // namespace hearsay::sim
