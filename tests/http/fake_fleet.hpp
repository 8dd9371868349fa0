// A fleet of any size without processes. Each worker has an event every 100 ms, and the others
// learn of it within 400 ms. Workers are dealt to machines in turn, so ids are not in matrix order.
#pragma once

#include <atomic>
#include <hearsay/observer.hpp>

#include "base/error.hpp"
#include "http/api.hpp"

namespace hearsay::http {

class FakeFleet final : public Queries {
 public:
  static std::string machine_name(MachineId id) {
    return (long_names ? "ip-10-42-" + std::to_string(id) + "-17.eu-west-1.compute.internal"
                       : "host-" + std::to_string(id));
  }
  static inline bool long_names = false;

  static constexpr Incarnation kIncarnation = (Incarnation{1} << 60) + 1;
  static constexpr WorkerId kCrashed = 17;
  static constexpr WorkerId kQuiet = 23;
  static constexpr WorkerId kRestarted = 29;  // Nobody has heard from its new incarnation.
  static constexpr WorkerId kBereaved = 31;   // Its last reader was `kCrashed`.
  static constexpr WorkerId kBacklogged = 41;
  static constexpr WorkerId kLooping = 43;
  static constexpr WorkerId kBusy = 47;
  static constexpr WorkerId kSaved = 53;       // It has only ever published.
  static constexpr WorkerId kLongNamed = 350;  // With the others of its machine.
  static constexpr WorkerId kOddlyNamed = 5;
  static constexpr WorkerId kSender = 0;
  static constexpr WorkerId kStopped = 6;
  static constexpr WorkerId kPaused = 7;
  static constexpr WorkerId kRetired = 9000;
  static constexpr std::string_view kOddName = "<img src=x> &#é";

  explicit FakeFleet(unsigned machine_count) : machines(machine_count), reachable_(machine_count) {}

  [[nodiscard]] FleetNames names() const {
    return {machine_name, std::bind_front(&FakeFleet::name_of, this),
            [this](const Presence& entry) { return has_moved && entry.worker == kCrashed; }};
  }

  // Cuts off the machines from `first_lost` on; all of them are reachable if that is `machines`.
  void cut(unsigned first_lost) {
    cut_at_ = now();
    reachable_ = first_lost;
  }

  std::atomic<AgentState> state = AgentState::running;
  std::atomic<bool> is_listening = false;  // While it waits.
  std::atomic<unsigned> retired = 0;       // The workers with the highest ids.
  std::atomic<unsigned> also_crashed = kCrashed;
  std::atomic<unsigned> excused = 0xffff;
  std::atomic<bool> scaled_in = false;  // The machines that are cut off.
  std::atomic<unsigned> unlisted = 0;   // Machines that join, and so far are only counted.
  std::atomic<bool> is_slow = false;
  std::atomic<bool> is_far = false;
  std::atomic<unsigned> old_incidents = 0;
  std::atomic<bool> is_stuck = false;       // The channel from `kSender` to `kStopped`.
  std::atomic<bool> is_paused = false;      // `kPaused`, for less than the fleet's threshold.
  std::atomic<bool> is_doubtful = false;    // Every answer of `freshest`.
  std::atomic<bool> has_twins = false;      // Workers 0 and 1, whose names differ only in case.
  std::atomic<unsigned> never_started = 0;  // The workers with the lowest ids, but for the crashed.
  std::atomic<bool> has_moved =
      false;                          // `kCrashed` since its crash, and `kSaved` before a restart.
  std::atomic<bool> has_gap = false;  // In the history.
  std::atomic<unsigned> first_unmet = 0xffff;  // The list of machines has heard none from this on.
  std::atomic<bool> has_namesake = false;      // Worker 8 has retired, and 9 has its name.
  std::atomic<bool> has_migrated = false;      // Worker 2 has closed, and belongs on machine 3.
  std::atomic<unsigned> unsaved = 0;           // The workers with the lowest ids.
  std::atomic<unsigned> level = 0;             // Of at most 9.
  const MachineId machines;

  Stamp knows(WorkerId q) override {
    return q == kSaved ? Stamp{} : Stamp{kIncarnation, last_event(q)};
  }

  Claim knows(WorkerId p, WorkerId q) override {
    if (p == kCrashed) return {};
    const std::uint64_t reported = (lost(p) ? cut_at_.load() : now()) - (p * 7U + q * 13U) % 5;
    return {kIncarnation, {kIncarnation, std::min(reported, last_event(q))}};
  }

  Freshest freshest(WorkerId q, const FreshestOptions& options) override {
    Freshest answer{.subject = q, .coverage = coverage()};
    if (is_doubtful) answer.coverage.reliable = answer.coverage.reliable_in_view = false;
    if (options.previous_incarnation && q != kRestarted) return answer;
    const auto holder = [](WorkerId id, Stamp stamp, std::uint64_t send_count = 0) {
      return Holder{.worker = id,
                    .incarnation = kIncarnation,
                    .stamp = stamp,
                    .age = kEvent,
                    .send_count = send_count};
    };
    if (q == kCrashed) answer.keepers = {{holder(4, {kIncarnation - 1, 55})}, 1};
    if (q == kSaved && has_moved) answer.keepers = {{holder(4, {kIncarnation, 7})}, 1};
    if (q == kBereaved) answer.lost_reader = holder(kCrashed, knows(q), 78);
    answer.holders = {{holder(1, knows(q)), holder(2, knows(q))}, 2};
    answer.readers = {{holder(3, knows(q), 77)}, 1};
    if (q == kBusy) {
      answer.machines_behind = 2;
      answer.holders.entries[0].behind = true;
      answer.holders.entries[0].feed_age = std::chrono::seconds(4);
    }
    return answer;
  }

  Presence presence(WorkerId q) override {
    if (q == excused || (lost(q) && scaled_in))
      return {.worker = q, .incarnation = kIncarnation, .cause = Cause::closed, .optional = true};
    if (q == 2 && has_migrated) return {q, kIncarnation, Cause::closed, kEvent, kEvent};
    const Cause cause = lost(q)             ? Cause::machine_unheard
                        : q == kCrashed     ? Cause::crashed
                        : q == also_crashed ? Cause::crashed
                                            : Cause::none;
    if (q < never_started && cause == Cause::none)
      return {q, 0, Cause::never_started, kUnknownAge, kUnknownAge};
    // With one digit more.
    if (q == kSaved && has_moved) return {q, 9 * kIncarnation};
    if (q == kSaved && cause == Cause::crashed)
      return {q, kIncarnation, cause, kEvent, kUnknownAge};
    const Duration age = kEvent * (now() - last_event(q));
    return {q, kIncarnation + (q == kRestarted), cause, cause == Cause::none ? Duration() : age,
            age};
  }

  Silent silent(Duration threshold, Silence kind) override {
    Silent answer{.coverage = coverage()};
    if (is_far && kind == Silence::life)
      answer.coverage.reliable = answer.coverage.reliable_in_view = false;
    for (WorkerId q = 0; q < workers(); ++q) {
      const Presence entry = presence(q);
      const Duration age = kind == Silence::life ? entry.silent_for : entry.unheard_for;
      if (age >= threshold && !entry.is_excused()) answer.workers.push_back(entry);
      if (is_paused && q == kPaused && kind == Silence::life && threshold <= kPause)
        answer.workers.push_back({q, kIncarnation, Cause::stalled, kPause});
    }
    return answer;
  }

  std::vector<Member> members() override {
    std::vector<Member> all;
    for (WorkerId id = 0; id < workers(); ++id) {
      if (id == 8 && has_namesake) continue;
      const auto machine = static_cast<MachineId>(id == 2 && has_migrated ? 3 : id % machines);
      all.push_back({id, name_of(id), machine, machine_name(machine)});
    }
    return all;
  }

  std::vector<Member> members(std::string_view /*group*/) override { return {}; }
  Result<Owners> owners(std::string_view /*group*/, Bytes /*key*/, std::size_t /*count*/) override {
    return tl::unexpected(Error{Errc::empty});
  }

  Result<WorkerId> find(std::string_view name) override {
    for (WorkerId id = 0; id < workers(); ++id) {
      if (name_of(id) == name && !(id == 8 && has_namesake)) return id;
    }
    return fail(Errc::unknown_worker, "no worker is named " + std::string(name));
  }

  Result<State> fetch(WorkerId, Deadline, const FetchOptions&) override {
    return tl::unexpected(Error{Errc::empty});
  }
  Result<std::unique_ptr<StateStream>> snapshot(Deadline, const SnapshotOptions&) override {
    struct Stream final : StateStream {
      Result<std::optional<State>> next(Deadline) override {
        if (done == kLongNamed) return std::nullopt;
        if (++done != kSaved) return State{.worker = done};
        return State{.worker = done,
                     .stamp = {kIncarnation, 7},
                     .copies = 2,
                     .size = 4096,
                     .kept_on = {3, 4}};
      }
      WorkerId done = 0;
    };
    return std::make_unique<Stream>();
  }
  Coverage coverage() override {
    const bool runs = state == AgentState::running;
    return {reachable_,
            machines + unlisted,
            {},
            runs && 2 * reachable_ >= machines,
            (runs || is_listening) && reachable_ > 1};
  }

  Status status() override {
    Status answer{.state = state, .coverage = coverage()};
    for (MachineId id = 0; id < machines; ++id) {
      answer.machines.push_back({id, false, !lost(id), presence(id).silent_for});
      if (id >= first_unmet) answer.machines.back() = {id, false, false, kUnknownAge};
    }
    if (level != 0)
      answer.metrics = {{"fleet_level", "", false, level}, {"newest_level", "", false, 9}};
    if (state == AgentState::waiting) answer.waiting_for = {2, 3};
    if (is_stuck) {
      using namespace std::chrono_literals;
      answer.stuck = {{kSender, kStopped, Obstacle::receiver_stopping, 13s, 40}};
      answer.stuck_totals = {{Obstacle::receiver_stopping, 70, 13s}};
      answer.queues = {{.worker = kSender, .refusals = 12, .stuck_channels = 70, .disk_wait = 8s}};
    }
    return answer;
  }

  Health health() override {
    using namespace std::chrono_literals;
    using Kind = Incident::Kind;
    if (retired != 0) return {};
    const Duration report_age = kEvent * (now() - last_event(kBacklogged));
    Health answer{.backlogs = {{kBacklogged,
                                4000,
                                75s,
                                120,
                                5,
                                {{1, 3000}, {2, 600}, {kLongNamed, 300}},
                                7200,
                                report_age},
                               {kLongNamed, 90, 2s, 0, 1, {{1, 90}}, 6}},
                  .crash_loops = {{kLooping, 15, 24s, 1s}},
                  .busy = {{kBusy, 42s}},
                  .history = {{Kind::restarted, kLooping, 3, 900ms, 5min},
                              {Kind::crashed, kLooping, 2, 1s, 24s},
                              {Kind::crashed, kCrashed, 1, 10s, 10s},
                              {Kind::machine_back, 7, 1, 50min, 50min},
                              {Kind::machine_lost, 7, 1, 1h, 1h},
                              {Kind::closed, kRetired, 1, 90min, 90min}}};
    if (has_gap) {
      answer.history.push_back({Kind::machine_back, 0, 1, 100min, 100min});
      answer.history.push_back({Kind::machine_lost, 0, 1, 101min, 101min});
    }
    for (WorkerId id = 0; id < unsaved; ++id)
      answer.saving.push_back({id, StateObstacle::too_few_witnesses, {3}});
    if (is_slow) answer.saving = {{7, StateObstacle::slow_machine, {3}}};
    if (is_slow)
      answer.slow = {{8, 1, Holdup::reader, 8, 69, 525ms}, {9, 2, Holdup::window, 2, 12, 810ms}};
    for (WorkerId id = 0; id < static_cast<WorkerId>(old_incidents); ++id)
      answer.history.push_back({Kind::closed, id < 20 ? kBusy : id, 1, 2h, 2h});
    return answer;
  }

  // The dashboard asks none of these.
  std::vector<Freshest> freshest_all(const FreshestOptions&) override { return {}; }
  Result<ExactFreshest> freshest_exact(WorkerId, Deadline, const FreshestOptions&) override {
    return fail(Errc::invalid_argument);
  }
  Result<std::unique_ptr<Watch>> watch() override { return fail(Errc::invalid_argument); }
  KnownBy known_by(std::span<const WorkerId>, WorkerId) override { return {}; }

 private:
  static constexpr Duration kEvent = std::chrono::milliseconds(100);
  static constexpr Duration kPause = std::chrono::seconds(3);

  [[nodiscard]] std::string name_of(WorkerId id) const {
    if (has_twins && id < 2) return id == 0 ? "twin" : "Twin";
    if (has_namesake && id == 9) return "worker-8";
    if (long_names) {
      constexpr std::array kKinds{"disk-usage", "network-latency", "certificate-expiry", "log"};
      return kKinds[id / machines % 4] + std::string("-collector-") +
             (id / machines < 4 ? "primary" : "standby") + "-eu-west-" +
             std::to_string(id % machines);
    }
    if (id % machines == kLongNamed)
      return "disk-usage-collector-primary-eu-west-0" + std::to_string(id / machines);
    return id == kOddlyNamed ? std::string(kOddName) : "worker-" + std::to_string(id);
  }
  WorkerId workers() const { return machines * 8 - retired; }
  bool lost(WorkerId q) const { return q % machines >= reachable_; }
  std::uint64_t now() const { return 1000 + (Clock::now() - started_) / kEvent; }
  std::uint64_t last_event(WorkerId q) const {
    if (q == kCrashed || q == kQuiet) return 900;
    return lost(q) ? cut_at_.load() : now();
  }

  const Clock::time_point started_ = Clock::now();
  std::atomic<unsigned> reachable_;
  std::atomic<std::uint64_t> cut_at_ = 0;
};

}  // namespace hearsay::http
