// The waits of one handle: their order, their ends, and what they leave behind.
#include "client/waiters.hpp"

#include <sys/mman.h>

#include <deque>
#include <hearsay/stepwise.hpp>

#include "running_fleet.hpp"
#include "watched_thread.hpp"

namespace hearsay::test {
namespace {

TEST(Waiters, AreServedByAgeWhateverTheirLines) {
  CallLock lock;
  const std::lock_guard held(lock);
  Waiters waiters(lock);
  std::deque<Waiters::Waiter> all;
  std::vector<std::uint64_t> served;
  for (const WaitWish wish :
       {WaitWish{kRoom, 1, 30}, {kRoom, 1, 50}, {kRoom, 2, 40}, {kRoom, 3, 10}, {kRoom, 3, 20}}) {
    all.emplace_back(waiters, wish).follow([&served, age = wish.place](Time) {
      if (served.size() == 4) return false;
      served.push_back(age);
      return true;
    });
  }
  waiters.serve(kRoom, 0);
  EXPECT_THAT(served, testing::ElementsAre(10, 20, 30, 40));
  while (!all.empty()) all.pop_back();
}

class Waiting : public testing::Test {
 protected:
  void TearDown() override { std::ignore = worker->close(Clock::now()); }

  void start(const std::function<void()>& wait) {
    EXPECT_TRUE(threads.emplace_back(wait).falls_asleep());
  }
  static bool wakes_twice(const WatchedThread& thread) {
    return eventually([&, before = thread.sleeps()] { return thread.sleeps() > before + 2; });
  }

  RunningFleet fleet{{.machines = 1, .workers = 3, .settings = kPatient}};
  std::unique_ptr<Worker> worker = fleet.open(0);
  std::unique_ptr<Worker> reader = must(fleet.try_open(1, 30s, Confirm::individual));
  std::deque<WatchedThread> threads;
};

TEST_F(Waiting, OneThatIsMadeOfSlicesKeepsItsAge) {
  constexpr std::uint64_t kOthers = 16;
  const std::string payload(60'000, 'x');
  const auto send_by = [&](Deadline deadline) {
    return worker->send(1, as_bytes(payload), deadline, {.urgent = true});
  };
  while (send_by(Clock::now() + 300ms)) {
  }
  std::atomic<unsigned> slices = 0;
  std::atomic<std::uint64_t> number = 0;
  start([&] {
    Result<MessageId> sent;
    while (code_of(sent = send_by(Clock::now() + 300ms)) == Errc::timed_out) ++slices;
    number = sent ? sent->number : 0;
  });
  for (std::uint64_t count = 0; count < kOthers; ++count)
    start([&] { std::ignore = send_by(kNever); });
  ASSERT_TRUE(eventually([&, before = slices.load()] { return slices > before; }));
  ASSERT_TRUE(threads.front().falls_asleep());
  while (number == 0) must(reader->confirm(take(*reader).id));
  while (const auto message = reader->receive(Clock::now() + 300ms))
    must(reader->confirm(message->id));
  threads.clear();
  EXPECT_LT(number, worker->stats().sent - 2);
}

TEST_F(Waiting, AFlushThatAnotherThreadHasEndedDoesNotTimeOut) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the sanitizer puts a handler off until the sleep is over";
#endif
  constexpr unsigned kMessagesSent = 6000;
  static std::atomic<bool> is_held;
  const auto rejecter = must(fleet.try_open(2, 30s, Confirm::individual));
  const MessageId unread = send(*worker, 1, "");
  start([this, unread] { std::ignore = worker->wait_for_outcome(unread, kNever); });
  ASSERT_TRUE(wakes_twice(threads.front()));
  for (unsigned count = 0; count < kMessagesSent; ++count) send(*worker, 2, "");
  std::atomic<pthread_t> flusher{};
  Errc verdict{};
  start([&] {
    flusher = pthread_self();
    verdict = code_of(worker->flush(patiently()));
  });
  ASSERT_TRUE(wakes_twice(threads.front()));

  // It stays in the handler while the lookout ends its wait, and the outcomes are read.
  const auto before = std::signal(SIGUSR1, [](int) {
    for (is_held = true; is_held;) poll(nullptr, 0, 1);
  });
  pthread_kill(flusher, SIGUSR1);
  EXPECT_TRUE(eventually([] { return is_held.load(); }));
  for (unsigned count = 1; count < kMessagesSent; ++count) {
    const MessageId id = take(*rejecter).id;
    must(count % 2 == 0 ? rejecter->confirm(id) : rejecter->reject(id));
  }
  EXPECT_TRUE(
      eventually([&] { return code_of(worker->flush(Deadline())) == Errc::outcomes_unread; }));
  EXPECT_TRUE(wakes_twice(threads.front()));
  while (!worker->outcomes().empty()) {
  }
  is_held = false;
  threads.back().join();
  std::signal(SIGUSR1, before);
  EXPECT_EQ(verdict, Errc::outcomes_unread);
}

TEST_F(Waiting, AllEndOnceTheyAreShortened) {
  const auto log = must(worker->open_log(patiently()));
  fleet.stop(0);
  std::atomic<std::size_t> ended = 0;
  const auto expect_timeout = [&](auto wait) {
    start([&ended, wait] {
      EXPECT_THAT(code_of(wait()), testing::AnyOf(Errc::timed_out, Errc::no_agent));
      ++ended;
    });
  };
  expect_timeout([&] { return worker->resume(kNever); });
  expect_timeout([&] { return worker->fetch(1, kNever); });
  expect_timeout([&] { return worker->read_log(1, kNever); });
  expect_timeout([&] { return worker->request(1, {}, kNever); });
  expect_timeout([&] {
    Result<> appended;
    while ((appended = log->append(as_bytes(std::string(100'000, 'x')), kNever))) {
    }
    return appended;
  });
  worker->stepwise().shorten_waits();
  EXPECT_TRUE(eventually([&] { return ended == threads.size(); }));
  std::ignore = worker->close(Clock::now());
  threads.clear();
}

TEST_F(Waiting, NoneActsOnACancellation) {
  fleet.stop(0);
  std::vector<Errc> results;
  std::thread([&] {
    pthread_cancel(pthread_self());
    results = {code_of(fleet.try_open(2, 100ms)), code_of(worker->resume(Clock::now() + 100ms))};
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
  }).join();
  EXPECT_THAT(results, testing::ElementsAre(Errc::no_agent, Errc::timed_out));
}

TEST_F(Waiting, AForkedChildTouchesNoWaitersStack) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a child of many threads may find the sanitizer's own locks taken";
#endif
  constexpr int kWaiters = 4;
  std::array<std::atomic<std::byte*>, kWaiters> stacks{};
  for (auto& stack : stacks) {
    start([&] {
      stack = static_cast<std::byte*>(__builtin_frame_address(0));
      std::ignore = worker->request(1, {}, kNever);
    });
  }
  ASSERT_TRUE(eventually([&] { return worker->stats().sent == kWaiters; }));
  for (const WatchedThread& thread : threads) ASSERT_TRUE(thread.falls_asleep());
  EXPECT_TRUE(succeeds(forked([&] {
    constexpr std::size_t kUsed = 64 << 10;
    for (std::byte* top : stacks)
      mprotect(top - reinterpret_cast<std::uintptr_t>(top) % getpagesize() - kUsed,
               kUsed + getpagesize(), PROT_NONE);
    worker.reset();
    return true;
  })));
}

TEST_F(Waiting, AWatchThatIsTakenBackNamesNothing) {
  Stepwise& steps = worker->stepwise();
  const std::array ids{send(*worker, 1, ""), send(*worker, 1, "")};
  for (const MessageId& id : ids) EXPECT_EQ(code_of(steps.watch_outcome(id)), Errc::empty);
  steps.unwatch_outcome(ids[0]);
  for (std::size_t count = 0; count < ids.size(); ++count) receive(*reader);
  must(worker->flush(patiently()));
  EXPECT_EQ(steps.next_watched_outcome(), ids[1]);
  EXPECT_EQ(steps.next_watched_outcome(), std::nullopt);
}

TEST(Bounds, HoldInAProgramThatLocksItsMemory) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers make `mlockall` do nothing";
#endif
  if (geteuid() != 0) GTEST_SKIP() << "only root may lock that much";
  const RunningFleet fleet({.machines = 1, .workers = 1});
  EXPECT_TRUE(succeeds(forked([&] {
    const auto resident_kib = [] { return std::stol(status_of(gettid(), "VmRSS:")); };
    const long before = resident_kib();
    if (mlockall(MCL_FUTURE) != 0) return false;
    const auto worker = fleet.open(0);
    return resident_kib() - before < 32 << 10;
  })));
}

}  // namespace
}  // namespace hearsay::test
