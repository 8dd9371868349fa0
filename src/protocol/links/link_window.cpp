#include "protocol/links/link_window.hpp"

namespace hearsay {

// Once a round trip, the window moves towards the size at which the delay would be on target.
void LinkWindow::note_round_trip(Time round_trip, Time sent_at, Time path, Time now) {
  // Sending less cannot shorten the round trip of a link that is nearly empty, so the target lies
  // above that. A far quicker frame shows that the delay has gone, whatever the load.
  if (std::min(in_flight_, bytes_) <= tuning_.unloaded_bytes ||
      round_trip < unloaded_.smoothed() / 2) {
    unloaded_.note(std::min(round_trip, tuning_.longest_unloaded));
  }
  if (sent_at < changed_at_) return;
  const Time unloaded = std::max(path, unloaded_.smoothed() + unloaded_.deviation());
  const Time target = unloaded * 3 / 2 + tuning_.queueing_target;
  const auto scaled = [&](std::size_t bytes) {
    return static_cast<std::size_t>(static_cast<Time>(bytes) * std::min(target, 3 * round_trip) /
                                    round_trip);
  };
  // A window that is far above what was in flight would take many rounds to have any effect.
  std::size_t next = round_trip > target ? std::max(scaled(std::min(bytes_, 2 * peak_)), bytes_ / 4)
                                         : (bytes_ + scaled(bytes_)) / 2;
  // Links that share a queue then end up with equal windows.
  next += tuning_.least_window / 4;
  // A link that leaves its window unused has not shown that it needs more, nor that the delay is of
  // its making, so it keeps room for a burst.
  if (peak_ < bytes_ / 2) {
    next = std::clamp(next, std::min(tuning_.first_window / 8, bytes_),
                      std::max(tuning_.first_window, bytes_));
  }
  bytes_ = std::clamp(next, tuning_.least_window, tuning_.most_window);
  changed_at_ = now;
  peak_ = 0;
}

}  // namespace hearsay
