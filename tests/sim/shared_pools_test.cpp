// Promises 5 and 6: a dead or slow machine holds only its share of what all channels use.
#include "protocol/common/memory_plan.hpp"
#include "sim/channel_fixture.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim::shared_pools_test {
namespace {

class SharedPools : public Channels {
 protected:
  static constexpr std::size_t kLargest = 1 << 20;

  void start_usual(std::size_t machines, std::size_t workers, std::uint64_t agent_memory) {
    Fleet first = make_fleet(machines, workers);
    first.settings = {.agent_memory = agent_memory};
    start(first);
  }
  // Runs the load, and meanwhile sends one such message at a time. Returns the longest wait.
  Time longest_wait(const std::vector<Load::Flow>& flows, WorkerId from, WorkerId to,
                    std::size_t bytes, Time duration) {
    Load load(*rig);
    Time longest = 0;
    for (const Time end = rig->timeline.now() + duration; rig->timeline.now() < end;) {
      const Time began = rig->timeline.now();
      send(from, to, bytes);
      while (load.run(flows, 5 * kMillisecond).received_from[from] == 0 &&
             rig->timeline.now() - began < 5 * kSecond) {
      }
      longest = std::max(longest, rig->timeline.now() - began);
    }
    return longest;
  }
  void narrow_from(std::size_t first_far) {
    rig->network.divide([=](const Station& station) { return station.index < first_far; },
                        Bottleneck(1'250'000, 50 * kMillisecond));
  }
};

// The simulator checks the bound after each turn.
TEST_F(SharedPools, LargeMessagesToManyMachinesStayWithinTheBound) {
  start_usual(40, 40, 56 << 20);
  Load load(*rig);
  const Load::Result result = load.run({{{0, 1}, {1, 40}, kLargest, 0}}, 500 * kMillisecond);
  EXPECT_GT(result.received, 100U);
}

// Each link's queue is long in its turn, and keeps that memory for a while.
TEST_F(SharedPools, ARelayStaysWithinTheBound) {
  constexpr WorkerId kMachines = 16;
  Fleet first = make_fleet(kMachines, kMachines);
  first.settings = {.agent_memory = 20 << 20};
  while (!check_memory(first, 0, 1, Mailboxes::full)) first.settings.agent_memory += 1 << 20;
  start(first);
  for (std::size_t one = 1; one < kMachines; ++one) {
    for (std::size_t other = 1; other < one; ++other) rig->cut(computer(one), computer(other));
  }
  rig->run_for(5 * kSecond);
  Load load(*rig);
  for (int turn = 0; turn < 60; ++turn) {
    const auto to = static_cast<WorkerId>(1 + turn % (kMachines - 1));
    for (WorkerId from = 1; from < kMachines; ++from) try_send(from, to, 200'000);
    load.run({}, 20 * kMillisecond);
  }
  EXPECT_GT(metrics(0).segments_relayed, 1000U);
}

TEST_F(SharedPools, LargeMessagesForDeadMachinesHoldUpNoOthers) {
  start_usual(12, 36, 96 << 20);
  for (std::size_t machine = 2; machine < 12; ++machine) computer(machine).pause_agent(true);
  for (WorkerId to = 2; to < 12; ++to) send(to % 2 * 12, to, kLargest);
  EXPECT_LT(longest_wait({}, 24, 1, 16'000, 100 * kMillisecond), 50 * kMillisecond);
  EXPECT_LT(longest_wait({}, 24, 1, kLargest, 3 * kSecond), kSecond);
}

TEST_F(SharedPools, LargeMessagesToSlowMachinesHoldUpNoOthers) {
  start_usual(9, 27, 72 << 20);
  narrow_from(2);
  std::vector<Load::Flow> far;
  for (WorkerId to = 2; to < 9; ++to) {
    const WorkerId from = to % 2 * 9;
    far.push_back({{from, from + 1}, {to, to + 1}, kLargest, 2});
  }
  longest_wait(far, 18, 1, kLargest, 4 * kSecond);
  EXPECT_LT(longest_wait(far, 18, 1, kLargest, 4 * kSecond), 300 * kMillisecond);
  EXPECT_GT(Load(*rig).run(far, 10 * kSecond).received, 5U);
}

TEST_F(SharedPools, LargeMessagesFromSlowMachinesHoldUpNoOthers) {
  start_usual(9, 18, 64 << 20);
  narrow_from(2);
  const std::vector<Load::Flow> far{{{2, 9}, {0, 1}, kLargest, 5}};
  EXPECT_LT(longest_wait(far, 1, 9, 200'000, 4 * kSecond), 2 * kSecond);
  EXPECT_LT(longest_wait(far, 1, 9, 200'000, 4 * kSecond), 500 * kMillisecond);
  EXPECT_GT(Load(*rig).run(far, 10 * kSecond).received, 5U);
}

TEST_F(SharedPools, AMachineThatIsALittleSlowDoesNotQueueWithTheSlowest) {
  start_usual(10, 20, 64 << 20);
  for (std::size_t machine = 1; machine < 10; ++machine) {
    for (Computer& other : rig->computers)
      rig->network.path(computer(machine).station, other.station).throttle =
          machine == 1 ? 3'750'000 : 125'000;
  }
  const std::vector<Load::Flow> far{{{2, 10}, {0, 1}, kLargest, 1}};
  EXPECT_LT(longest_wait(far, 1, 10, kLargest, 20 * kSecond), 3 * kSecond);
  EXPECT_GT(Load(*rig).run(far, 20 * kSecond).received, 1U);
}

TEST_F(SharedPools, ALateLetterGetsIntoAQueueThatAnotherSenderKeepsFull) {
  Fleet first = make_fleet(3, 3);
  first.settings = {.spill_quota = 4 << 20};
  start(first);
  for (Computer& other : rig->computers)
    rig->network.path(computer(1).station, other.station).throttle = 1'250'000;
  const auto has_come = [&] {
    while (try_send(2, 0, 2000)) {
    }
    const Result<Message> message = rig->receive(0);
    return message && message->sender == 1;
  };
  rig->run_until(has_come, 2 * kSecond);
  send(1, 0, 1'000'000);
  EXPECT_TRUE(rig->run_until(has_come, 20 * kSecond));
  EXPECT_LE(metrics(1).messages_resent, 5U);
}

// Each takes far longer to arrive than its grant of room lasts.
class LateLetters : public SharedPools, public testing::WithParamInterface<bool> {};

TEST_P(LateLetters, AreNotTurnedAwayForEver) {
  constexpr WorkerId kWorkers = 13;
  constexpr std::uint64_t kAll = 4 * (kWorkers - 1);
  start_usual(kWorkers, kWorkers, 256 << 20);
  for (std::size_t machine = 1; machine < kWorkers; ++machine) {
    for (Computer& other : rig->computers)
      rig->network.path(computer(machine).station, other.station).throttle = 1'250'000;
  }
  for (WorkerId sender = 1; sender < kWorkers; ++sender) {
    for (int count = 0; count < 4; ++count) send(sender, 0, 1'000'000);
  }
  const auto are_all_accepted = [&] {
    while (GetParam() && rig->receive(0)) {
    }
    return metrics(0).messages_accepted == kAll;
  };
  EXPECT_TRUE(rig->run_until(are_all_accepted, 30 * kSecond)) << metrics(0).messages_accepted;
  EXPECT_LT(metrics(0).messages_turned_away, GetParam() ? kAll / 4 : 2 * kAll);
}

INSTANTIATE_TEST_SUITE_P(WhileTheReaderReads, LateLetters, testing::Bool());

TEST_F(SharedPools, DeadSendersLoseTheirTurnsAtRoom) {
  constexpr WorkerId kWorkers = 300;
  Fleet first = make_fleet(3, kWorkers);
  first.settings = {
      .max_message_bytes = 512 << 10, .agent_memory = 2ULL << 30, .spill_quota = 4 << 20};
  start(first);
  const std::size_t bytes = fleet.settings.max_message_bytes;
  for (int round = 0; round < 2; ++round) {
    for (WorkerId sender = 2; sender < kWorkers; sender += 3) send(sender, 0, bytes);
  }
  rig->run_for(kSecond);
  isolate(2);
  read(0, SIZE_MAX, kSecond);
  const Time began = rig->timeline.now();
  std::size_t received = 0;
  const auto stream = [&] {
    while (try_send(1, 0, bytes)) {
    }
    while (rig->receive(0)) ++received;
    return received >= 40;
  };
  ASSERT_TRUE(rig->run_until(stream, 20 * kSecond));
  EXPECT_LT(rig->timeline.now() - began, 200 * kMillisecond);
}

// Machine 0 has thousands of channels open to machine 2 when that is cut off.
class DeadMachine : public Channels {
 protected:
  static constexpr WorkerId kWorkers = 3 * 72;

  void SetUp() override {
    Fleet first = make_fleet(3, kWorkers);
    first.settings.delivery_timeout = std::chrono::seconds(30);
    first.settings.spill_quota = 64 << 20;
    start(first);
  }
  void send_to_all_there(Time lifetime) {
    for (WorkerId from = 3; from < kWorkers; from += 3) {
      for (WorkerId to = 2; to < kWorkers; to += 3) send(from, to, 1, lifetime);
    }
  }
};

TEST_F(DeadMachine, DoesNotKeepOthersFromAskingForRoom) {
  send_to_all_there(kEndOfTime);
  rig->run_for(kSecond);
  isolate(2);
  const std::size_t bytes = fleet.settings.max_message_bytes;
  // The reader is behind, so a large message must ask for more room than the small ones have left.
  std::uint64_t sent = 0;
  for (int round = 0; round < 30; ++round, ++sent) {
    for (int count = 0; count < 100; ++count, ++sent) send(0, 1, 100);
    rig->run_for(50 * kMillisecond);
    send(0, 1, bytes);
    rig->run_for(250 * kMillisecond);
    ASSERT_EQ(rig->endpoint(1).stats().unread, sent + 1) << round;
  }
}

TEST_F(DeadMachine, DoesNotKeepOthersFromAskingForFates) {
  isolate(2);
  send_to_all_there(500 * kMillisecond);
  rig->run_for(2 * kSecond);
  for (std::size_t round = 1; round <= 10; ++round) {
    send(0, 1, 1, 100 * kMillisecond);
    ASSERT_EQ(fates(0, round, 500 * kMillisecond).size(), round);
  }
}

}  // namespace
}  // namespace hearsay::sim::shared_pools_test
