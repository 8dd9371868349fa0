// What the two ends share in timing a few messages from `send` to `receive`. The sender's agent
// picks them and follows each with a `Record::trace`; the receiver's agent sees them read.
#pragma once

#include <hearsay/health.hpp>

#include "base/assert.hpp"
#include "protocol/channels/channel_wire.hpp"
#include "protocol/common/machine_context.hpp"

namespace hearsay {

struct WaitSample {
  void add(Holdup holdup, Time time) {
    parts[static_cast<std::size_t>(holdup)] += std::max<Time>(time, 0);
  }
  [[nodiscard]] Holdup longest_part() const {
    return static_cast<Holdup>(std::ranges::max_element(parts) - parts.begin());
  }

  ChannelName name;
  MachineId peer = 0;     // The machine at the other end.
  MachineId starved = 0;  // The one that has most of that part.
  Mark mark;
  WorkerId sender = 0;  // Its public id. This and the next are set once it has arrived.
  Incarnation reader = 0;
  std::uint64_t weight = 0;  // How many messages it stands for.
  Time looked_at = 0;        // `parts` add up to its wait until then.
  std::array<Time, kHoldups> parts{};
};

// The samples under way, the newest last.
class WaitSamples {
 public:
  WaitSamples() { items.reserve(kMost); }

  // When full, one of the two lightest neighbours takes over the other's weight. Dropping the
  // oldest instead would hide just the slow ones. So would any two at random, since the oldest have
  // then met the most draws.
  void add(const WaitSample& sample) {
    if (items.size() == kMost) {
      const auto weight_from = [](auto one) { return one[0].weight + one[1].weight; };
      auto first = items.begin();
      for (auto other = first; other + 1 != items.end(); ++other) {
        if (weight_from(other) < weight_from(first)) first = other;
      }
      const std::uint64_t both = weight_from(first);
      HEARSAY_ASSERT(both != 0);
      const bool first_stays = random_() % both < first[0].weight;
      first[0].weight = first[1].weight = both;
      items.erase(first_stays ? first + 1 : first);
    }
    items.push_back(sample);
  }

  std::vector<WaitSample> items;

 private:
  static constexpr std::size_t kMost = 64;

  std::minstd_rand random_;
};

// When this agent lately did not run.
class Stalls {
 public:
  // Call it each turn.
  void note_running(Time now) {
    if (seen_at_ != 0 && now - seen_at_ > 3 * kTick)
      recent_[count_++ % recent_.size()] = {seen_at_, now};
    seen_at_ = now;
  }
  [[nodiscard]] Time since(Time instant) const {
    Time total = 0;
    for (const auto& [from, to] : recent_) total += std::max<Time>(to - std::max(from, instant), 0);
    return total;
  }

 private:
  std::array<std::pair<Time, Time>, 16> recent_{};
  std::size_t count_ = 0;
  Time seen_at_ = 0;
};

}  // namespace hearsay
