// Silence counts only up to a machine's last word. Past that, only its neighbours can speak for it.
#pragma once

#include "ipc/life.hpp"

namespace hearsay {

// While all is well, a machine's last beat is never older than this and its transit.
inline constexpr Time kWordLate = 200 * kMillisecond;

// The moment up to which every machine is accounted for: it has been heard since, or its neighbours
// missed it then. The asker's clock may end an answer's reliability, but convicts nobody.
struct Evidence {
  // Below this, a lively worker's word can be too old for a threshold while all is well.
  static constexpr Time kLeastThreshold = 500 * kMillisecond;

  Time until = kEndOfTime;  // That of an earlier release's agent, which has no such doubts.

  // Whether no lively worker can be past the threshold only because its word is late.
  [[nodiscard]] bool covers(Time now, Time threshold) const {
    return until > now - std::max(threshold, kLeastThreshold) + Steady::kLifeLag + kMillisecond;
  }
  // Whether the worker's machine has been given up since this report, or has spoken without it.
  [[nodiscard]] bool has_passed(const Life& life) const {
    return until > life.machine_heard_at + life.transit + kWordLate;
  }
  // Whether something later than the report, or the report itself, says that nothing has followed.
  [[nodiscard]] bool confirms(const Life& life, Time now, Time threshold) const {
    if (has_passed(life)) return until > now - std::max(threshold, kLeastThreshold);
    return life.is_machine_heard(now - life.transit);
  }
  // The same for a worker that has been without a sign of life for the threshold.
  [[nodiscard]] bool confirms_silence(const Life& life, Time now, Time threshold) const {
    return confirms(life, now, threshold) &&
           (has_passed(life) || life.reports_silence(now, threshold));
  }
};

}  // namespace hearsay
