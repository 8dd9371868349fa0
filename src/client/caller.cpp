#include "client/caller.hpp"

#include <pthread.h>

#include <atomic>
#include <exception>
#include <hearsay/worker.hpp>
#include <random>

#include "os/thread_end.hpp"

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

bool is_task_named() { return named_task != 0; }

Caller calling_task() { return named_task != 0 ? named_task : calling_thread(); }

std::uint64_t this_process() {
  static std::atomic<std::uint64_t> name = 0;
  [[maybe_unused]] static const int registered = pthread_atfork(nullptr, nullptr, [] { name = 0; });
  if (std::uint64_t none = 0; name == none) {
    std::random_device device;
    name.compare_exchange_strong(none, std::uniform_int_distribution<std::uint64_t>(1)(device));
  }
  return name;
}

bool may_be_cut_short() {
  return std::uncaught_exceptions() != 0 || std::current_exception() != nullptr ||
         os::is_unwinding_by_force() || (!is_task_named() && os::stack_leaves_doubt());
}

void Worker::call_as(std::uint64_t task) { named_task = task; }

}  // namespace hearsay
