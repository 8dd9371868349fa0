// What it takes to tell the fate of one message, whether or not its outcome has been reported.
#pragma once

#include <functional>
#include <hearsay/worker.hpp>
#include <map>
#include <set>
#include <vector>

namespace hearsay {

// This incarnation's last failed ranges. A settled message that is in none was delivered.
class RecentFailures {
 public:
  // A send may find a failure, and must not allocate.
  RecentFailures() { ranges_.reserve(Worker::kFailuresRemembered); }

  // The failure's messages above that number. Those of a channel must come in order.
  void add(const Outcome& failure, std::uint64_t after);
  // Nothing only if the message surely has not failed.
  [[nodiscard]] std::optional<Fate> fate_of(const MessageId& id) const;

 private:
  using Channel = std::uint32_t;
  struct Range {
    std::uint64_t first = 0;
    std::uint64_t last = 0;
    Channel channel = 0;
    Fate fate = Fate::unknown;
  };

  static Channel channel_of(const MessageId& id);
  void forget(const Range& range);

  std::vector<Range> ranges_;  // A ring.
  std::size_t added_ = 0;
  // The last number that is in a forgotten range: by channel, and for those that found no memory.
  std::map<Channel, std::uint64_t> forgotten_;
  std::uint64_t forgotten_anywhere_ = 0;
};

// The messages whose outcomes an event loop waits for.
class OutcomeWatches {
 public:
  void add(const MessageId& id) { open_.insert(id); }
  void remove(const MessageId& id) {
    open_.erase(id);
    over_.erase(id);
  }
  // Moves on those for which `is_over`, which a channel's become in order.
  void review(const std::function<bool(const MessageId&)>& is_over);
  [[nodiscard]] bool any_over() const { return !over_.empty(); }
  std::optional<MessageId> take_one_that_is_over();

 private:
  struct ByChannel {
    bool operator()(const MessageId& a, const MessageId& b) const {
      return std::tie(a.receiver, a.track, a.number) < std::tie(b.receiver, b.track, b.number);
    }
  };

  std::set<MessageId, ByChannel> open_;
  std::set<MessageId, ByChannel> over_;
};

}  // namespace hearsay
