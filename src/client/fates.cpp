#include "client/fates.hpp"

#include <limits>

#include "base/worker_ids.hpp"

namespace hearsay {

// A column's numbers go on from one owner to the next.
RecentFailures::Channel RecentFailures::channel_of(const MessageId& id) {
  return Channel{column_of(id.receiver)} << 2 | static_cast<Channel>(id.track);
}

void RecentFailures::forget(const Range& range) {
  try {
    std::uint64_t& last = forgotten_[range.channel];
    last = std::max(last, range.last);
  } catch (const std::bad_alloc&) {
    forgotten_anywhere_ = std::max(forgotten_anywhere_, range.last);
  }
}

void RecentFailures::add(const Outcome& failure, std::uint64_t after) {
  constexpr std::size_t kKept = Worker::kFailuresRemembered;
  const Range range{std::max(failure.first.number, after + 1), failure.last.number,
                    channel_of(failure.last), failure.fate};
  if (range.first > range.last) return;
  if (added_ != 0) {
    Range& newest = ranges_[(added_ - 1) % kKept];
    if (newest.channel == range.channel && newest.fate == range.fate &&
        newest.last + 1 == range.first) {
      newest.last = range.last;
      return;
    }
  }
  if (ranges_.size() < kKept) {
    ranges_.push_back(range);
  } else {
    forget(std::exchange(ranges_[added_ % kKept], range));
  }
  ++added_;
}

std::optional<Fate> RecentFailures::fate_of(const MessageId& id) const {
  const Channel channel = channel_of(id);
  for (const Range& range : ranges_) {
    if (range.channel == channel && range.first <= id.number && id.number <= range.last)
      return range.fate;
  }
  const auto forgotten = forgotten_.find(channel);
  if (id.number <= forgotten_anywhere_ ||
      (forgotten != forgotten_.end() && id.number <= forgotten->second))
    return Fate::unknown;
  return std::nullopt;
}

void OutcomeWatches::review(const std::function<bool(const MessageId&)>& is_over) {
  for (auto next = open_.begin(); next != open_.end();) {
    if (is_over(*next)) {
      over_.insert(open_.extract(next++));
      continue;
    }
    MessageId last_of_channel = *next;
    last_of_channel.number = std::numeric_limits<std::uint64_t>::max();
    next = open_.upper_bound(last_of_channel);
  }
}

std::optional<MessageId> OutcomeWatches::take_one_that_is_over() {
  if (over_.empty()) return std::nullopt;
  return over_.extract(over_.begin()).value();
}

}  // namespace hearsay
