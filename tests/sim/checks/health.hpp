// Which parts of the fleet have been left in peace, and since when. Promises about time and
// success bind only those; the others bind always.
#pragma once

#include "sim/checks/lives.hpp"
#include "sim/world/site.hpp"

namespace hearsay::sim {

// All must be back to normal this long after a heal or restart.
inline constexpr Time kRecovery = 5 * kSecond;

// A condition that any number of faults can spoil.
class Peace {
 public:
  void disturb() { ++disturbances_; }
  void restore(Time now) {
    if (--disturbances_ == 0) since_ = now;
  }
  [[nodiscard]] Time since() const { return disturbances_ == 0 ? since_ : kEndOfTime; }

 private:
  int disturbances_ = 0;
  Time since_ = -kRecovery;
};

class Health {
 public:
  explicit Health(Site& site) : site_(site) {}

  // After any change to cuts, or to which computers are powered or paused.
  void survey();
  // After a step of the computer's agent, or its end.
  void notice(const Computer& computer);
  [[nodiscard]] Time stepped_at(const Computer& computer) { return stepped_at_[computer.index()]; }
  [[nodiscard]] const auto& computers() const { return site_.computers; }
  // In the whole fleet, of machines that had run before. A clone's counts too.
  [[nodiscard]] std::size_t reboots() const { return views_.size() - booted_.size(); }
  [[nodiscard]] std::size_t agents_run(const Computer& computer) {
    return agent_starts_[computer.index()].size();
  }
  // Treats all that is now well as if it had always been.
  void backdate();

  // An agent that meets such a copy waits 400 ms for the original to show that it was not paused.
  void note_lookalike(const Computer& computer) {
    doubts_clock_until_[computer.index()] = site_.timeline.now() + 400 * kMillisecond;
  }
  [[nodiscard]] bool may_doubt_clock(const Computer& computer) {
    return site_.timeline.now() < doubts_clock_until_[computer.index()];
  }

  // Spoilt by a second copy of the machine, and by fleet files that disagree about it.
  Peace& standing(const Computer& computer) { return standings_[computer.index()]; }
  // Spoilt by fleet files that disagree about the worker.
  Peace& placement(WorkerId worker) { return placements_[worker]; }
  // Spoilt while the worker does not read, or may have a backlog.
  Peace& queue(WorkerId worker) { return queues_[worker]; }
  // Spoilt by slow links, since any route may cross one.
  Peace& speed() { return speed_; }
  // Spoilt besides that for each computer that is itself slow: its agent, or all ways to it.
  Peace& pace(const Computer& computer) { return paces_[computer.index()]; }
  // Spoilt while it is full, fails, hangs or is slow.
  Peace& disk(const Computer& computer) { return disks_[computer.index()]; }
  // Spoilt by damage to spill files.
  Peace& spills(const Computer& computer) { return spills_[computer.index()]; }

  // Spoilt while the machine has two copies.
  Peace& records(MachineId machine) { return records_[machine]; }

  // Whether, from `kRecovery` before `instant` until now, both agents have served, no link has been
  // slow, and some way of two-way links of the mesh or grid has joined them, however it changed.
  [[nodiscard]] bool joined(const Computer& a, const Computer& b, Time instant);
  [[nodiscard]] bool joined_to_all(const Computer& a, Time instant) {
    return std::ranges::all_of(site_.computers,
                               [&](const Computer& b) { return joined(a, b, instant); });
  }
  // To more than half of the machines in its fleet in force, itself included.
  [[nodiscard]] bool joined_to_most(const Computer& a, Time instant) {
    const auto count = std::ranges::count_if(
        site_.computers, [&](const Computer& b) { return joined_to_member(a, b, instant); });
    return std::cmp_greater(2 * count, a.in_force().machines_in_service());
  }
  // When it was last seen to reach no more than half of the fleet that it then had.
  [[nodiscard]] Time outnumbered_at(const Computer& a) const {
    const auto found = outnumbered_at_.find(a.index());
    return found != outnumbered_at_.end() ? found->second : kLongAgo;
  }
  void note_if_outnumbered(const Computer& a) {
    const Time now = site_.timeline.now();
    if (!joined_to_most(a, now + kRecovery)) outnumbered_at_[a.index()] = now;
  }
  // To any other machine in that fleet.
  [[nodiscard]] bool joined_to_any(const Computer& a, Time instant) {
    return std::ranges::any_of(site_.computers, [&](const Computer& b) {
      return a.machine() != b.machine() && joined_to_member(a, b, instant);
    });
  }
  // To every machine but those that have been off for as long.
  [[nodiscard]] bool joined_to_survivors(const Computer& a, Time instant) {
    return joined_to_any(a, instant) &&
           std::ranges::all_of(site_.computers, [&](const Computer& b) {
             return joined(a, b, instant) || off_since_[b.index()] <= instant - kRecovery;
           });
  }
  // Since when every other computer has been off, or cut off from it. `kEndOfTime` unless that is
  // so.
  [[nodiscard]] Time deaf_since(const Computer& a) const { return deaf_since_[a.index()]; }
  // Since when no byte can have passed between the two by any way, and no computer has changed
  // sides. `kEndOfTime` unless that is so.
  [[nodiscard]] Time apart_since(const Computer& a, const Computer& b) const {
    return sides_[a.index()] != sides_[b.index()] ? sides_since_ : kEndOfTime;
  }
  // Whether the two are joined, and the incarnation has been the worker's only one, and lively
  // since `instant`.
  [[nodiscard]] bool in_view(const Lifetime& life, const Computer& from, Time instant);
  // The same from any machine whose answer is reliable, whatever ails that one or its relays: the
  // worker's own machine has been promptly joined to most, from `kRecovery` before `instant`.
  [[nodiscard]] bool in_plain_sight(const Lifetime& life, Time instant);
  // Whether any computer's fleet file has moved or retired the worker since this incarnation.
  [[nodiscard]] bool has_left(const Lifetime& life) const;

 private:
  [[nodiscard]] bool joined_to_member(const Computer& a, const Computer& b, Time instant) {
    const MachineEntry* entry = a.in_force().machine(b.machine());
    return entry != nullptr && !entry->retired && joined(a, b, instant);
  }
  [[nodiscard]] bool is_usable(const Computer& computer);
  // If `prompt`, of the computers and links that are not slow.
  [[nodiscard]] std::vector<std::size_t> components(bool prompt);
  [[nodiscard]] std::vector<std::size_t> sides() const;

  Site& site_;
  std::vector<bool> serving_;
  std::vector<Time> off_since_;
  std::vector<Time> deaf_since_;
  std::vector<std::size_t> sides_;
  Time sides_since_ = 0;
  std::vector<std::vector<Time>> joined_since_;
  std::vector<std::vector<Time>> promptly_joined_since_;
  std::map<std::size_t, Time> stepped_at_;
  std::map<std::size_t, Time> outnumbered_at_;
  std::set<std::weak_ptr<Mapping>, std::owner_less<>> views_;
  std::set<MachineId> booted_;
  std::map<std::size_t, std::set<Time>> agent_starts_;
  std::map<std::size_t, Time> doubts_clock_until_;
  std::map<std::size_t, Peace> standings_;
  std::map<std::size_t, Peace> paces_;
  std::map<std::size_t, Peace> disks_;
  std::map<std::size_t, Peace> spills_;
  std::map<WorkerId, Peace> placements_;
  std::map<MachineId, Peace> records_;
  std::map<WorkerId, Peace> queues_;
  Peace speed_;
};

}  // namespace hearsay::sim
