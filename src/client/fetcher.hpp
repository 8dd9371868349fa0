// Fetches the state of some workers through the machine's desks. No I/O and no waiting.
//
// A request is posted as soon as an earlier reply has left room for it, so one slow answer holds up
// no other. A state's size is not known beforehand: the room is a guess, and a state that does not
// fit is asked for again. See journal/desks.md.
#pragma once

#include <deque>
#include <functional>
#include <hearsay/state.hpp>

#include "ipc/desks.hpp"
#include "ipc/page_budget.hpp"

namespace hearsay {

class Fetcher {
 public:
  // A client that has not polled for this long may lose its desks. It then asks again.
  static constexpr Time kLease = 100 * kMillisecond;
  // One that polls less often may have up to this, on the first half of the desks alone.
  static constexpr Time kLongestLease = 60 * kSecond;

  // Here an empty `options.workers` means none. `unmap_areas` takes the desks' areas out of this
  // process's resident memory.
  Fetcher(
      Desks desks, const SnapshotOptions& options, std::function<void()> unmap_areas = [] {});

  // The next state that has come, if any. To sleep: read the header's `futex`, then call this.
  std::optional<State> poll(Time now);
  // The newest event that the worker of the last state has certainly reached.
  [[nodiscard]] Stamp reached() const { return reached_; }
  // Whether the last state stands for a log, as in `DeskReply::kSureHead`.
  [[nodiscard]] bool gave_log() const { return gave_log_; }
  // Spares others the wait for its leases to run out.
  void give_back_desks();
  // Whether the calls since the last time need the agent's bell rung.
  [[nodiscard]] bool take_ring() { return std::exchange(ring_, false); }
  [[nodiscard]] std::size_t left() const { return left_; }
  [[nodiscard]] bool has_desk() const { return !held_.empty(); }
  // The subjects that have not had their turn.
  [[nodiscard]] std::vector<WorkerId> unanswered() const;

 private:
  struct Wanted {
    WorkerId subject = 0;
    std::uint8_t units = 0;  // 0 unless a reply has shown how many it needs.
  };
  struct Held {
    std::size_t index = 0;
    DeskLease lease;
    bool has_delivered = false;
    std::uint64_t open = 0;  // A bit for each place whose reply has not been read.
    std::uint64_t used = 0;  // A bit for each unit that those have as their room.
    std::array<DeskRequest, kDeskPlaces> requests{};
  };

  bool move_lease(Held& held, std::uint64_t until_ms) const;
  void renew_leases(Time now);
  [[nodiscard]] std::size_t long_desks() const;
  [[nodiscard]] Time lease_of(std::size_t desk) const;
  [[nodiscard]] bool has_ended(std::size_t desk, DeskLease lease, Time ended_by, Time now) const;
  bool take_desk(std::size_t first, std::size_t end, Time ended_by, Time now);
  [[nodiscard]] bool is_behind(DeskWait other, Time now) const;
  void show_wait(Time now);
  void end_wait();
  [[nodiscard]] bool is_left_to_another(std::size_t desk, Time now) const;
  void take_desks(Time now);
  [[nodiscard]] std::size_t guess_units() const;
  bool post(Held& held, WorkerId subject, std::size_t units);
  void post_waiting();
  std::optional<State> read(Held& held);

  Desks desks_;
  std::deque<Wanted> waiting_;
  Incarnation incarnation_;
  bool with_bytes_;
  std::size_t left_;
  std::vector<Held> held_;
  std::array<std::uint32_t, kDeskPlaces + 1> states_by_units_{};
  std::size_t reading_ = 0;  // The place in `held_` that gave the last state.
  std::size_t read_since_post_ = 0;
  std::optional<Time> polled_at_;
  Time patience_ = kLease;          // Long enough to reach its next poll.
  std::uint64_t served_at_ms_ = 0;  // When it began, or got its last state.
  Stamp reached_;
  bool gave_log_ = false;
  PageBudget pages_;
  bool ring_ = false;
};

// What `fetch` makes of its subject's entry.
Result<State> require_version(State state);

}  // namespace hearsay
