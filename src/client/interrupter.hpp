// How a binding ends a wait for the agent's answer, in `open`, `leave_group` or `freshest_exact`.
#pragma once

#include <utility>

#include "base/time.hpp"

namespace hearsay {

// Such a wait cannot be cut into slices as others are. A request that is given up may still be
// granted, and an incarnation that nobody takes up counts as crashed. So no signal ends the wait.
// It asks the binding instead, which alone knows whether its caller has given up.
struct Interrupter {
  static constexpr Time kAskedEvery = 10 * kMillisecond;

  bool (*has_given_up)(void* context) = nullptr;
  void* context = nullptr;
};

inline thread_local Interrupter this_threads_interrupter;

// Call with no lock held: it may run the program's signal handlers, which may make any call.
inline bool has_caller_given_up() {
  const Interrupter own = std::exchange(this_threads_interrupter, {});
  const bool has_given_up = own.has_given_up != nullptr && own.has_given_up(own.context);
  this_threads_interrupter = own;
  return has_given_up;
}

}  // namespace hearsay
