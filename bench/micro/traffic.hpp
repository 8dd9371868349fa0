// The rows that workers of a large fleet would have, without running the fleet.
#pragma once

#include <random>
#include <vector>

#include "knowledge/base_cutter.hpp"

namespace hearsay::micro {

inline constexpr std::size_t kWorkers = 4000;
inline constexpr std::size_t kWorkersPerMachine = 8;

// Each busy worker sends to busy workers chosen evenly. A message takes
// 3 ms plus an exponential time with a mean of 3 ms.
struct Traffic {
  double resolution_ms = 100;
  double worker_rate = 2000;  // Messages a second from each busy worker.
  double quiet_share = 0;     // Of workers that have stopped sending and receiving.
  double session_rate = 32;   // Messages a second from one machine to one other.
  std::size_t session_senders = kWorkersPerMachine;
  std::size_t sessions = 32;
  std::size_t rows_per_session = 128;
};

// For each worker, the time in ms of its latest send that has been heard of, or 0 if it is quiet.
// It does not depend on how events are counted.
using Heard = std::vector<float>;

struct Message {
  std::vector<Heard> cuts;  // What the machine's workers had heard at each cut since the last.
  Heard heard;              // What the sender had.
};
using Session = std::vector<Message>;

std::vector<Session> simulate(const Traffic& traffic);

// Turns times into stamps.
class Clocks {
 public:
  // With a resolution of 0, each send and receive is an event.
  Clocks(double resolution_ms, double agreement_ms);

  [[nodiscard]] Row row(const Heard& heard, HighsPool& pool);

 private:
  std::uint64_t event(std::size_t worker, double time_ms);

  double resolution_ms_;
  std::vector<double> machine_offsets_ms_;
  std::vector<Stamp> first_;
  std::vector<std::vector<std::uint32_t>> events_by_ms_;
  std::mt19937_64 random_{2};
};

// Cuts a base from each row, as a machine might late in the next interval.
class Cuts {
 public:
  explicit Cuts(Bases& bases) : bases_(bases), cutter_(bases) {}

  void add(const Row& row) {
    if (!cutter_.wants_cut(std::array{&row}, ++intervals_ * kSecond, kSecond, kSecond)) return;
    if (const BaseRef base = cutter_.cut(intervals_)) bases_.keep(base);
  }

 private:
  Bases& bases_;
  BaseCutter cutter_;
  Time intervals_ = 0;
};

}  // namespace hearsay::micro
