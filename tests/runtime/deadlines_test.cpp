// How a worker puts off its deadlines when its agent gives a grain.
#include "client/deadline_rounding.hpp"
#include "ipc/view.hpp"
#include "os/clock.hpp"
#include "os/folders.hpp"
#include "os/mapping.hpp"
#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

constexpr Time kGrain = 200 * kMicrosecond;

TEST(DeadlineRounding, PutsOffOnlyThoseThatFollowATimeoutClosely) {
  DeadlineRounding rounding;
  EXPECT_EQ(rounding.wake_at(kSecond + 1, kGrain), kSecond + 1);
  rounding.on_timeout(kSecond);
  EXPECT_EQ(rounding.wake_at(kSecond + 1, kGrain), kSecond + kGrain);
  EXPECT_EQ(rounding.wake_at(kSecond + kGrain, kGrain), kSecond + kGrain);
  EXPECT_EQ(rounding.wake_at(kSecond + 1, 0), kSecond + 1);
  const Time distant = kSecond + DeadlineRounding::kQuickSuccession + 1;
  EXPECT_EQ(rounding.wake_at(distant, kGrain), distant);
}

TEST(DeadlineRounding, FollowsTheLeadAndCoversAWholeGrain) {
  constexpr Time kRound = 5 * kMillisecond;
  DeadlineRounding rounding;
  rounding.on_timeout(kSecond);
  const Time deadline = kSecond + 3 * kMillisecond;
  for (const Time lead :
       {kMillisecond, kMillisecond - 1000 * kSecond, kMillisecond + 1000 * kSecond})
    EXPECT_EQ(rounding.wake_at(deadline, kRound, lead), kSecond + 4 * kMillisecond);
  EXPECT_EQ(rounding.wake_at(kSecond + kRound + 1, kRound), kSecond + kRound + 1);
}

// The test gives the grain itself, with the agent stopped.
TEST(Deadlines, InQuickSuccessionEndOnTheGrainAndNeverEarly) {
  RunningFleet fleet({.machines = 1, .workers = 1});
  const auto worker = fleet.open(0);
  fleet.stop(0);
  const os::RunFolder run{fleet.run_folder(0)};
  const auto map = [](const std::filesystem::path& file) {
    return must(os::Mapping::open(file, os::Mapping::Access::write, file_size(file)));
  };
  const os::Mapping view_file = map(run.view());
  const os::Mapping mailbox_file = map(run.mailbox(0));
  const View view(view_file.data());
  const Mailbox mailbox(mailbox_file.data(), view.header->geometry);
  view.header->deadline_grain.store(kGrain);
  view.header->deadline_lead.store(kGrain / 4);

  const auto time_out = [&] {
    const Deadline deadline = Clock::now() + std::chrono::microseconds(100);
    EXPECT_EQ(code_of(worker->receive(deadline)), Errc::timed_out);
    EXPECT_GE(Clock::now(), deadline);
    return os::to_time(deadline);
  };
  EXPECT_TRUE(eventually([&] {
    time_out();
    const Time until = time_out();
    return mailbox.header->sleeps_until.load() == next_multiple(until, kGrain, kGrain / 4);
  }));
}

TEST(Deadlines, OfExpiryHoldWhicheverClockIsAhead) {
  const RunningFleet fleet({.machines = 1, .workers = 1});
  const auto worker = fleet.open(0);
  must(worker->try_send(0, as_bytes("expired"), {.expires = Clock::now()}));
  must(worker->try_send(0, as_bytes("live"), {.expires = Clock::now() + 10min}));
  EXPECT_EQ(receive(*worker), "live");
}

}  // namespace
}  // namespace hearsay::test
