#include "sim/checks/pauses.hpp"

namespace hearsay::sim {
namespace {

// Less is a difference of rates.
constexpr Time kLeastGain = 50 * kMillisecond;
// An agent errs on the long side, by as much as it was unsure of the replaced boot's clock.
constexpr Time kOvershoot = kSecond;
// Less, on a new link, may not yet show whose it is.
constexpr std::size_t kGreetingBytes = 256;

}  // namespace

bool Pauses::note_heard(const Computer& listener, const Voice& voice, std::size_t bytes) {
  const Time now = timeline_.now();
  auto& [boots, lookalikes, made_up, gains] = listeners_[listener.view_file];
  const auto known = boots.find(voice.boot);
  const bool is_known = known != boots.end();
  // An agent forgets a boot that only greeted, or that two others have followed.
  const bool was_met_earlier = is_known && known->second.heard_by == listener.agent_started_at &&
                               known->second.voice.greeted_wall == voice.greeted_wall;
  std::erase_if(lookalikes, [&](const Lookalike& one) { return one.replaced == voice.boot; });
  for (Gain& one : gains) {
    if (one.replaced == voice.boot && one.heard_by == listener.agent_started_at)
      one.heard_since += bytes;
  }
  std::erase_if(gains, [&](const Gain& one) {
    return one.replaced == voice.boot && one.heard_since > (was_met_earlier ? 0 : kGreetingBytes);
  });
  bool looks_like_a_pause = false;
  const std::size_t bytes_before = is_known ? known->second.bytes : 0;
  // A new agent remembers only one boot of each neighbour.
  for (const auto& [boot, other] : boots) {
    if (boot == voice.boot || other.voice.machine != voice.machine) continue;
    // Once another boot has been heard, a late greeting of one that only greeted is a stranger's.
    // That may make time unsure, but excuses no pause.
    if (was_met_earlier &&
        (bytes_before > kGreetingBytes || other.heard_at <= known->second.heard_at))
      continue;
    const Time gain = voice.greeted_wall - other.voice.told_wall;
    if (gain < kLeastGain) continue;
    gains.push_back({boot, listener.now(), listener.agent_started_at});
    const Time overlap = other.heard_at - voice.started_at;
    if (overlap <= 0 || was_met_earlier) continue;
    looks_like_a_pause = true;
    // One that had ended before the other began is no clone, however late it is heard.
    if (runs_[voice.boot].last_step >= runs_[boot].began)
      lookalikes.push_back({boot, std::min(gain, overlap + kSecond)});
  }
  boots[voice.boot] = {voice, now, listener.agent_started_at, bytes_before + bytes};
  return looks_like_a_pause;
}

bool Pauses::check(const Computer& computer) {
  Listener& listener = listeners_[computer.view_file];
  const std::uint64_t boot = computer.view()->header->tenure.load().identity.copy;
  runs_.try_emplace(boot, Run{.began = timeline_.now()}).first->second.last_step = timeline_.now();
  if (computer.view()->header->unsure_before.load() >
      (listener.gains.empty() ? 0 : listener.gains.back().at))
    violate("clock", "c{} is unsure of a time since which no wall clock has gained",
            computer.index());
  const Time made_up = computer.now() - computer.system_time();
  const Time span = made_up - std::exchange(listener.made_up, made_up);
  if (span <= 0) return false;
  const auto explains = [&](const Lookalike& one) {
    return span <= one.span + one.span / 500 + kOvershoot;
  };
  if (std::ranges::none_of(listener.lookalikes, explains)) {
    violate("clock", "the agent on c{} has made up for a pause of {:.3f} s that its clock saw",
            computer.index(), seconds(span));
  }
  for (Lookalike& one : listener.lookalikes) one.span -= span;
  return true;
}

}  // namespace hearsay::sim
