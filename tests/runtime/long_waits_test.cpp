// Every waiting call shows life, ends at `close`, and gives one of its own results.
#include <malloc.h>

#include <future>

#include "ipc/reserves.hpp"
#include "os/mapping.hpp"
#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

TEST(LongWaits, LeavingAGroupShowsLifeAndEndsAtClose) {
  RunningFleet fleet({.machines = 3, .workers = 1});
  const auto member = must(Worker::open({.fleet = fleet.run_folder(0),
                                         .name = "agg-0",
                                         .timeout = 30s,
                                         .join = true,
                                         .group = "agg"}));
  const auto observer = fleet.observe(0);
  fleet.stop(1);
  fleet.stop(2);
  const Deadline began = Clock::now();
  auto leaving = std::async(std::launch::async, [&] { return member->leave_group(began + 90s); });
  EXPECT_TRUE(eventually([&] {
    const Duration waited = Clock::now() - began;
    return observer->presence(member->id()).silent_for < waited - 2s;
  }));
  must(member->close(patiently()));
  EXPECT_EQ(code_of(leaving.get()), Errc::closed);
}

TEST(LongWaits, LeavingAGroupDoesNotActOnACancellation) {
  RunningFleet fleet({.machines = 1, .workers = 1});
  const auto worker = fleet.open(0);
  fleet.stop(0);
  Errc result{};
  std::thread([&] {
    pthread_cancel(pthread_self());
    result = code_of(worker->leave_group(Clock::now() + 2s));
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
  }).join();
  EXPECT_EQ(result, Errc::no_agent);
}

TEST(LongWaits, QuestionsDoNotHideAnEvictionFromALoop) {
  RunningFleet fleet({.machines = 1, .workers = 1});
  const auto worker = fleet.open(0);
  const int descriptor = worker->fd(kMessages);
  fleet.stop(0);
  std::filesystem::remove_all(fleet.run_folder(0));
  const Deadline deadline = patiently();
  for (int in_a_row = 0; in_a_row < 10; in_a_row = readable(descriptor) ? in_a_row + 1 : 0) {
    ASSERT_LT(Clock::now(), deadline);
    std::ignore = worker->knows(0);
  }
}

TEST(LongWaits, APauseThatTheCallersClockMissedEndsNoRequest) {
  RunningFleet fleet({.machines = 1, .workers = 2});
  const auto asker = fleet.open(0);
  fleet.stop(0);
  const MessageId request = must(asker->try_request(1, {}, Clock::now() + 1h));
  const auto view = must(
      os::Mapping::open(fleet.run_folder(0) / "view", os::Mapping::Access::write, kViewReserve));
  View(view.data()).header->hidden_time += Duration(2h).count();
  EXPECT_EQ(code_of(asker->try_take_reply(request)), Errc::empty);
}

TEST(LongWaits, LookingForUnsettledMessagesShowsLife) {
  const RunningFleet fleet({.machines = 1, .workers = 1});
  const auto worker = fleet.open(0);
  const auto observer = fleet.observe(0);
  const Deadline began = Clock::now();
  EXPECT_TRUE(eventually([&] {
    const Duration waited = Clock::now() - began;
    return !worker->stepwise().has_unsettled() && observer->presence(0).silent_for < waited - 1s;
  }));
}

TEST(LongWaits, ARequestWhoseDeadlineIsJustDueTimesOut) {
  RunningFleet fleet({.machines = 1, .workers = 2});
  const auto asker = fleet.open(0);
  fleet.stop(0);
  for (Duration life = 0ns; life < 20us; life += 10ns)
    ASSERT_EQ(code_of(asker->request(1, {}, Clock::now() + life)), Errc::timed_out);
}

TEST(LongWaits, AFullTableOfRequestsIsSmallAndKeepsEveryResult) {
  const RunningFleet fleet({.machines = 1, .workers = 2});
  const auto asker = fleet.open(0);
  const auto heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const auto ask = [&] { return asker->try_request(1, {}, Deadline()); };
  const MessageId first = must(ask());
  const std::size_t before = heap_bytes();
  std::size_t open = 1;
  ASSERT_TRUE(eventually([&] {
    while (open < Worker::kMostRequests && ask()) ++open;
    return open == Worker::kMostRequests;
  }));
  EXPECT_LT(heap_bytes(), before + (4 << 20));
  EXPECT_EQ(code_of(ask()), Errc::no_room);
  EXPECT_EQ(code_of(asker->try_take_reply(first)), Errc::undelivered);
}

TEST(LongWaits, ASendThatFailsForAnotherReasonClearsTheSignOfRoom) {
  const RunningFleet fleet({.machines = 1, .workers = 2, .settings = kPatient});
  const auto sender = fleet.open(0);
  const int descriptor = sender->fd(kRoom);
  const std::uint64_t sent = fill_channel(*sender, 1);
  const auto receiver = fleet.open(1);
  for (std::uint64_t count = 0; count < sent; ++count) receive(*receiver);
  must(sender->flush(patiently()));
  ASSERT_TRUE(readable(descriptor, 30s));
  EXPECT_TRUE(eventually([&] { return !sender->try_send(77, {}) && !readable(descriptor); }));
}

}  // namespace
}  // namespace hearsay::test
