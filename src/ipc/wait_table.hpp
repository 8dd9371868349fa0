// How long messages waited from `send` to `receive`, and in which stages.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <string_view>
#include <utility>

#include "base/time.hpp"

namespace hearsay {

// In the order in which a message passes them. Every instant of its wait is in exactly one.
enum class WaitStage : std::uint8_t {
  buffer,
  room,
  window,
  slot,
  wire,
  relay_input,
  relay_slot,
  repair,
  arrivals,
  reader,
  queue,
};

struct StageName {
  std::string_view name;
  std::string_view meaning;
};
inline constexpr auto kStageNames = std::to_array<StageName>({
    {"buffer", "in the send buffer, until the sender's agent ran"},
    {"room", "for room in the receiver's queue"},
    {"window", "for credit to send to that machine"},
    {"slot", "for the sending machine's next frame"},
    {"wire", "on links, or for links that were full"},
    {"relay_input", "at relays, until their agents read it"},
    {"relay_slot", "at relays, for their next frames"},
    {"repair", "for a route, to be sent again, or behind one that was late"},
    {"arrivals", "at the receiving machine, until its agent queued it"},
    {"reader", "until the receiver ran"},
    {"queue", "behind other messages, while the receiver ran"},
});
inline constexpr std::size_t kWaitStages = kStageNames.size();
static_assert(kWaitStages == static_cast<std::size_t>(WaitStage::queue) + 1);

template <class T>
struct ByStage : std::array<T, kWaitStages> {
  using std::array<T, kWaitStages>::operator[];
  T& operator[](WaitStage stage) { return (*this)[static_cast<std::size_t>(stage)]; }
  T operator[](WaitStage stage) const { return (*this)[static_cast<std::size_t>(stage)]; }
  [[nodiscard]] T total() const { return std::accumulate(this->begin(), this->end(), T{}); }
};

// The longest wait of each band but the last, in microseconds. Part of the formats of shared memory
// and of the wire.
inline constexpr auto kBandEnds = std::to_array<Time>(
    {100,       200,       500,       1000,      2000,      3000,    5000,    7000,
     10'000,    12'000,    15'000,    20'000,    25'000,    30'000,  40'000,  50'000,
     70'000,    100'000,   150'000,   200'000,   250'000,   300'000, 500'000, 700'000,
     1'000'000, 1'500'000, 2'500'000, 5'000'000, 10'000'000});
inline constexpr std::size_t kWaitBands = kBandEnds.size() + 1;

constexpr std::size_t band_of(Time wait) {
  return std::ranges::lower_bound(kBandEnds, wait / kMicrosecond) - kBandEnds.begin();
}
constexpr Time band_start(std::size_t band) {
  return band == 0 ? 0 : kBandEnds[band - 1] * kMicrosecond;
}

// Quantiles of stages would not add up to the wait. So messages are sorted into bands by their
// whole wait, and each band has the sum of each stage.
struct WaitTable {
  struct Band {
    double messages = 0;
    ByStage<double> seconds{};
  };

  void note(const ByStage<Time>& stages, double messages) {
    Band& band = bands[band_of(stages.total())];
    band.messages += messages;
    for (std::size_t stage = 0; stage < kWaitStages; ++stage)
      band.seconds[stage] += messages * static_cast<double>(stages[stage]) / kSecond;
  }
  void add(const WaitTable& other, double factor = 1) {
    for (std::size_t index = 0; index < kWaitBands; ++index) {
      bands[index].messages += factor * other.bands[index].messages;
      for (std::size_t stage = 0; stage < kWaitStages; ++stage)
        bands[index].seconds[stage] += factor * other.bands[index].seconds[stage];
    }
  }

  [[nodiscard]] double messages() const {
    return std::accumulate(bands.begin(), bands.end(), 0.0,
                           [](double sum, const Band& band) { return sum + band.messages; });
  }
  // The mean seconds in each stage, of the messages between these two shares of all.
  [[nodiscard]] ByStage<double> stages_between(double from, double to) const {
    ByStage<double> mean{};
    const double all = messages();
    double passed = 0;
    for (std::size_t index = 0; index < kWaitBands; ++index) {
      const Band& band = bands[index];
      const double before = std::exchange(passed, passed + band.messages);
      const double first = std::max(from * all - before, 0.0);
      const double last = std::min(to * all - before, band.messages);
      if (last <= first || band.seconds.total() <= 0) continue;
      const double share = (last - first) / ((to - from) * all);
      const double wait = wait_within(index, (first + last) / 2);
      for (std::size_t stage = 0; stage < kWaitStages; ++stage)
        mean[stage] += share * wait * band.seconds[stage] / band.seconds.total();
    }
    return mean;
  }
  [[nodiscard]] ByStage<double> typical() const { return stages_between(kTypicalFrom, kTypicalTo); }
  [[nodiscard]] ByStage<double> slowest() const { return stages_between(kSlowestFrom, 1); }
  // In seconds, and 0 if there are no messages.
  [[nodiscard]] double quantile(double share) const {
    double rank = share * messages();
    for (std::size_t index = 0; index < kWaitBands; ++index) {
      if (bands[index].messages > 0 && rank <= bands[index].messages)
        return wait_within(index, rank);
      rank -= bands[index].messages;
    }
    return 0;
  }

  static constexpr double kTypicalFrom = 0.4;
  static constexpr double kTypicalTo = 0.6;
  static constexpr double kSlowestFrom = 0.99;

  std::array<Band, kWaitBands> bands{};

 private:
  // As if the band's waits were spread evenly about their mean, as widely as the band allows.
  [[nodiscard]] double wait_within(std::size_t index, double rank) const {
    const Band& band = bands[index];
    const double mean = band.seconds.total() / band.messages;
    const auto distance = [&](std::size_t edge) {
      return std::abs(mean - static_cast<double>(band_start(edge)) / kSecond);
    };
    const double reach = std::min(distance(index), distance(std::min(index + 1, kWaitBands - 1)));
    return mean + reach * (2 * rank / band.messages - 1);
  }
};

}  // namespace hearsay
