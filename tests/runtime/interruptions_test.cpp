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
    std::ignore = first->fd(kMessages);
    pass(*first, *second);
    pass(*second, *first);
    must(first->wait_for_copies(must(first->publish(as_bytes("x"))), patiently()));
    must(second->fetch(0, patiently()));
    must(first->close(patiently()));
    std::ignore = second->freshest(0);
    first.reset();
    fleet.stop(0);
    has_finished = pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr) == 0;
  }).join();
  EXPECT_TRUE(has_finished);
}

// Nothing else could end it.
TEST(Interruptions, AWaitForAChangeActsOnACancellation) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers lose track of a stack that a cancellation unwinds";
#endif
  const RunningFleet fleet({.machines = 1, .workers = 1});
  const auto watch = must(fleet.observe(0)->watch());
  bool has_timed_out = false;
  std::thread([&] {
    pthread_cancel(pthread_self());
    while (watch->next(Clock::now() + 5s)) {
    }
    has_timed_out = true;
  }).join();
  EXPECT_FALSE(has_timed_out);
}

// The fault comes while `send` copies its payload, and so holds the handle's lock.
TEST(Interruptions, ACloseInAHandlerThatBrokeIntoACallFails) {
  constexpr std::size_t kBytes = 4096;
  static Worker* interrupted = nullptr;
  static void* page = nullptr;
  static std::optional<Errc> verdict;
  RunningFleet fleet({.machines = 1, .workers = 2});
  const auto sender = fleet.open(0);
  const auto receiver = fleet.open(1);
  interrupted = sender.get();
  page = mmap(nullptr, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct sigaction action {};
  struct sigaction before {};
  action.sa_handler = [](int) {
    interrupted->stepwise().begin_close();
    verdict = code_of(interrupted->close(patiently()));
    mprotect(page, kBytes, PROT_READ);
  };
  sigaction(SIGSEGV, &action, &before);
  must(sender->try_send(1, {static_cast<const std::byte*>(page), kBytes}));
  sigaction(SIGSEGV, &before, nullptr);
  munmap(page, kBytes);
  EXPECT_EQ(verdict, Errc::invalid_argument);
  EXPECT_EQ(receive(*receiver).size(), kBytes);
}

}  // namespace
}  // namespace hearsay::test
