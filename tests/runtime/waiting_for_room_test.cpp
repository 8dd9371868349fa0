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
  claims.claim(1, 1, 20);
  EXPECT_TRUE(claims.must_give_way(1, 1, kMost));
  EXPECT_FALSE(claims.must_give_way(1, 50, kMost));
  EXPECT_FALSE(claims.must_give_way(2, 1, kMost));
  EXPECT_FALSE(claims.must_give_way(1, 1, 49));

  claims.settle(1, 50);
  claims.claim(1, 50, 30);
  EXPECT_FALSE(claims.must_give_way(1, 1, kMost));
  claims.expire(20);
  EXPECT_TRUE(claims.must_give_way(1, 1, kMost));
  claims.expire(30);
  EXPECT_TRUE(claims.empty());
}

// The channel has no room for a large message, but has some for small ones.
class WaitingForRoom : public testing::Test {
 protected:
  WaitingForRoom() {
    while (sender->try_send(1, as_bytes(large))) ++accepted;
    must(sender->try_send(1, {}));
    ++accepted;
  }

  RunningFleet fleet{{.machines = 1, .workers = 3, .settings = kPatient}};
  std::unique_ptr<Worker> sender = fleet.open(0);
  const std::string large = std::string(1 << 20, 'x');
  std::uint64_t accepted = 0;
};

TEST_F(WaitingForRoom, ASmallSendGivesWayToALargeOneThatWaits) {
  auto waiting = std::async([&] { return sender->send(1, as_bytes(large), patiently()); });
  // The room that is left takes thousands of these.
  constexpr std::uint64_t kMostTries = 500;
  std::uint64_t small = 0;
  for (; small < kMostTries && sender->try_send(1, {}); ++small) std::this_thread::sleep_for(20ms);
  EXPECT_LT(small, kMostTries);
  must(sender->try_send(2, {}));

  const auto receiver = fleet.open(1);
  for (std::uint64_t count = 0; count < accepted + small; ++count) receive(*receiver);
  EXPECT_EQ(must(waiting.get()).number, accepted + small + 1);
  send(*sender, 1, "");
}

TEST_F(WaitingForRoom, ASendThatHasGivenUpHoldsNothingBack) {
  EXPECT_EQ(code_of(sender->send(1, as_bytes(large), Clock::now() + 20ms)), Errc::timed_out);
  must(sender->send(1, {}, patiently()));
}

TEST_F(WaitingForRoom, ABindingKeepsItsPlaceBetweenItsSlices) {
  sender->count_refusals(0);
  // Only a try that the host has not held up says anything.
  Result<MessageId> small;
  ASSERT_TRUE(eventually([&] {
    const auto began = Clock::now();
    EXPECT_EQ(code_of(sender->send(1, as_bytes(large), Deadline::min())), Errc::timed_out);
    std::this_thread::sleep_for(12ms);
    small = sender->try_send(1, {});
    return Clock::now() - began < 35ms;
  }));
  EXPECT_EQ(code_of(small), Errc::no_room);
  send(*sender, 1, "once that wait has ended unannounced");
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

}  // namespace
}  // namespace hearsay::test
