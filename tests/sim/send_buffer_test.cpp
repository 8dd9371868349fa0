// Promise 6 at a sender, with more stuck channels than random runs have.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim {
namespace {

constexpr WorkerId kWorkers = 2000;

class StuckChannels : public testing::TestWithParam<std::uint64_t> {
 protected:
  // Only the sender runs, so no message leaves its buffer.
  void SetUp() override {
    Fleet fleet = make_fleet(kWorkers / 8, kWorkers);
    for (MachineEntry& machine : fleet.machines) machine.witness = machine.id == 0;
    fleet.settings = {.max_message_bytes = GetParam()};
    Computer& computer = site.add_computer(0, fleet);
    ASSERT_TRUE(computer.start_agent());
    sender.emplace(computer, 0, Confirm::automatic);
    const auto opened = [&] { return sender->try_open(); };
    ASSERT_TRUE(site.timeline.run_until(opened, 10 * kSecond, kMillisecond));
  }

  bool send(WorkerId to, std::size_t bytes) {
    const Bytes payload = Bytes(largest).first(bytes);
    return sender->endpoint().try_send(to, payload, site.computers[0].now()).has_value();
  }

  Site site{1, {}};
  std::optional<WorkerProcess> sender;
  std::vector<std::byte> largest{GetParam()};
};

TEST_P(StuckChannels, LeaveRoomForASmallMessageOnEveryOther) {
  ASSERT_TRUE(send(1, largest.size()));
  for (WorkerId peer = 2; peer < kWorkers; ++peer) {
    // Half of them begin with as much as they can get.
    const bool greedy = peer % 2 == 0 && send(peer, 1000);
    ASSERT_TRUE(greedy || send(peer, 200)) << "with " << peer - 1 << " stuck";
    while (send(peer, 1000) || send(peer, 200)) {
    }
  }
}

INSTANTIATE_TEST_SUITE_P(LargestMessages, StuckChannels,
                         testing::Values(1 << 10, 64 << 10, 1 << 20));

}  // namespace
}  // namespace hearsay::sim
