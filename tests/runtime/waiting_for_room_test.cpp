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

TEST(NewWorkers, AreWaitedForUntilTheAgentHasTakenThemUp) {
  RunningFleet fleet({.machines = 1, .workers = 2, .settings = kPatient});
  // The agent reads only its own file, so it stays behind this one.
  Fleet ahead = fleet.fleet();
  const auto add = [](Fleet& next) { next.workers.push_back({.id = 2, .name = "w2"}); };
  add(ahead);
  must(save_fleet(ahead, fleet.folder() / "ahead.toml"));
  const auto sender = must(Worker::open({fleet.folder() / "ahead.toml", "w0"}));
  const std::array peers{must(sender->find("w2")), WorkerId{3}};

  EXPECT_EQ(code_of(sender->try_send(peers[0], {})), Errc::no_room);
  const auto results = sender->send_to_all(peers, {}, Clock::now() + 20ms);
  EXPECT_EQ(code_of(results[0]), Errc::timed_out);
  EXPECT_EQ(code_of(results[1]), Errc::unknown_worker);
  EXPECT_EQ(code_of(sender->fetch(peers[0], Clock::now() + 20ms)), Errc::timed_out);
  EXPECT_EQ(code_of(sender->fetch(peers[1], patiently())), Errc::unknown_worker);

  auto sent = std::async([&] { return sender->send(peers[0], as_bytes("hi"), patiently()); });
  auto fetched = std::async([&] { return sender->fetch(peers[0], patiently()); });
  fleet.edit(add);
  must(sent.get());
  EXPECT_EQ(code_of(fetched.get()), Errc::empty);
  EXPECT_EQ(receive(*fleet.open(2)), "hi");
}

TEST(NewWorkers, AreNotLeftOutOfAnAnswerAboutAllWorkersInSilence) {
  RunningFleet fleet({.machines = 1, .workers = 1, .settings = kPatient});
  Fleet ahead = fleet.fleet();
  const auto add = [](Fleet& next) { next.workers.push_back({.id = 1, .name = "w1"}); };
  add(ahead);
  must(save_fleet(ahead, fleet.folder() / "ahead.toml"));
  const auto asker = must(Worker::open({fleet.folder() / "ahead.toml", "w0"}));
  ASSERT_TRUE(eventually([&] { return asker->coverage().reliable; }));
  const auto unsure = [&] {
    std::vector<WorkerId> workers;
    const auto stream = must(asker->snapshot(patiently()));
    while (const std::optional<State> state = must(stream->next())) {
      if (state->out_of_reach) workers.push_back(state->worker);
    }
    return workers;
  };
  EXPECT_EQ(std::ranges::count(unsure(), 1), 1);
  EXPECT_FALSE(asker->silent(1s).coverage.reliable);
  EXPECT_FALSE(asker->health().coverage.reliable);
  const std::vector<Freshest> all = asker->freshest_all();
  ASSERT_EQ(all.size(), 2);
  EXPECT_FALSE(all[1].coverage.reliable);

  fleet.edit(add);
  EXPECT_TRUE(eventually([&] { return asker->silent(1s).coverage.reliable && unsure().empty(); }));
}

TEST(NewWorkers, AreMissedUntilTheAgentHasThemAsMembersOrAsRetired) {
  RunningFleet fleet({.machines = 1, .workers = 1, .settings = kPatient});
  Fleet ahead = fleet.fleet();
  ahead.workers.push_back({.id = 1, .name = "w1"});
  ahead.workers.push_back({.id = 2, .name = "w2"});
  must(save_fleet(ahead, fleet.folder() / "ahead.toml"));
  const auto asker = must(Worker::open({fleet.folder() / "ahead.toml", "w0"}));

  fleet.edit([&](Fleet& next) { next.workers.push_back(ahead.workers[1]); });
  ASSERT_TRUE(eventually([&] { return asker->status().metric("fleet_reloads") == 1; }));
  ASSERT_TRUE(eventually([&] { return asker->coverage().reliable; }));
  EXPECT_FALSE(asker->silent(1s).coverage.reliable);
  EXPECT_FALSE(asker->health().coverage.reliable);
  EXPECT_EQ(asker->members().size(), 3);
  const State first = must(must(asker->snapshot(patiently()))->next()).value();
  EXPECT_TRUE(first.worker == 2 && first.out_of_reach);

  fleet.edit([](Fleet& next) { next.workers.push_back({.id = 2, .name = "w2", .retired = true}); });
  EXPECT_TRUE(eventually([&] { return asker->silent(1s).coverage.reliable; }));
  EXPECT_EQ(asker->members().size(), 2);
  EXPECT_EQ(code_of(asker->try_send(2, {})), Errc::unknown_worker);
}

TEST(NewWorkers, AreNotWaitedForOnceTheAgentHasHadTimeToTakeThemUp) {
  const RunningFleet fleet({.machines = 1, .workers = 2, .settings = kPatient});
  Fleet ahead = fleet.fleet();
  ahead.workers.push_back({.id = 2, .name = "w2"});
  must(save_fleet(ahead, fleet.folder() / "ahead.toml"));
  const auto sender = must(Worker::open({fleet.folder() / "ahead.toml", "w0"}));

  auto fetched = std::async([&] { return sender->fetch(2, patiently()); });
  const auto sent = sender->send(2, {}, patiently());
  ASSERT_EQ(code_of(sent), Errc::unknown_worker);
  EXPECT_NE(sent.error().detail.find("its log"), std::string::npos);
  EXPECT_EQ(code_of(fetched.get()), Errc::unknown_worker);
}

}  // namespace
}  // namespace hearsay::test
