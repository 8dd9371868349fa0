#include "client/caller.hpp"

#include <atomic>
#include <exception>
#include <hearsay/worker.hpp>

namespace hearsay {
namespace {

thread_local Caller named_task = 0;

}  // namespace

// Threads count down from the top, and so never meet the tasks.
Caller calling_thread() {
  static std::atomic<Caller> last = 0;
  thread_local const Caller own = --last;
  return own;
}

Caller calling_task() { return named_task != 0 ? named_task : calling_thread(); }

bool is_handling_exception() {
  return std::uncaught_exceptions() != 0 || std::current_exception() != nullptr;
}

void Worker::call_as(std::uint64_t task) { named_task = task; }

}  // namespace hearsay
