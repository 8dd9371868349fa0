// How news spreads among workers that send to each other at random. It is simulated once, message
// by message, for 64 events. Every block of every scripted row then replays those.
#pragma once

#include "bench/lone_agent/options.hpp"
#include "protocol/control/cpu_sample.hpp"

namespace hearsay::lone {

class Epidemic {
 public:
  // `wait` is a message's mean.
  Epidemic(std::size_t workers, double rate, Time wait, Random& random);

  [[nodiscard]] Time draw_wait(Random& random) const {
    return wait_ * 2 / 5 + static_cast<Time>(random.fraction() * 1.2 * static_cast<double>(wait_));
  }
  // After so long, even the messages that arrive were sent by workers that knew.
  [[nodiscard]] Time length() const { return std::ssize(known_) * kStep + 2 * wait_; }
  // Which of the events a worker has heard of at that age. Any number picks a worker.
  [[nodiscard]] std::uint64_t known(std::size_t worker, Time age) const {
    if (age < 0) return 0;
    return age / kStep < std::ssize(known_) ? known_[age / kStep][worker % kWatched] : kAll;
  }

 private:
  static constexpr Time kStep = kMillisecond;
  static constexpr std::size_t kWatched = 1024;
  static constexpr std::uint64_t kAll = ~std::uint64_t{0};

  Time wait_;
  std::vector<std::array<std::uint64_t, kWatched>> known_;  // For each step.
};

}  // namespace hearsay::lone
