// Sends that wait: beside other threads' sends, and for a worker that is new in the fleet file.
#include <future>

#include "client/room_claims.hpp"
#include "fleet/save.hpp"
#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

TEST(RoomClaims, GiveEachSizeItsTurnOnItsOwnChannel) {
  constexpr std::size_t kMost = 100;
  RoomClaims claims;
  claims.claim(1, 50, 10);
  claims.settle(1, 49);
  EXPECT_FALSE(claims.must_give_way(1, 1, kMost));
  claims.settle(1, 1);
  claims.claim(1, 1, 20);
  EXPECT_TRUE(claims.must_give_way(1, 1, kMost));
  EXPECT_FALSE(claims.must_give_way(1, 50, kMost));
  EXPECT_FALSE(claims.must_give_way(2, 1, kMost));
  EXPECT_FALSE(claims.must_give_way(1, 1, 49));

  claims.settle(1, 50);
  claims.claim(1, 50, 30);
  claims.settle(1, 25);
  claims.settle(1, 25);
  EXPECT_FALSE(claims.must_give_way(1, 1, kMost));
  claims.expire(20);
  EXPECT_TRUE(claims.must_give_way(1, 1, kMost));
  claims.expire(30);
  EXPECT_TRUE(claims.empty());
}

class WaitingForRoom : public testing::Test {
 protected:
  // Returns once small sends have filled the channel to a slow receiver. They go on until the end.
  void start_stream() {
    reader = std::jthread([receiver = fleet.open(1)](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        if (const auto message = receiver->try_receive()) must(receiver->confirm(message->id));
        std::this_thread::sleep_for(100us);
      }
    });
    const auto fill = [this] {
      const std::array<std::byte, 200> small{};
      while (sender->try_send(1, small)) {
      }
    };
    ASSERT_TRUE(eventually([&] {
      fill();
      return sender->stats().sent > 20'000;
    }));
    streamer = std::jthread([fill](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(100us)) fill();
    });
  }

  RunningFleet fleet{{.machines = 1,
                      .workers = 2,
                      .settings = {.delivery_timeout = 5min, .spill_quota = 4 << 20}}};
  std::unique_ptr<Worker> sender = fleet.open(0);
  const std::string large = std::string(256 << 10, 'x');
  std::jthread reader;
  std::jthread streamer;
};

TEST_F(WaitingForRoom, ALargeSendGetsThroughAStreamOfSmallOnes) {
  start_stream();
  for (int count = 0; count < 3; ++count) send(*sender, 1, large);
}

TEST_F(WaitingForRoom, ABindingKeepsItsPlaceBetweenItsSlices) {
  sender->stepwise().count_refusals(0);
  start_stream();
  for (int count = 0; count < 3; ++count) {
    const Deadline until = patiently();
    while (!sender->send(1, as_bytes(large), Deadline::min())) {
      ASSERT_LT(Clock::now(), until);
      std::this_thread::sleep_for(10ms);
    }
  }
}

TEST_F(WaitingForRoom, SmallSendsMayUseWhatIsLeftOfAChannelThatStandsStill) {
  // Half of the buffer is the most that one channel may hold.
  const std::string largest(sender->max_message_bytes(), 'x');
  while (sender->stats().send_buffer_bytes + largest.size() <
         sender->stats().send_buffer_capacity / 2)
    must(sender->try_send(1, as_bytes(std::string(50'000, 'x'))));
  auto waiting = std::async([&] { return sender->send(1, as_bytes(largest), patiently()); });
  for (int count = 0; count < 10; ++count) {
    std::this_thread::sleep_for(20ms);
    EXPECT_TRUE(sender->try_send(1, {}));
  }
  std::ignore = sender->close(Clock::now());
  EXPECT_EQ(code_of(waiting.get()), Errc::closed);
}

TEST(NewWorkers, CanBeSentToByAHandleThatOpensJustAfterTheEdit) {
  RunningFleet fleet({.machines = 1, .workers = 2, .settings = kPatient});
  fleet.edit([](Fleet& next) { next.workers.push_back({.id = 2, .name = "w2"}); });
  const auto sender = fleet.open(0);
  must(sender->try_send(must(sender->find("w2")), as_bytes("hi")));
  EXPECT_EQ(code_of(sender->fetch(2, patiently())), Errc::empty);
  EXPECT_EQ(receive(*fleet.open(2)), "hi");
}

TEST(NewWorkers, AreUnknownWhileOnlyTheClientsFileHasThem) {
  const RunningFleet fleet({.machines = 1, .workers = 2, .settings = kPatient});
  Fleet ahead = fleet.fleet();
  ahead.workers.push_back({.id = 2, .name = "w2"});
  must(save_fleet(ahead, fleet.folder() / "ahead.toml"));
  const auto sender = must(Worker::open({fleet.folder() / "ahead.toml", "w0"}));
  EXPECT_EQ(code_of(sender->find("w2")), Errc::unknown_worker);
  EXPECT_EQ(code_of(sender->send(2, {}, patiently())), Errc::unknown_worker);
  EXPECT_EQ(code_of(sender->fetch(2, patiently())), Errc::unknown_worker);
  EXPECT_EQ(sender->members().size(), 2);
}

// The parameter says whether the worker is retired, rather than given room.
class WithoutRoom : public testing::TestWithParam<bool> {};

TEST_P(WithoutRoom, ANewWorkerIsNotLeftOutOfAnAnswerAboutAllWorkersInSilence) {
  constexpr WorkerId kFar = 30'000;
  constexpr WorkerId kUnlisted = kFar + 1;
  RunningFleet fleet({.machines = 2,
                      .workers = 1,
                      .settings = {.max_message_bytes = 1024, .agent_memory = 1 << 30}},
                     RunningFleet::Start::none);
  Fleet roomy = fleet.fleet();
  const auto other_file = fleet.folder() / "roomy.toml";
  must(save_fleet(roomy, other_file));
  const auto other = must(Agent::start({other_file, "m1"}));
  fleet.edit([](Fleet& next) { next.settings.agent_memory = 40 << 20; });
  fleet.start(0);
  const auto asker = fleet.open(0);
  ASSERT_TRUE(fleet.counts(1, "record_entry", 1));
  roomy.workers.push_back({.id = kFar, .name = "far", .machine = 1});
  must(save_fleet(roomy, other_file));
  ASSERT_TRUE(fleet.counts(0, "files_refused", 1));
  ASSERT_TRUE(eventually([&] { return asker->coverage().reliable; }));
  const auto unsure = [&] {
    std::vector<WorkerId> workers;
    const auto stream = must(asker->snapshot(patiently()));
    auto state = stream->next();
    for (; state && *state; state = stream->next()) {
      if ((*state)->out_of_reach) workers.push_back((*state)->worker);
    }
    // A machine has no links while it makes room, and then the list itself is unsure.
    if (!state) {
      EXPECT_EQ(state.error().code, Errc::out_of_reach);
      workers.push_back(kUnlisted);
    }
    return workers;
  };
  EXPECT_EQ(std::ranges::count(unsure(), kFar), 1);
  EXPECT_FALSE(asker->silent(1s).coverage.reliable);
  EXPECT_FALSE(asker->health().coverage.reliable);
  const std::vector<Freshest> all = asker->freshest_all();
  ASSERT_EQ(all.size(), 2);
  EXPECT_FALSE(all[1].coverage.reliable);

  roomy.workers.back().retired = GetParam();
  must(save_fleet(roomy, GetParam() ? other_file : fleet.file()));
  EXPECT_TRUE(eventually([&] { return asker->silent(1s).coverage.reliable && unsure().empty(); }));
}

INSTANTIATE_TEST_SUITE_P(NewWorkers, WithoutRoom, testing::Bool());

TEST(MovedWorkers, OpenWithoutTheirOldMachineOnlyIfTheyTakeOver) {
  RunningFleet fleet({.machines = 3, .workers = 3});
  for (const MachineId machine : {0, 1, 2})
    ASSERT_TRUE(fleet.counts(machine, "record_life_admitted", 1));
  fleet.stop(2);
  fleet.edit(
      [](Fleet& next) { next.workers[2] = {.id = 2, .name = "w2", .machine = 1, .moves = 1}; });
  ASSERT_TRUE(fleet.counts(1, "fleet_reloads", 1));
  EXPECT_THAT(message_of(fleet.try_open(2, 1s)), HasSubstr("waits for machine m2 to release"));
  const auto moved = must(Worker::open({.fleet = fleet.file(), .name = "w2", .take_over = true}));
  pass(*fleet.open(0), *moved);
}

}  // namespace
}  // namespace hearsay::test
