#include "protocol/links/link_window.hpp"

#include <utility>

namespace hearsay {
namespace {

// An empty frame and its answer, with the headers of their packets. A short round trip thus shows
// that a link is not narrow, and how much it carries at least while a sign of life can wait.
constexpr Time kEmptyFrameBytes = 300;
constexpr Time kLongestFrameWait = 500 * kMillisecond;
constexpr int kSuddenWeight = 4;

}  // namespace

// Once a round trip, the window moves towards the size at which the delay would be on target.
void LinkWindow::note_round_trip(Time round_trip, Time sent_at, Time path, Time now) {
  // Sending less cannot shorten the round trip of a link that is nearly empty, so the target lies
  // above that. A far quicker frame shows that the delay has gone, whatever the load.
  if (std::min(in_flight_, bytes_) <= std::min(tuning_.unloaded_bytes, capacity_ / 4) ||
      round_trip < unloaded_.smoothed() / 2) {
    // A delay that has come all at once is learnt sooner, or the window would collapse meanwhile.
    const Time sample = std::min(round_trip, tuning_.longest_unloaded);
    const bool is_sudden = sample > 2 * unloaded_.smoothed() + tuning_.queueing_target;
    for (int weight = is_sudden ? kSuddenWeight : 1; weight != 0; --weight) unloaded_.note(sample);
  }
  if (sent_at < changed_at_) return;
  const Time target = unloaded(path) * 3 / 2 + tuning_.queueing_target;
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

// Only time that the bytes spent in the network counts, so a slow agent does not look like a narrow
// link. Over two round trips and more, a link that keeps up is allowed more with each.
void LinkWindow::note_read(std::size_t count, Time round_trip, Time path, Time now) {
  const Time span = 2 * unloaded(path) + tuning_.queueing_target;
  const Time taken = std::min({round_trip, now - std::exchange(read_at_, now), span});
  carried_ = static_cast<std::size_t>(static_cast<Time>(carried_) * (span - taken) / span) + count;
  carried_ = std::min(carried_, 2 * tuning_.most_window);
  const auto shown =
      static_cast<std::size_t>(kEmptyFrameBytes * kLongestFrameWait / std::max(path, kMicrosecond));
  capacity_ = std::max({capacity_, carried_, std::min(shown, 2 * tuning_.first_window)});
}

// A fast link's slack is what it carries in a millisecond or two, so that its frames stay large.
// While the system runs dry, the bound doubles in each round trip.
void LinkWindow::note_untransmitted(std::size_t count, std::size_t read) {
  if (count != 0) {
    const std::size_t on_wire = in_flight_ - std::min(in_flight_, count);
    fed_ = on_wire + std::max({kLeastSlack, on_wire / 8, carried_ / 64});
  } else if (in_flight_ + read >= fed_ / 2) {
    fed_ = std::min(fed_ + read, tuning_.most_window);
  }
}

}  // namespace hearsay
