// Promise 6 at a sender, with more stuck channels than random runs have.
#include <gtest/gtest.h>

#include "protocol/common/memory_plan.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::send_buffer_test {
namespace {

class StuckChannels : public testing::TestWithParam<std::uint64_t> {
 protected:
  // Only the sender runs, so no message leaves its buffer.
  void start(std::size_t workers, bool in_least_memory = false) {
    Fleet fleet = make_fleet(workers / 8, workers);
    for (MachineEntry& machine : fleet.machines) machine.witness = machine.id == 0;
    fleet.settings = {.max_message_bytes = GetParam()};
    while (workers > 16'000 && !plan_memory(fleet, 0, nullptr))
      fleet.settings.agent_memory += 1 << 20;
    if (in_least_memory) {
      fleet.settings.worker_memory = 8 << 20;
      while (!plan_memory(fleet, 0, nullptr)) fleet.settings.worker_memory += 4096;
    }
    Computer& computer = site.add_computer(0, fleet);
    ASSERT_TRUE(computer.start_agent());
    sender.emplace(computer, 0);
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
  constexpr WorkerId kWorkers = 2000;
  ASSERT_NO_FATAL_FAILURE(start(kWorkers));
  ASSERT_TRUE(send(1, largest.size()));
  for (WorkerId peer = 2; peer < kWorkers; ++peer) {
    // Half of them begin with as much as they can get.
    const bool greedy = peer % 2 == 0 && send(peer, 1000);
    ASSERT_TRUE(greedy || send(peer, 200)) << "with " << peer - 1 << " stuck";
    while (send(peer, 1000) || send(peer, 200)) {
    }
  }
}

TEST_P(StuckChannels, LeaveThatRoomInASmallFleetWithTheLeastMemory) {
  constexpr WorkerId kWorkers = 72;
  ASSERT_NO_FATAL_FAILURE(start(kWorkers, true));
  ASSERT_TRUE(send(1, largest.size()));
  for (WorkerId peer = 2; peer < kWorkers; ++peer) {
    std::size_t bytes = largest.size();
    while (bytes > 200 && !send(peer, bytes)) bytes /= 2;
    ASSERT_TRUE(bytes > 200 || send(peer, 200)) << "with " << peer - 1 << " stuck";
  }
}

// At this size the default bounds have no room for a block for each worker.
TEST_P(StuckChannels, OneLeavesRoomForTheLargestMessageInTheLargestFleet) {
  ASSERT_NO_FATAL_FAILURE(start(8000));
  int held = 0;
  while (send(1, 200)) ++held;
  EXPECT_GT(held, 40);
  EXPECT_TRUE(send(2, largest.size()));
}

TEST_P(StuckChannels, LeaveThatRoomForHundredsAtTheLeastBoundOfAHugeFleet) {
  ASSERT_NO_FATAL_FAILURE(start(32'000));
  const WorkerId stated = GetParam() == Settings().max_message_bytes ? 300 : 70;
  for (WorkerId peer = 1; peer <= stated + 1; ++peer) {
    ASSERT_TRUE(send(peer, 200)) << "with " << peer - 1 << " stuck";
    while (send(peer, 200)) {
    }
  }
}

TEST_P(StuckChannels, LeaveThatRoomWhenTheFleetGrows) {
  constexpr WorkerId kWorkers = 2000;
  ASSERT_NO_FATAL_FAILURE(start(kWorkers));
  for (WorkerId peer = 2; peer < 100; ++peer) {
    while (send(peer, 1000) || send(peer, 200)) {
    }
  }
  for (WorkerId peer = 100; send(peer, 400);) ++peer;
  Fleet grown = site.computers[0].fleet;
  grown.workers.push_back(make_worker(kWorkers + 200, 1));
  site.computers[0].install(grown);
  site.timeline.run_for(100 * kMillisecond);
  EXPECT_TRUE(send(1, 200));
  EXPECT_TRUE(send(kWorkers + 200, 200));
}

// The test plays the agent, which lowers the limit below what stuck channels hold without a gap.
TEST_P(StuckChannels, LeaveThatRoomPastALoweredLimitUntilTheyEnd) {
  constexpr WorkerId kStuck = 3;
  constexpr WorkerId kWorkers = 64;
  ASSERT_NO_FATAL_FAILURE(start(kWorkers));
  for (WorkerId peer = 1; peer <= kStuck; ++peer) {
    while (send(peer, 1000)) {
    }
  }
  const Mailbox& mailbox = sender->mailbox();
  const std::uint32_t allocated = mailbox.send_extent();
  const auto held = [&] { return sender->endpoint().stats().send_buffer_bytes / kSendBlockBytes; };
  const auto limit = static_cast<std::uint32_t>(held() - 100);
  mailbox.port->send_limit.store(limit);
  ASSERT_GT(held(), limit);
  for (WorkerId peer = kStuck + 1; peer < kWorkers; ++peer) {
    ASSERT_TRUE(send(peer, 200)) << "with " << peer - 1 << " stuck";
    ASSERT_FALSE(send(peer, 8));
  }
  EXPECT_LE(mailbox.send_extent(), allocated);

  for (auto& ticket : std::span(mailbox.tickets, mailbox.send_extent())) ticket.store(0);
  mailbox.port->releases.fetch_add(1);
  EXPECT_EQ(held(), 0U);
  EXPECT_LE(mailbox.send_extent(), limit);
}

// A channel may take half of the buffer.
TEST_P(StuckChannels, TakeSpareMemoryInABurstAndGiveItBack) {
  Fleet fleet = make_fleet(1, 2);
  fleet.settings = {.max_message_bytes = GetParam()};
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  const Mapping& file = *rig.computer_of(0).mailbox_files[0];
  const std::size_t at_rest = file.allocated();
  constexpr std::uint64_t kCount = (7 << 20) / 960;
  for (std::uint64_t count = 0; count < kCount; ++count)
    ASSERT_TRUE(rig.send(0, 1, Bytes(largest).first(960))) << count;
  EXPECT_GT(file.allocated(), at_rest);
  std::uint64_t received = 0;
  std::uint64_t later = 0;
  const auto drained = [&] {
    while (rig.receive(1)) ++received;
    // The sender never rests.
    later += rig.send(0, 1, {}) ? 1 : 0;
    return received >= kCount + later - 1 && file.allocated() == at_rest;
  };
  EXPECT_TRUE(rig.run_until(drained, 5 * kSecond));
}

TEST_P(StuckChannels, KeepSpareMemoryWhileTheirSenderKeepsTrying) {
  ASSERT_NO_FATAL_FAILURE(start(16));
  Computer& computer = site.computers[0];
  const auto memory_after_a_call = [&] {
    site.timeline.run_for(10 * kMillisecond);
    sender->endpoint().show_life(computer.now());
    return computer.mailbox_files[0]->allocated();
  };
  while (send(1, 200)) {
  }
  const std::size_t in_burst = memory_after_a_call();
  for (int round = 0; round < 200; ++round) {
    ASSERT_FALSE(send(1, 200));
    ASSERT_GE(memory_after_a_call(), in_burst) << round;
  }
  for (int round = 0; round < 110; ++round) memory_after_a_call();
  EXPECT_LT(memory_after_a_call(), in_burst);
}

INSTANTIATE_TEST_SUITE_P(LargestMessages, StuckChannels,
                         testing::Values(1 << 10, 12 << 10, 64 << 10, 1 << 20));

}  // namespace
}  // namespace hearsay::sim::send_buffer_test
