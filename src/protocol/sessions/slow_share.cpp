#include "protocol/sessions/slow_share.hpp"

#include <algorithm>
#include <limits>

#include "protocol/common/machine_context.hpp"

namespace hearsay {
namespace {

// A machine is quick if its records take no more than the first, and slow if over the second.
constexpr Time kQuickRecord = 200 * kMillisecond;
constexpr Time kSlowRecord = 500 * kMillisecond;

}  // namespace

bool SlowShare::is_slow(MachineId machine) const {
  if (const auto found = holders_.find(machine); found != holders_.end())
    return found->second.is_slow;
  return took(machine) > std::clamp(slowest_ / 4, kQuickRecord, kSlowRecord);
}

SlowShare::Holder SlowShare::begin(MachineId machine, std::uint64_t position, Time now) const {
  const bool slow = is_slow(machine);
  return {0, now, took(machine), position, position, slow, !slow};
}

// One late record of a machine that was quick is most likely a stall of either agent.
void SlowShare::set_took(MachineId machine, const Holder& holder, Time span) {
  const bool was_quick = holder.took_before != 0 && holder.took_before <= kQuickRecord;
  entry_for(took_, machine) = std::clamp<Time>(span, 1, was_quick ? 2 * kQuickRecord : kEndOfTime);
}

void SlowShare::note(MachineId machine, std::size_t bytes, std::uint64_t position,
                     bool has_finished, Time now) {
  std::optional<Holder> holder;
  if (const auto found = holders_.find(machine); found != holders_.end()) {
    holder = found->second;
    bytes_ -= holder->bytes;
    if (holder->is_slow) slow_bytes_ -= holder->bytes;
    if (has_finished) set_took(machine, *holder, now - holder->since);
    if (has_finished || bytes == 0) holders_.erase(found);
  }
  if (bytes == 0) return;
  if (!holder || has_finished) holder = begin(machine, position, now);
  holder->bytes = bytes;
  holder->position = position;
  holders_[machine] = *holder;
  bytes_ += bytes;
  if (holder->is_slow) slow_bytes_ += bytes;
}

std::size_t SlowShare::room_for(MachineId machine, std::size_t share, std::size_t largest) const {
  if (!is_slow(machine)) return std::numeric_limits<std::size_t>::max();
  return slow_bytes_ == 0 ? std::max(share, largest) : share - std::min(share, slow_bytes_);
}

std::optional<MachineId> SlowShare::review(std::size_t share, Time now) {
  std::optional<MachineId> newest;
  Time newest_since = kLongAgo;
  slowest_ = 0;
  for (auto& [machine, holder] : holders_) {
    const Time span = now - holder.since;
    if (span > std::clamp(2 * holder.took_before, kQuickRecord, kSlowRecord * 5 / 4)) {
      // It may never finish this one, so it is judged by its pace so far.
      const std::uint64_t moved = std::max<std::uint64_t>(holder.position - holder.start, 1);
      const std::uint64_t hundredths =
          std::clamp<std::uint64_t>(100 * holder.bytes / moved, 100, 10'000);
      set_took(machine, holder, span / 100 * static_cast<Time>(hundredths));
      if (!std::exchange(holder.is_slow, true)) slow_bytes_ += holder.bytes;
    }
    if (!holder.is_slow) continue;
    slowest_ = std::max(slowest_, took(machine));
    if (holder.began_quick && holder.since > newest_since) {
      newest = machine;
      newest_since = holder.since;
    }
  }
  return slow_bytes_ > share ? newest : std::nullopt;
}

}  // namespace hearsay
