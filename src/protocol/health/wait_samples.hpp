// What the two ends share in timing a few messages from `send` to `receive`. The sender's agent
// picks them and follows each with a `Record::trace`; the receiver's agent sees them read.
#pragma once

#include <hearsay/health.hpp>

#include "base/assert.hpp"
#include "protocol/common/machine_context.hpp"
#include "protocol/messages/channels/channel_wire.hpp"
#include "protocol/routing/waybill.hpp"

namespace hearsay {

// The stages that a message can be in before it leaves, in the order of a `Record::trace`.
inline constexpr std::array kStagesAtSender{WaitStage::reader, WaitStage::room, WaitStage::window,
                                            WaitStage::repair, WaitStage::buffer};

struct WaitSample {
  void add(WaitStage to, Time time) { stages[to] += std::max<Time>(time, 0); }
  // Puts the time since the last look down to the stage that was seen then.
  void look(Time now, Time stalled = 0) {
    add(stage, now - looked_at - stalled);
    looked_at = now;
  }
  // Looks cost cache misses, so they are only as frequent as an error of 3% needs.
  [[nodiscard]] Time next_look() const { return looked_at + (looked_at - followed_since) / 32; }

  ChannelName name;
  MachineId peer = 0;  // The machine at the other end.
  WaitStage stage = WaitStage::window;
  Mark mark;
  WorkerId sender = 0;  // Its public id. This and the next are set once it has arrived.
  Incarnation reader = 0;
  std::uint64_t letters = 0;  // That its queue had had, once it was there.
  std::uint64_t weight = 0;   // How many messages it stands for.
  Time looked_at = 0;         // `stages` add up to its wait until then.
  Time followed_since = looked_at;
  ByStage<Time> stages{};
  Waybill::Delay longest_between = {};  // These two are as in its waybill.
  WaitStage stage_between = WaitStage::wire;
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
    next_look_ = 0;
  }
  // Calls `is_over` on each that is due for a look, and drops those for which it is true.
  template <class IsOver>
  void follow(Time now, IsOver is_over) {
    if (now < next_look_) return;
    next_look_ = kEndOfTime;
    std::erase_if(items, [&](WaitSample& sample) {
      if (now >= sample.next_look() && is_over(sample)) return true;
      next_look_ = std::min(next_look_, sample.next_look());
      return false;
    });
  }

  std::vector<WaitSample> items;

 private:
  static constexpr std::size_t kMost = 64;

  std::minstd_rand random_;
  Time next_look_ = kEndOfTime;
};

}  // namespace hearsay
