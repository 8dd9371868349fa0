#include "protocol/control/controller.hpp"

#include <utility>

namespace hearsay {
namespace {

constexpr Time kMostPressure = 16;

Budget bucket_of(const CpuTuning::Bucket& bucket) { return {bucket.per_second, bucket.burst}; }

}  // namespace

Controller::Controller(const CpuTuning& tuning)
    : tuning_(tuning),
      buckets_{bucket_of(tuning.rows), bucket_of(tuning.claims), bucket_of(tuning.messages),
               bucket_of(tuning.life)} {}

// One long stall says little, so each counts for only so much.
void Controller::note_lateness(Time late) {
  if (late > 2 * kMillisecond) window_lateness_ += std::min(late, tuning_.lateness_window / 2);
}

// Signs of life are at most halved, which still shows life well within a second.
void Controller::shed(Time pressure) {
  const Time half = std::max<Time>(1, pressure / 2);
  stretch_ = {pressure * half, pressure, half, pressure >= 8 ? 2 : 1};
}

// Only a machine that is late most of the time sheds work: a slow relay delays everybody.
void Controller::review(Time now) {
  const Time elapsed = now - window_began_;
  if (elapsed < tuning_.lateness_window) return;
  const Time lateness = std::exchange(window_lateness_, 0);
  window_began_ = now;
  streak_ = lateness * 2 > elapsed   ? std::max(streak_, 0) + 1
            : lateness * 3 < elapsed ? std::min(streak_, 0) - 1
                                     : 0;
  // While it hardly runs, its backlog grows with every window that it waits to be sure.
  const bool starved = lateness * 4 > elapsed * 3;
  if (starved) streak_ = 2;
  const Time pressure = stretch(Work::claims);
  if (streak_ >= 2) shed(std::min(pressure * (starved && pressure > 1 ? 4 : 2), kMostPressure));
  if (streak_ <= -2) shed(std::max<Time>(pressure / 2, 1));
  if (streak_ >= 2 || streak_ <= -2) streak_ = 0;
}

}  // namespace hearsay
