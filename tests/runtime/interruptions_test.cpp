// Calls on a worker that a thread's cancellation or a signal handler breaks into.
#include <pthread.h>
#include <sys/mman.h>

#include <csignal>

#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

TEST(Interruptions, NoCallOnAWorkerActsOnACancellation) {
  RunningFleet fleet({.machines = 1, .workers = 2});
  const auto second = fleet.open(1);
  bool has_finished = false;
  std::thread([&] {
    pthread_cancel(pthread_self());
    auto first = fleet.open(0);
    first->fd(kMessages);
    pass(*first, *second);
    pass(*second, *first);
    must(first->wait_for_copies(must(first->publish(as_bytes("x"))), patiently()));
    must(second->fetch(0, patiently()));
    must(first->close(patiently()));
    first.reset();
    has_finished = pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr) == 0;
  }).join();
  EXPECT_TRUE(has_finished);
}

}  // namespace
}  // namespace hearsay::test
