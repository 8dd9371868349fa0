#include "protocol/health/recent_waits.hpp"

namespace hearsay {
namespace {

// Returns false if none of them is of the same place and band.
bool join(std::vector<Delays>& all, const Delays& more) {
  const auto same = std::ranges::find_if(
      all, [&](const Delays& one) { return one.place == more.place && one.band == more.band; });
  if (same == all.end()) return false;
  if (more.messages > same->messages) same->stage = more.stage;
  same->seconds |= more.seconds;
  same->messages += more.messages;
  return true;
}

}  // namespace

RecentWaits::Second& RecentWaits::present() {
  const Time number = context_.fleet_time() / kSecond;
  Second& second = seconds_[static_cast<std::size_t>(number) % seconds_.size()];
  if (std::exchange(second.number, number) != number) {
    second.table = {};
    second.delays.clear();
  }
  return second;
}

void RecentWaits::note_delay(WaitPlace place, WaitStage stage, Time delay, double messages) {
  if (delay <= kLeastDelay) return;
  const Delays more{place, stage, static_cast<std::uint8_t>(band_of(delay)), 0, messages};
  std::vector<Delays>& all = present().delays;
  if (join(all, more)) return;
  if (all.size() < kMostDelays) return all.push_back(more);
  Delays& lightest = *std::ranges::min_element(all, {}, &Delays::weight);
  if (lightest.weight() < more.weight()) lightest = more;
}

WaitTable RecentWaits::table() const {
  WaitTable sum;
  for (const Second& second : seconds_) {
    if (is_recent(second)) sum.add(second.table);
  }
  return sum;
}

std::vector<Delays> RecentWaits::delays() const {
  std::vector<Delays> all;
  for (const Second& second : seconds_) {
    if (!is_recent(second)) continue;
    for (Delays one : second.delays) {
      one.seconds = static_cast<std::uint16_t>(1U << age_of(second));
      if (!join(all, one)) all.push_back(one);
    }
  }
  std::ranges::stable_sort(all, std::greater(), &Delays::weight);
  all.resize(std::min(all.size(), kMostDelays));
  return all;
}

}  // namespace hearsay
