// Promise 4: compares, channel by channel, what was sent, what was read and what senders were told.
#include <algorithm>
#include <hearsay/worker.hpp>

#include "check/history.hpp"

namespace hearsay::chaos {
namespace {

// Messages `first` to `last` of one incarnation of a sender.
struct Range {
  Word incarnation;
  Word first;
  Word last;
};

// A set of messages of one channel.
class Messages {
 public:
  void add(const Range& range) {
    if (range.first > range.last) return;
    Position from{range.incarnation, range.first};
    Position to{range.incarnation, range.last + 1};
    auto next = ends_.lower_bound(from);
    while (next != ends_.end() && next->second <= to) {
      from = std::min(from, next->second);
      to = std::max(to, next->first);
      next = ends_.erase(next);
    }
    ends_.emplace(to, from);
  }

  // The number of the first message of `range` that is in the set; 0 if there is none.
  [[nodiscard]] Word first_in(const Range& range) const {
    const auto run = ends_.upper_bound({range.incarnation, range.first});
    if (run == ends_.end() || run->second > Position{range.incarnation, range.last}) return 0;
    return std::max(range.first, run->second.number);
  }

  // The number of the first message of `range` that is not in the set; 0 if there is none.
  [[nodiscard]] Word first_missing(const Range& range) const {
    if (range.first > range.last) return 0;
    if (first_in(range) != range.first) return range.first;
    const Word end = ends_.upper_bound({range.incarnation, range.first})->first.number;
    return end > range.last ? 0 : end;
  }

 private:
  std::map<Position, Position> ends_;  // From one past a run's end to its start. No two touch.
};

struct Channel {
  std::map<Incarnation, SentRun> sent;
  std::vector<std::pair<const Life*, ToldRun>> told;
  std::vector<std::pair<const Life*, ReadRun>> read;
  std::vector<std::pair<const Life*, InHand>> in_hand;
  std::set<Position> rejected;
  std::vector<Range> confirmed_alone;
};

class ChannelCheck {
 public:
  ChannelCheck(const History& history, Findings& findings, Word sender, Word receiver,
               const Channel& channel)
      : history_(history),
        findings_(findings),
        sender_(sender),
        receiver_(receiver),
        channel_(channel),
        to_repeat_(channel.in_hand) {}

  void run() {
    check_reads();
    for (const Range& message : channel_.confirmed_alone) confirmed_.add(message);
    for (const auto& [life, run] : channel_.told) {
      if (is_repeat(*life, run.told)) continue;
      for (const Range& range : sent_within(run.told)) check_outcome(*life, run, range);
    }
    if (!history_.lost(receiver_)) check_nothing_vanished();
  }

 private:
  // The most that the incarnation can have sent: it may have died inside an accepted send.
  [[nodiscard]] Word most_sent(Incarnation incarnation) const {
    const Life* life = history_.find(sender_, incarnation);
    if (life == nullptr) return 0;
    const auto sent = channel_.sent.find(incarnation);
    const Calling& unfinished = life->summary.unfinished;
    return (sent == channel_.sent.end() ? 0 : sent->second.last) +
           (unfinished.call == Call::send && unfinished.peer == receiver_ ? 1 : 0);
  }

  [[nodiscard]] std::vector<Range> sent_within(const Told& told) const {
    std::vector<Range> ranges;
    for (auto at = channel_.sent.lower_bound(told.first.incarnation);
         at != channel_.sent.end() && at->first <= told.last.incarnation; ++at) {
      const Position first = std::max(told.first, Position{at->first, at->second.before + 1});
      const Position last = std::min(told.last, Position{at->first, at->second.last});
      if (first <= last) ranges.push_back({at->first, first.number, last.number});
    }
    return ranges;
  }

  // Whether an earlier life left just this failure undismissed. That excuses one repeat.
  bool is_repeat(const Life& life, const Told& told) {
    const auto earlier = std::ranges::find_if(to_repeat_, [&](const auto& entry) {
      return entry.first->summary.incarnation < life.summary.incarnation &&
             entry.second.told == told;
    });
    if (earlier == to_repeat_.end()) return false;
    findings_.expect(true, Rule::failure_is_told_again, "");
    to_repeat_.erase(earlier);
    return true;
  }

  void check_reads() {
    Position newest;
    const Life* previous = nullptr;
    for (const auto& [life, run] : channel_.read) {
      // The digest has checked the order within each life.
      if (std::exchange(previous, life) != life) {
        const Position first{run.incarnation, run.first};
        findings_.expect(first > newest, Rule::once_and_in_order,
                         "{}->{}: {} read {}, and an earlier incarnation had read {}", sender_,
                         receiver_, life->summary.incarnation, first, newest);
      }
      newest = std::max(newest, Position{run.incarnation, run.last});
      if (!history_.lost(sender_, run.incarnation)) {
        findings_.expect(run.first > 0 && run.last <= most_sent(run.incarnation),
                         Rule::received_was_sent, "{}->{}: {}#{} was read, but never sent", sender_,
                         receiver_, run.incarnation, run.last);
      }
      read_.add({run.incarnation, run.first, run.last});
      add_confirmed(confirmed_, run);
    }
  }

  void add_confirmed(Messages& messages, const ReadRun& run) const {
    Word first = run.first;
    for (auto at = channel_.rejected.lower_bound({run.incarnation, first});
         at != channel_.rejected.end() && *at <= Position{run.incarnation, run.confirmed}; ++at) {
      messages.add({run.incarnation, std::exchange(first, at->number + 1), at->number - 1});
    }
    messages.add({run.incarnation, first, run.confirmed});
  }

  // The first message of `range` that this life confirmed; 0 if there is none.
  [[nodiscard]] Word first_confirmed_by(const Life& reader, const Range& range) const {
    Messages confirmed;
    for (const auto& [life, run] : channel_.read) {
      if (life == &reader && run.last >= range.first && run.first <= range.last)
        add_confirmed(confirmed, run);
    }
    return confirmed.first_in(range);
  }

  [[nodiscard]] bool may_be_from_close(const Life& life, const Told& told) const {
    return life.summary.closed_at != 0 &&
           told.last.number == channel_.sent.at(told.last.incarnation).last;
  }

  // Whether one incarnation of the receiver ran until after the failure, from so long before the
  // send that the sender's agent cannot have taken the message for an earlier one.
  [[nodiscard]] bool receiver_ran_throughout(const Life& sender, const ToldRun& run) const {
    constexpr Micros kLongestStaleness = 10 * kSecond;
    const auto lives = history_.lives_of(receiver_);
    return std::ranges::any_of(lives, [&](const Life* life) {
      const auto convert = [&](Micros time) {
        return history_.clocks().convert(time, sender.summary.machine, life->summary.machine);
      };
      const bool is_first = life == lives.front() && !history_.lost(receiver_) &&
                            history_.attempts_of(receiver_).empty();
      return !history_.was_replaced(*life, run.told_by) && !life->reading.empty() &&
             life->reading.back().to > convert(run.told_by).to &&
             (is_first ||
              life->reading.front().from + kLongestStaleness < convert(run.last_sent_at).from);
    });
  }

  void check_patience(const Life& life, const ToldRun& run) {
    const Circumstances& circumstances = history_.circumstances();
    if (circumstances.delivery_timeout == 0 || run.told_by == 0 ||
        may_be_from_close(life, run.told) || circumstances.exempt_workers.contains(sender_) ||
        circumstances.exempt_workers.contains(receiver_) || !receiver_ran_throughout(life, run)) {
      return;
    }
    // The wall clock may run a little slower than the one that times the wait.
    const Micros least = circumstances.delivery_timeout - circumstances.delivery_timeout / 100;
    findings_.expect(run.told_by >= run.last_sent_at + least, Rule::failure_waits_its_time,
                     "{}->{}: {} was sent at {}, and had failed by {}", sender_, receiver_,
                     run.told.last, run.last_sent_at, run.told_by);
  }

  // While only workers are hurt, `unknown` comes from the sender's own `close`, or is for what a
  // receiver took. The last of a run may have been taken by a `receive` that never got on record.
  [[nodiscard]] bool must_have_been_read(const Life& life, const ToldRun& run) const {
    const Told& told = run.told;
    return !may_be_from_close(life, told) && told.first < told.last && !history_.lost(receiver_) &&
           history_.sound(run.last_sent_at, sender_, receiver_);
  }

  [[nodiscard]] Word unread_before_last(const Range& range) const {
    return read_.first_missing({range.incarnation, range.last - 1, range.last - 1});
  }

  // Only of a run's first and last message is it known when they were sent.
  void check_beside_rejections(const Life& life, const ToldRun& run) {
    const Word other = first_unrejected(history_, sender_, run.told);
    findings_.expect(other == 0 || !history_.calm(run.first_sent_at, sender_, receiver_),
                     Rule::calm_means_delivered,
                     "{}->{}: {}#{} is unknown, yet was not rejected, and nothing was wrong",
                     sender_, receiver_, life.summary.incarnation, other);
    if (other != run.told.first.number || may_be_from_close(life, run.told)) return;
    check_patience(life, {run.told, run.first_sent_at, run.told_by});
  }

  void check_outcome(const Life& life, const ToldRun& run, const Range& range) {
    const auto fate = static_cast<Fate>(run.told.fate);
    const auto expect_none = [&](Word number, Rule rule, std::string_view yet) {
      findings_.expect(number == 0, rule, "{}->{}: {} was told that {} to {} are {}, yet {}#{} {}",
                       sender_, receiver_, life.summary.incarnation, run.told.first, run.told.last,
                       name(fate), range.incarnation, number, yet);
    };
    expect_none(settled_.first_in(range), Rule::one_outcome, "had an outcome already");
    settled_.add(range);
    if (fate == Fate::not_delivered) {
      expect_none(read_.first_in(range), Rule::not_delivered_never_was, "was read");
    }
    if (fate == Fate::delivered && !history_.lost(receiver_)) {
      expect_none(confirmed_.first_missing(range), Rule::delivered_was_confirmed,
                  "was never confirmed");
    }
    if (range.incarnation != life.summary.incarnation) return;
    if (const Life* rejecter = rejecter_of_last(history_, sender_, run.told)) {
      check_beside_rejections(life, run);
      if (!may_be_from_close(life, run.told) && run.told_by != 0 &&
          history_.sound(run.last_sent_at, sender_, receiver_) &&
          receiver_ran_throughout(life, run)) {
        expect_none(first_confirmed_by(*rejecter, range), Rule::rejection_spares_others,
                    "was confirmed");
        if (must_have_been_read(life, run))
          expect_none(unread_before_last(range), Rule::rejection_spares_others, "was never read");
      }
    } else if (!may_be_purged(history_, life, receiver_, run)) {
      check_patience(life, run);
      if (fate == Fate::unknown && must_have_been_read(life, run)) {
        expect_none(unread_before_last(range), Rule::unknown_only_if_read, "was never read");
      }
      if (!may_be_from_close(life, run.told) && run.told_by != 0 &&
          history_.sound(run.last_sent_at, sender_, receiver_) &&
          receiver_ran_throughout(life, run)) {
        expect_none(fate == Fate::unknown ? range.last : 0, Rule::unknown_needs_an_end,
                    "was for a receiver that ran on");
      }
      if (run.told_by != 0 && history_.circumstances().delivery_timeout != 0 &&
          !history_.lost(receiver_) && history_.sound(run.last_sent_at, sender_, receiver_)) {
        const bool is_lost =
            fate == Fate::not_delivered && !may_have_lost_queue(history_, life, receiver_, run);
        expect_none(is_lost ? range.last : 0, Rule::backlog_is_kept,
                    "had a successor within the grace");
      }
      const bool in_calm = history_.calm(run.last_sent_at, sender_, receiver_);
      expect_none(fate != Fate::delivered && in_calm ? range.last : 0, Rule::calm_means_delivered,
                  "was sent while nothing was wrong");
    }
  }

  // What a dead sender was not told about is either delivered, or reported to a successor.
  void check_nothing_vanished() {
    const auto lives = history_.lives_of(sender_);
    if (lives.empty() || lives.back()->summary.load_ended_at == 0 ||
        lives.back()->summary.closed_at == 0) {
      return;  // No successor lived long enough to be told.
    }
    for (const auto& [life, run] : channel_.read) add_confirmed(settled_, run);
    for (const Range& message : channel_.confirmed_alone) settled_.add(message);
    for (auto life = lives.rbegin(); life != lives.rend(); ++life) {
      const LifeSummary& summary = (*life)->summary;
      for (const auto& [holder, failure] : to_repeat_) {
        if (holder != *life || failure.surely == 0 || holder == lives.back()) continue;
        findings_.expect(false, Rule::failure_is_told_again,
                         "{}->{}: {} did not dismiss {} to {}, and no successor was told", sender_,
                         receiver_, summary.incarnation, failure.told.first, failure.told.last);
      }
      if (const auto sent = channel_.sent.find(summary.incarnation);
          sent != channel_.sent.end() && summary.closed_at == 0) {
        const Word missing =
            settled_.first_missing({sent->first, sent->second.before + 1, sent->second.last});
        findings_.expect(missing == 0, Rule::never_lost_in_silence,
                         "{}->{}: {}#{} (of {}) was not confirmed, and no incarnation was told",
                         sender_, receiver_, sent->first, missing, sent->second.last);
      }
      const bool has_the_word = summary.dismisses_loss != 0 || *life == lives.back();
      if (summary.earlier_outcomes_lost != 0 && has_the_word) return;
    }
  }

  const History& history_;
  Findings& findings_;
  Word sender_;
  Word receiver_;
  const Channel& channel_;
  std::vector<std::pair<const Life*, InHand>> to_repeat_;
  Messages read_;
  Messages confirmed_;
  Messages settled_;
};

}  // namespace

void check_delivery(const History& history, Findings& findings) {
  std::map<std::pair<Word, Word>, Channel> channels;
  for (const auto& [worker, lives] : history.workers()) {
    for (const Life* life : lives) {
      for (const SentRun& run : life->sent) {
        channels[{worker, run.peer}].sent[life->summary.incarnation] = run;
      }
      for (const ToldRun& run : life->told) {
        channels[{worker, run.told.peer}].told.emplace_back(life, run);
      }
      for (const InHand& failure : life->in_hand) {
        channels[{worker, failure.told.peer}].in_hand.emplace_back(life, failure);
      }
      for (const auto& [sender, at] : life->confirmed_alone)
        channels[{sender, worker}].confirmed_alone.push_back(
            {at.incarnation, at.number, at.number});
      for (const auto& [sender, position] : life->rejected) {
        channels[{sender, worker}].rejected.insert(position);
      }
      for (const ReadRun& run : life->read) {
        channels[{run.sender, worker}].read.emplace_back(life, run);
      }
    }
  }
  for (const auto& [ends, channel] : channels) {
    ChannelCheck(history, findings, ends.first, ends.second, channel).run();
  }
}

}  // namespace hearsay::chaos
