// How one incarnation of a program holds and publishes state.
#pragma once

#include "sim/checks/judge.hpp"

namespace hearsay::sim {

// Bytes of no pattern, of which payloads and states are slices, so that the judge need not copy.
Bytes some_noise(Random& random, std::size_t bytes);

class StateHabits {
 public:
  StateHabits(Random& random, Judge& judge, Lifetime& life, Endpoint& endpoint);

  void on_message(const Message& message);
  void work();

 private:
  void hold(WorkerId q, Stamp stamp);

  Random& random_;
  Judge& judge_;
  Lifetime& life_;
  Endpoint& endpoint_;
  std::uint64_t hold_rarity_;
  std::uint64_t publish_rarity_;
  std::deque<Stamp> uncopied_;
};

}  // namespace hearsay::sim
