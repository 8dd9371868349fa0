// Keeps the view's ring of incidents, and logs the machines that are lost and found. Unlike the
// changes that watches read, a lost machine is one entry, however many workers it has.
#pragma once

#include "protocol/liveness/roster.hpp"

namespace hearsay {

class IncidentLog {
 public:
  // Carries on from what the view holds.
  IncidentLog(const Context& context, const Roster& roster);

  // A worker's own agent counts crashes that no other machine sees, such as those between two
  // bulletins.
  void note_crashes(WorkerId worker, const CrashRecord& crashes);
  void tick();

 private:
  // What the ring has been told of a worker.
  struct Told {
    Incarnation started = 0;
    Incarnation crashed = 0;
    Incarnation closed = 0;
    Time stalled_since = kLongAgo;  // Its last sign of life before its latest stall.
    std::uint32_t crashes = 0;
    std::uint32_t restarts = 0;  // Up to `started`, as its own agent counts them.
    WorkerId id = 0;             // The public one.
    bool stalled = false;
    bool excused = false;
  };
  // Only a machine that has been heard can be lost: not a new one, or one that is slow to start.
  enum class Hearing : std::uint8_t { awaited, heard, never_heard, lost };

  void grow();
  bool turn_to(WorkerId public_id);
  [[nodiscard]] bool has_resumed(WorkerId worker) const;
  void add(Incident::Kind kind, std::uint16_t subject, Time at) {
    add({.times = 1, .first_at = at, .at = at, .subject = subject, .kind = kind});
  }
  // Folds it into the last of its kind and subject if that is recent, so that no loop fills the
  // ring.
  void add(IncidentEntry entry);
  std::uint16_t& place_of(const IncidentEntry& entry);
  // From here on, a change names a column.
  [[nodiscard]] Time time_of(const ChangeEntry& change) const;
  std::uint32_t count_restarts(const ChangeEntry& change);
  void note_restarts(const ChangeEntry& change, std::uint32_t times);
  void follow(const ChangeEntry& change);
  void begin_count_for(WorkerId worker, Incarnation crashed);
  void note_boot(const Life& taken);
  void note_cause(const ChangeEntry& change);
  void follow_causes();
  void forget_earlier_machines();
  void follow_machines();
  void follow_self();

  const Context& context_;
  const Roster& roster_;
  IncidentRing& ring_;
  std::uint64_t next_change_;
  std::vector<Told> workers_;
  std::vector<Hearing> machines_;
  // By subject and kind, where in the ring the last such entry was put. It may be overwritten.
  std::vector<std::array<std::uint16_t, static_cast<std::size_t>(Incident::Kind::machine_back) + 1>>
      places_;
  std::uint32_t turn_ = 0;
  std::uint64_t roster_version_ = 0;
  Time next_look_ = 0;
};

}  // namespace hearsay
