// What the view holds for `Queries::health`.
#pragma once

#include <hearsay/health.hpp>

#include "base/time.hpp"
#include "base/worker_ids.hpp"
#include "fleet/fleet.hpp"
#include "ipc/latch.hpp"
#include "ipc/set_marks.hpp"

namespace hearsay {

inline constexpr Time kHealthReportEvery = kSecond;

// A worker's crashes, as its own agent counts them.
struct CrashRecord {
  Incarnation incarnation = 0;  // The last that crashed.
  Time first_at = 0;            // Of the streak.
  Time last_at = 0;
  std::uint32_t streak = 0;  // Crashes in a row, each within `CrashLoop::kWindow` of the last.
  std::uint32_t total = 0;   // Since the machine booted, or the worker moved.

  [[nodiscard]] bool is_recent(Time now) const {
    return streak != 0 && Duration(now - last_at) < CrashLoop::kWindow;
  }
  [[nodiscard]] bool is_loop(Time now) const {
    return streak >= CrashLoop::kLeastCrashes && is_recent(now);
  }
  void add(Incarnation crashed, Time now) {
    if (!is_recent(now)) *this = {.first_at = now, .total = total};
    incarnation = crashed;
    last_at = now;
    ++streak;
    ++total;
  }
};

struct BacklogRecord {
  Time oldest_at = 0;       // When the oldest unread message arrived.
  std::int32_t growth = 0;  // In messages a minute.
  std::array<std::uint32_t, Backlog::kMostFeeders> counts{};
  std::array<WorkerId, Backlog::kMostFeeders> feeders{};  // Public ids.
  std::uint16_t senders = 0;                              // Of those that can still be named.
  bool exists = false;

  [[nodiscard]] std::size_t named() const {
    return std::min<std::size_t>(senders, Backlog::kMostFeeders);
  }
};

struct SlownessRecord {
  std::uint32_t wait_ms = 0;
  WorkerId sender = 0;  // Its public id.
  MachineId machine = 0;
  Holdup holdup = Holdup::reader;
  std::uint8_t percent = 0;  // 0 if messages are not slow.
};

// The last health report on a worker. Its agent sends one only while there is something to tell.
struct HealthRecord {
  Incarnation incarnation = 0;
  Time reported_at = 0;
  Time busy_until = 0;
  BacklogRecord backlog;
  CrashRecord crashes;
  SlownessRecord slowness;
  std::uint32_t unread = 0;  // With a backlog: the whole of which its counts are shares.
  Impasse saving = {};

  // Whether all but `crashes` still holds. The report that ended them may have
  // been lost.
  [[nodiscard]] bool stands(Incarnation latest, Time machine_heard_at) const {
    return latest != 0 && latest == incarnation &&
           machine_heard_at - reported_at < 4 * kHealthReportEvery;
  }
};

struct IncidentEntry {
  std::uint32_t index = 0;  // The low bits of its place in the history.
  std::uint32_t times = 0;
  Time first_at = 0;
  Time at = 0;
  std::uint32_t turn = 0;     // Rises with each entry that is added or folded into.
  std::uint32_t subject = 0;  // A worker's public id or a machine, by the kind.
  Incident::Kind kind = Incident::Kind::crashed;
};

// When a machine was last heard, or 0.
struct LastHeard {
  std::int64_t at_ms : 48;
  std::uint64_t reuses : 16;  // As in its `MachineEntry`. The ring has no other's incidents.

  [[nodiscard]] Time at() const { return Time{at_ms} * kMillisecond; }
};

// An entry whose `times` is 0 has been withdrawn.
struct IncidentRing {
  std::atomic<std::uint64_t> written;
  std::array<Latch<IncidentEntry>, Health::kMostIncidents> entries;
  // By machine. Only agents read it, to date a loss across a restart.
  std::array<LastHeard, kMaxMachines> last_heard;
};

}  // namespace hearsay
