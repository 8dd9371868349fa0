#include "protocol/sessions/slow_share.hpp"

#include <limits>

namespace hearsay {
namespace {

// Also the longest that a machine which turns slow can hold up a quick one.
constexpr Time kSlowRecord = 200 * kMillisecond;

}  // namespace

void SlowShare::set_slow(MachineId machine, const Holder& holder, bool is_slow) {
  if (is_slow_[machine]) slow_bytes_ -= holder.bytes;
  is_slow_[machine] = is_slow;
  if (is_slow) slow_bytes_ += holder.bytes;
}

void SlowShare::note(MachineId machine, std::size_t bytes, bool has_finished, Time now) {
  auto found = holders_.find(machine);
  if (found == holders_.end()) {
    if (bytes == 0) return;
    found = holders_.emplace(machine, Holder{0, now, !is_slow_[machine]}).first;
  } else if (has_finished) {
    set_slow(machine, found->second, now - found->second.since > kSlowRecord);
    found->second.since = now;
    found->second.began_quick = found->second.began_quick || !is_slow_[machine];
  }
  const std::size_t before = std::exchange(found->second.bytes, bytes);
  bytes_ += bytes - before;
  if (is_slow_[machine]) slow_bytes_ += bytes - before;
  if (bytes == 0) holders_.erase(found);
}

std::size_t SlowShare::room_for(MachineId machine, std::size_t share, std::size_t largest) const {
  if (!is_slow_[machine]) return std::numeric_limits<std::size_t>::max();
  return slow_bytes_ == 0 ? std::max(share, largest) : share - std::min(share, slow_bytes_);
}

std::optional<MachineId> SlowShare::review(std::size_t share, Time now) {
  std::optional<MachineId> newest;
  Time newest_since = kLongAgo;
  for (const auto& [machine, holder] : holders_) {
    if (now - holder.since > kSlowRecord) set_slow(machine, holder, true);
    if (is_slow_[machine] && holder.began_quick && holder.since > newest_since) {
      newest = machine;
      newest_since = holder.since;
    }
  }
  return slow_bytes_ > share ? newest : std::nullopt;
}

}  // namespace hearsay
