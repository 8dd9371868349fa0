// What a worker's own agent last reported of it, and what may be concluded from that.
#pragma once

#include <algorithm>
#include <hearsay/answers.hpp>

#include "ipc/mailbox.hpp"

namespace hearsay {

// A machine counts as heard for this long after its last beat, and its transit.
inline constexpr Time kHeardWithin = kSecond;

// Clocks need not agree, so a time from another machine looks older by the round trip of its way
// here: its transit. Ages keep that error, since they must not be short. No verdict rests on it.
inline constexpr Time kTransitUnit = 16 * kMillisecond;
inline constexpr Time kMostTransit = UINT8_MAX * kTransitUnit;

// A stall must be seen before the threshold is reached, since the report takes this long to arrive.
inline constexpr Time kReportLag = 400 * kMillisecond;
// An idle worker shows life every 100 ms, so a shorter gap than the first proves nothing. One as
// long as the second is a stall at any threshold.
inline constexpr Time kLeastStall = 250 * kMillisecond;
inline constexpr Time kSureStall = 600 * kMillisecond;

// `lost` is never reported: it was last reported running, and a later boot of its machine does not
// know it. It may have closed just before the power went, or still run on a copy of the machine.
enum class Phase : std::uint8_t { never_started, running, closed, crashed, lost };

// What each later beat of its machine says of a worker, so that no new report is needed. As bits.
struct Steady {
  static constexpr std::uint8_t kVouched = 1;     // All else in the report still holds.
  static constexpr std::uint8_t kLively = 2;      // It has shown life within `kLifeLag`.
  static constexpr std::uint8_t kHeard = 4;       // Its state has been heard within `kHeardLag`,
  static constexpr std::uint8_t kMayBeHeard = 8;  // or may have been.
  // The report is from the boot that ran it, which would tell of a successor. Not on the wire.
  static constexpr std::uint8_t kFirsthand = 16;
  // Its agent has yet to learn when its state was heard before that boot, or before it came there.
  static constexpr std::uint8_t kUndecided = 32;

  static constexpr std::uint8_t kOfHearing = kHeard | kMayBeHeard;
  static constexpr std::uint8_t kOfReport = kFirsthand | kUndecided;  // These need no beat.

  static constexpr Time kLifeLag = 150 * kMillisecond;
  static constexpr Time kHeardLag = 300 * kMillisecond;
};

struct Life {
  Incarnation incarnation = 0;
  // Of its queue, so lower if that was taken over. If `lost`, it may name a later incarnation.
  Binding binding = 0;
  Time alive_at = 0;
  Time machine_heard_at = 0;  // When the report was written.
  Time transit = 0;           // Of its machine's latest bulletin.
  // For how long the agent, while running itself, had seen no life in it. At most `kSureStall`.
  Time quiet_for = 0;
  // Its state was last heard between these two. While it is undecided, the second is when any agent
  // last judged that.
  Time heard_after = kLongAgo;
  Time heard_before = kLongAgo;
  std::uint64_t machine_epoch = 0;  // Of the agent that reported it.
  std::uint32_t unread = 0;
  std::uint32_t restarts = 0;
  MachineId machine = 0;
  Phase phase = Phase::never_started;
  bool awaits_successor = false;  // Its queue takes messages meanwhile.
  std::uint8_t steady = 0;
  Moves stay = 0;  // The worker's moves when it drew `incarnation`.

  // Makes it a report as of that beat of its machine.
  void advance_to(Time beat) {
    if ((steady & Steady::kVouched) == 0 || beat <= machine_heard_at) return;
    machine_heard_at = beat;
    if ((steady & Steady::kLively) != 0) alive_at = std::max(alive_at, beat - Steady::kLifeLag);
    if ((steady & Steady::kHeard) != 0)
      heard_after = std::max(heard_after, beat - Steady::kHeardLag);
    if ((steady & Steady::kMayBeHeard) != 0) heard_before = std::max(heard_before, beat);
  }
  [[nodiscard]] bool is_firsthand() const { return (steady & Steady::kFirsthand) != 0; }
  [[nodiscard]] bool is_undecided() const { return (steady & Steady::kUndecided) != 0; }
  void forget_hearing() {
    heard_after = heard_before = kLongAgo;
    steady &= ~Steady::kOfHearing;
  }
  // Orders the reports on one worker.
  [[nodiscard]] std::pair<Incarnation, bool> progress() const {
    return {std::max(incarnation, binding), phase == Phase::closed || phase == Phase::crashed};
  }
  [[nodiscard]] bool shows_life(Time as_of, Time threshold) const {
    return phase == Phase::running && as_of - alive_at < threshold;
  }
  // The same, or only the distance may make it look otherwise.
  [[nodiscard]] bool may_show_life(Time as_of, Time threshold) const {
    return shows_life(as_of - transit, threshold);
  }
  [[nodiscard]] bool is_machine_heard(Time as_of) const {
    return machine_heard_at != 0 && as_of - machine_heard_at < kHeardWithin;
  }
  [[nodiscard]] bool has_stalled(Time threshold) const {
    return quiet_for >= std::clamp(threshold - kReportLag, kLeastStall, kSureStall);
  }
  // Whether the report says so by itself. It tells of a stall ahead of time, but only by
  // `kReportLag`.
  [[nodiscard]] bool reports_silence(Time now, Time threshold) const {
    return !shows_life(machine_heard_at, threshold) ||
           (has_stalled(threshold) && now - transit - machine_heard_at < kReportLag);
  }
  // Only what its own agent saw is held against a worker. Any other silence is its machine's.
  [[nodiscard]] Cause cause(Time as_of, Time threshold) const {
    if (shows_life(as_of, threshold)) return Cause::none;
    if (phase == Phase::closed) return Cause::closed;
    if (phase == Phase::crashed) return Cause::crashed;
    if (!is_machine_heard(as_of)) return Cause::machine_unheard;
    if (phase != Phase::running) return Cause::never_started;
    return has_stalled(threshold) ? Cause::stalled : Cause::machine_unheard;
  }
  // Whether its agent was sure, when it reported, that its state had been unheard for this long.
  [[nodiscard]] bool is_surely_unheard(Time threshold) const {
    const Time latest = std::max(heard_after, heard_before);
    return machine_heard_at != 0 && !is_undecided() &&
           (is_unknown(latest) || std::max<Time>(machine_heard_at - latest, 0) >= threshold);
  }
};

}  // namespace hearsay
