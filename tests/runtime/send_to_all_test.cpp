#include <future>

#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

class SendToAll : public testing::Test {
 protected:
  RunningFleet fleet{{.machines = 2, .workers = 5, .settings = kPatient}};
  std::unique_ptr<Worker> sender = fleet.open(0);
  const std::string payload = noise(200'000);
};

TEST_F(SendToAll, KeepsOnePayloadUntilItsLastReceiverHasItThroughACrash) {
  const std::array<WorkerId, 4> peers{1, 99, 2, 3};
  const auto ids = sender->send_to_all(peers, as_bytes(payload));
  ASSERT_EQ(ids.size(), peers.size());
  EXPECT_EQ(code_of(ids[1]), Errc::unknown_worker);
  const auto kept_once = [&](std::uint64_t bytes) {
    return bytes > payload.size() && bytes < payload.size() + 2000;
  };
  for (const std::size_t index : {2, 0, 3}) {
    EXPECT_TRUE(kept_once(sender->stats().send_buffer_bytes));
    EXPECT_TRUE(
        eventually([&] { return kept_once(sender->status().queues.at(0).send_buffer_bytes); }));
    // The successor must not write over what is still shared.
    sender.reset();
    sender = fleet.open(0);
    pass(*sender, *sender, std::string(500'000, 'x'));
    const auto receiver = fleet.open(peers.at(index));
    const Message message = must(receiver->receive(patiently()));
    EXPECT_EQ(message.id, *ids[index]);
    EXPECT_TRUE(as_text(message.payload) == payload);
    EXPECT_TRUE(index == 3 ||
                eventually([&] { return kept_once(sender->stats().send_buffer_bytes); }));
  }
  EXPECT_TRUE(eventually([&] { return sender->stats().send_buffer_bytes == 0; }));
}

TEST_F(SendToAll, AFullChannelRefusesOrWaitsAndHoldsUpNoOther) {
  fill_channel(*sender, 1);
  const auto healthy = fleet.open(2);
  const std::array<WorkerId, 2> peers{1, 2};
  const auto codes = [&](std::optional<Deadline> deadline) {
    const auto ids = sender->send_to_all(peers, as_bytes(payload), deadline);
    return std::pair(code_of(ids[0]), code_of(ids[1]));
  };
  EXPECT_EQ(codes({}), std::pair(Errc::no_room, Errc{}));
  EXPECT_EQ(codes(Clock::now() + 10ms), std::pair(Errc::timed_out, Errc{}));
  auto waiting = std::async(std::launch::async, codes, patiently());
  for (int count = 0; count < 3; ++count) EXPECT_TRUE(receive(*healthy) == payload);
  const auto late = fleet.open(1);
  EXPECT_EQ(waiting.get(), std::pair(Errc{}, Errc{}));

  std::ignore = sender->close(Clock::now());
  EXPECT_EQ(codes({}), std::pair(Errc::closed, Errc::closed));
  EXPECT_TRUE(sender->send_to_all({}, {}).empty());
}

}  // namespace
}  // namespace hearsay::test
