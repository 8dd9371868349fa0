// Many threads on one worker: who is woken, and who is held up.
#include <sys/mman.h>

#include <hearsay/stepwise.hpp>

#include "running_fleet.hpp"
#include "watched_thread.hpp"

namespace hearsay::test {
namespace {

constexpr std::size_t kCrowd = 24;
constexpr long kEvents = 400;

// The worker `busy` answers everything, too slowly for anyone to spin. `stuck` reads nothing.
class Crowd : public testing::Test {
 protected:
  void TearDown() override { std::ignore = worker->close(Clock::now()); }

  void gather(const std::function<void()>& wait) {
    for (std::size_t index = 0; index < kCrowd; ++index)
      EXPECT_TRUE(crowd.emplace_back(wait).falls_asleep());
  }

  // How often each was woken meanwhile, most first, less what a lookout's timer can explain.
  std::vector<long> wakeups_during(const std::function<void()>& event) {
    std::vector<long> counts;
    counts.reserve(crowd.size());
    const auto began = Clock::now();
    for (const WatchedThread& thread : crowd) counts.push_back(-thread.sleeps());
    for (long count = 0; count < kEvents; ++count) event();
    for (std::size_t index = 0; index < crowd.size(); ++index)
      counts[index] += crowd[index].sleeps();
    for (long& count : counts) count -= 3 * ((Clock::now() - began) / 100ms);
    std::ranges::sort(counts, std::greater());
    return counts;
  }

  void ask_busy() { must(worker->request(busy->id(), {}, patiently())); }
  void flush_to_busy() {
    send(*worker, busy->id(), "x");
    ask_busy();
  }

  RunningFleet fleet{{.machines = 1,
                      .workers = 3,
                      .settings = {.delivery_timeout = 5min, .spill_quota = 4 << 20}}};
  std::unique_ptr<Worker> worker = must(fleet.try_open(0, 30s, Confirm::individual));
  std::unique_ptr<Worker> busy = fleet.open(1);
  std::unique_ptr<Worker> stuck = must(fleet.try_open(2, 30s, Confirm::individual));
  std::jthread server{[this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const auto message = busy->receive(Clock::now() + 10ms);
      if (!message) continue;
      std::this_thread::sleep_for(300us);
      if (message->is_request) must(busy->reply(message->id, {}, patiently()));
      must(busy->confirm(message->id));
    }
  }};
  std::vector<WatchedThread> crowd;
};

TEST_F(Crowd, AReplyWakesOneOtherAskerAtMost) {
  gather([&] { std::ignore = worker->request(stuck->id(), {}, kNever); });
  EXPECT_LT(wakeups_during([&] { ask_busy(); })[1], kEvents / 8);
}

TEST_F(Crowd, AReplyWakesNobodyWhoWaitsForAMessage) {
  gather([&] { std::ignore = worker->receive(kNever); });
  EXPECT_LT(wakeups_during([&] { ask_busy(); })[0], kEvents / 2);
}

TEST_F(Crowd, RoomOnAnotherChannelWakesOneSenderAtMost) {
  const std::string payload(50'000, 'x');
  while (worker->send(stuck->id(), as_bytes(payload), Clock::now() + 300ms)) {
  }
  gather([&] {
    while (worker->send(stuck->id(), as_bytes(payload), kNever)) {
    }
  });
  EXPECT_LT(wakeups_during([&] { flush_to_busy(); })[1], kEvents / 8);
}

TEST_F(Crowd, AnotherMessagesOutcomeWakesOneFlusherAtMost) {
  gather([&] {
    send(*worker, stuck->id(), "x");
    std::ignore = worker->flush(kNever);
  });
  EXPECT_LT(wakeups_during([&] { flush_to_busy(); })[1], kEvents / 8);
}

TEST_F(Crowd, AnOutcomeWakesOneOtherWhoAwaitsOneAtMost) {
  gather([&] { std::ignore = worker->wait_for_outcome(send(*worker, stuck->id(), "x"), kNever); });
  const auto deliver = [&] {
    must(worker->wait_for_outcome(send(*worker, busy->id(), "x"), patiently()));
  };
  EXPECT_LT(wakeups_during(deliver)[1], kEvents / 8);
}

TEST_F(Crowd, ShortenedWaitsEndNowAndLater) {
  const auto wait = [&] { EXPECT_EQ(code_of(worker->receive(kNever)), Errc::timed_out); };
  gather(wait);
  worker->stepwise().shorten_waits();
  crowd.clear();
  wait();
}

TEST_F(Crowd, AMessageWakesItsReceiverAndTheNextInLine) {
  std::atomic<long> received = 0;
  gather([&] {
    while (const auto message = worker->receive(kNever)) {
      ++received;
      std::ignore = worker->confirm(message->id);
    }
  });
  const std::vector<long> wakeups = wakeups_during([&, sent = 0]() mutable {
    send(*stuck, worker->id(), "x");
    for (++sent; received != sent;) std::this_thread::sleep_for(100us);
  });
  // Before, all were woken for each. This leaves room for sleeps at the lock.
  EXPECT_LT(wakeups[kCrowd / 2], kEvents / 3);
  must(worker->close(patiently()));
}

TEST_F(Crowd, EachAskerGetsItsOwnReplyInAnyOrder) {
  std::atomic<std::uint64_t> tags = 0;
  std::atomic<std::size_t> answered = 0;
  gather([&] {
    const std::uint64_t tag = ++tags;
    const auto reply = worker->request(stuck->id(), {}, kNever, tag);
    EXPECT_TRUE(reply && as_text(reply->payload) == std::to_string(tag));
    ++answered;
  });
  std::vector<Message> requests(kCrowd);
  for (Message& request : requests) request = take(*stuck);
  std::ranges::shuffle(requests, std::minstd_rand(1));
  for (std::size_t count = 0; const Message& request : requests) {
    must(stuck->reply(request.id, as_bytes(std::to_string(request.tag)), patiently()));
    ++count;
    ASSERT_TRUE(eventually([&] { return answered == count; }));
  }
}

TEST_F(Crowd, EverySenderThatWaitsForRoomSendsOnce) {
  const std::string payload(50'000, 'x');
  while (worker->send(stuck->id(), as_bytes(payload), Clock::now() + 300ms)) {
  }
  std::atomic<std::uint64_t> tags = 0;
  gather([&] {
    EXPECT_TRUE(worker->send(stuck->id(), as_bytes(payload), patiently(), {.tag = ++tags}));
  });
  std::set<std::uint64_t> seen;
  while (seen.size() < kCrowd) {
    const Message message = consume(*stuck, patiently());
    EXPECT_TRUE(message.tag == 0 || seen.insert(message.tag).second);
  }
  crowd.clear();
}

TEST_F(Crowd, OthersGoOnWhenTheLookoutTimesOut) {
  std::atomic<bool> is_answered = false;
  WatchedThread first(
      [&] { std::ignore = worker->request(stuck->id(), {}, Clock::now() + 200ms); });
  std::this_thread::sleep_for(20ms);
  crowd.emplace_back(
      [&] { is_answered = worker->request(stuck->id(), {}, kNever, 1).has_value(); });
  first.join();
  Message request = take(*stuck);
  while (request.tag != 1) request = take(*stuck);
  must(stuck->reply(request.id, {}, patiently()));
  EXPECT_TRUE(eventually([&] { return is_answered.load(); }));
}

TEST_F(Crowd, ACancelEndsTheWaitOfAnotherThread) {
  gather([&] { std::ignore = worker->request(stuck->id(), {}, kNever); });
  const MessageId request = must(worker->try_request(stuck->id(), {}, kNever));
  std::atomic<Errc> code{};
  const WatchedThread& asker =
      crowd.emplace_back([&] { code = code_of(worker->wait_for_reply(request)); });
  EXPECT_TRUE(asker.falls_asleep());
  worker->cancel_request(request);
  EXPECT_TRUE(eventually([&] { return code == Errc::invalid_argument; }));
}

// A question that touches this page stands still, in its handler, until it is let go.
class Tripwire {
 public:
  Tripwire() {
    state = kSet;
    page = mmap(nullptr, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    struct sigaction action {};
    action.sa_handler = [](int) {
      int expected = kSet;
      state.compare_exchange_strong(expected, kTripped);
      while (state != kLetGo) sched_yield();
      mprotect(page, kBytes, PROT_READ);
    };
    sigaction(SIGSEGV, &action, &before_);
  }
  Tripwire(const Tripwire&) = delete;
  ~Tripwire() {
    sigaction(SIGSEGV, &before_, nullptr);
    munmap(page, kBytes);
  }

  static std::span<const WorkerId> ids() {
    return {static_cast<const WorkerId*>(page.load()), 1000};
  }
  static bool is_tripped() { return state == kTripped; }
  static void let_go() { state = kLetGo; }

 private:
  enum : std::uint8_t { kSet, kTripped, kLetGo };
  static constexpr std::size_t kBytes = 64 << 10;
  static inline std::atomic<int> state;
  static inline std::atomic<void*> page;
  struct sigaction before_ {};
};

TEST(LongQuestions, HoldUpNoSend) {
  const RunningFleet fleet({.machines = 2,
                            .workers = 70,
                            .settings = {.max_message_bytes = 4096, .max_state_bytes = 1024}});
  const auto worker = fleet.open(0);
  // Exclusions are read once there is a holder to exclude.
  const auto holder = fleet.open(2);
  pass(*fleet.open(4), *holder);
  ASSERT_TRUE(eventually([&] { return worker->freshest(4).holders.count != 0; }));
  const std::array<std::function<void()>, 2> questions{
      [&] { std::ignore = worker->freshest_all({.exclude = Tripwire::ids()}); },
      [&] { std::ignore = worker->known_by(Tripwire::ids(), 1); }};
  for (const auto& question : questions) {
    const Tripwire wire;
    const std::jthread asker(question);
    EXPECT_TRUE(eventually(Tripwire::is_tripped));
    auto passed = std::async(std::launch::async, [&] { pass(*worker, *worker); });
    EXPECT_EQ(passed.wait_until(patiently()), std::future_status::ready);
    Tripwire::let_go();
  }
}

TEST(LongQuestions, TeachTheAskerAllThatTheyShow) {
  const RunningFleet fleet(
      {.machines = 1,
       .workers = 70,
       .settings = {.max_message_bytes = 4096, .max_state_bytes = 1024, .agent_memory = 1 << 30}});
  const auto asker = fleet.open(0);
  const auto holder = fleet.open(1);
  for (WorkerId id = 2; id < 70; ++id) pass(*fleet.open(id), *holder);
  EXPECT_TRUE(eventually([&] {
    std::size_t held = 0;
    for (const Freshest& one : asker->freshest_all()) {
      if (one.subject < 2 || one.holders.count == 0) continue;
      ++held;
      EXPECT_GE(asker->knows(one.subject), one.holders.entries[0].stamp);
    }
    return held == 68;
  }));
}

}  // namespace
}  // namespace hearsay::test
