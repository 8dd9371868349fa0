#include "sim/checks/pauses.hpp"

namespace hearsay::sim {
namespace {

// A neighbour is late if its agent ran for this long unheard, less what clocks drift.
constexpr Time kLateBy = 999 * kMillisecond;
// One that was met this long before a late one was met earlier.
constexpr Time kMetEarlier = 2 * kSecond;
// Less is a difference of rates.
constexpr Time kLeastGain = 50 * kMillisecond;
// An agent errs on the long side, by as much as it was unsure of the replaced boot's clock.
constexpr Time kOvershoot = kSecond;

}  // namespace

void Pauses::note_heard(const Computer& listener, const Voice& voice) {
  const Time now = timeline_.now();
  auto& [boots, lookalikes, made_up] = listeners_[listener.view_file];
  const auto known = boots.find(voice.boot);
  const bool is_known = known != boots.end();
  const bool was_met_earlier = is_known && known->second.heard_by == listener.agent_started_at;
  std::erase_if(lookalikes, [&](const Lookalike& one) {
    return one.replaced == voice.boot ||
           (!one.is_clone && was_met_earlier && one.boot != voice.boot &&
            known->second.met_at <= one.at - kMetEarlier);
  });
  // A new agent remembers only one boot of each neighbour.
  for (const auto& [boot, other] : boots) {
    if (was_met_earlier || boot == voice.boot || other.voice.machine != voice.machine) continue;
    const Time gain = voice.greeted_wall - other.voice.told_wall;
    const bool is_clone = voice.started_at < other.heard_at;
    if (is_clone || now - voice.started_at >= kLateBy)
      lookalikes.push_back({voice.boot, boot, now, gain, is_clone});
  }
  boots[voice.boot] = {voice, was_met_earlier ? known->second.met_at : now, now,
                       listener.agent_started_at};
}

bool Pauses::check(const Computer& computer) {
  Listener& listener = listeners_[computer.view_file];
  const Time made_up = computer.now() - computer.system_time();
  const Time span = made_up - std::exchange(listener.made_up, made_up);
  if (span <= 0) return false;
  const auto explains = [&](const Lookalike& one) {
    return one.gain >= kLeastGain && span <= one.gain + one.gain / 500 + kOvershoot;
  };
  if (std::ranges::none_of(listener.lookalikes, explains)) {
    violate("clock", "the agent on c{} has made up for a pause of {:.3f} s that its clock saw",
            computer.index(), seconds(span));
  }
  for (Lookalike& one : listener.lookalikes) one.gain -= span;
  return true;
}

}  // namespace hearsay::sim
