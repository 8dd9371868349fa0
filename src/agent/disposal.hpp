// Ending a part of the agent whose threads may be stuck in a system call.
#pragma once

#include <future>

#include "base/time.hpp"
#include "os/threads.hpp"

namespace hearsay::agent {

// Destroys it on another thread, and waits for that for at most `patience`. So it may outlive its
// owner, and must share whatever its threads and its destructor use.
template <class T>
void destroy_within(Time patience, std::unique_ptr<T> part) {
  if (!part) return;
  const auto held = std::make_shared<std::unique_ptr<T>>(std::move(part));
  const auto done = std::make_shared<std::promise<void>>();
  const std::future<void> destroyed = done->get_future();
  const int error = os::start_detached("hearsay-end", [held, done] {
    held->reset();
    done->set_value();
  });
  if (error == 0) destroyed.wait_for(Duration(patience));
}

}  // namespace hearsay::agent
