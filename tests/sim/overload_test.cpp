// Promise 7: overload costs time, not messages, and every sender gets a share.
#include <gtest/gtest.h>

#include "protocol/residents/room_grants.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim::overload_test {
namespace {

class Overload : public testing::Test {
 protected:
  void start(std::size_t machines, std::size_t workers, const Settings& settings) {
    Fleet fleet = make_fleet(machines, workers);
    fleet.settings = settings;
    rig = std::make_unique<Rig>(fleet);
    load = std::make_unique<Load>(*rig);
    ASSERT_TRUE(rig->boot());
    rig->run_for(2 * kSecond);
  }

  // No sender gets less than a `parts`th of the mean.
  static void expect_shared(const Load::Result& result, const Load::Flow& flow, unsigned parts) {
    const auto [first, end] = flow.senders;
    const auto each = std::span(result.received_from).subspan(first, end - first);
    EXPECT_GT(std::ranges::min(each) * each.size() * parts, result.received);
    EXPECT_EQ(result.failed, 0);
  }

  std::unique_ptr<Rig> rig;
  std::unique_ptr<Load> load;

  // One agent of 26 has that share of a core, and finds every message dear.
  void expect_a_slow_agent_to_fail_nothing(int thousandths, Time span) {
    start(26, 104, small_settings());
    rig->computers[25].processor.thousandths = thousandths;
    rig->computers[25].processor.message_weight = 300;
    const Load::Flow flow{{0, 104}, {0, 104}, 200, 100};
    EXPECT_EQ(load->run({flow}, span, 10 * kMillisecond).failed, 0);
    // Six slices of the longest kind take 216 ms. Each may run over by one run or segment, and
    // relaying is in none. With the least share here, one message alone takes 90 ms.
    const Metrics& metrics = rig->computers[25].agent()->metrics();
    EXPECT_GT(metrics.turns_cut_short, 0U);
    EXPECT_LT(metrics.longest_turn_microseconds, 1'500'000U);
  }
};

TEST(RoomGrants, AmongThousandsOfSendersEachGrantTakesASmallBacklogWhole) {
  constexpr std::size_t kRing = 2 << 20;
  constexpr RoomRequest kRequest{.next = 300, .all = 6000};
  const TransportTuning tuning;
  RoomGrants grants(tuning);
  for (WorkerId sender = 0; sender < 4000; ++sender)
    grants.request(sender, kRequest, 30 * kMillisecond, kSecond);
  std::vector<WorkerId> granted;
  grants.serve({.room = kRing, .largest = kRing, .ring = kRing}, kSecond, granted);
  ASSERT_GT(granted.size(), 100U);
  EXPECT_EQ(grants.room_of(granted.front()), kRequest.all);
}

// Its letters came in time, and lost their room to others. Then it has nothing left to send.
TEST(RoomGrants, RefusalsOfLettersThatWereNotLateLengthenNoLease) {
  constexpr std::uint32_t kRing = 2 << 20;
  constexpr QueueLevel kEmpty{.room = kRing, .largest = kRing, .ring = kRing};
  const TransportTuning tuning;
  RoomGrants grants(tuning);
  std::vector<WorkerId> granted;
  Time now = kSecond;
  for (int count = 0; count < 10; ++count, now += 10 * kMillisecond) {
    grants.refuse(0, kRing / 4 * 3, 0, now);
    grants.serve(kEmpty, now, granted);
  }
  ASSERT_EQ(granted.size(), 10U);
  grants.request(1, {kRing / 2, kRing / 2}, 0, now);
  grants.serve(kEmpty, now + 2 * tuning.room_lease, granted);
  EXPECT_EQ(granted.back(), 1);
}

TEST_F(Overload, ALinkThatManyShareIsKeptFullAndNothingFails) {
  constexpr std::int64_t kRate = 2'500'000;
  start(26, 26, {});
  rig->network.divide([](const Station& station) { return station.index < 13; },
                      Bottleneck(kRate, 50 * kMillisecond));
  const auto flow = [](std::int64_t percent) {
    return Load::Flow{{0, 13}, {13, 26}, 1000, kRate / 13'000 * percent / 100};
  };
  load->run({flow(20)}, 2 * kSecond);
  EXPECT_EQ(load->run({flow(200)}, 4 * kSecond).failed, 0);
  const Load::Result heavy = load->run({flow(200)}, 4 * kSecond);
  expect_shared(heavy, flow(200), 3);
  EXPECT_GT(heavy.received * 1000, 4 * kRate / 2);
  EXPECT_EQ(load->run({flow(20)}, 30 * kSecond).failed, 0);
  EXPECT_LT(load->run({flow(20)}, kSecond).wait_at(99), 50 * kMillisecond);
}

TEST_F(Overload, AgentsThatAreShortOfCpuFailNothing) {
  start(20, 40, small_settings());
  for (Computer& computer : rig->computers) computer.processor.thousandths = 4;
  const Load::Flow flow{{0, 40}, {0, 40}, 200, 1000};
  const Load::Result heavy = load->run({flow}, 8 * kSecond, 5 * kMillisecond);
  EXPECT_LT(heavy.received, heavy.sent / 2);
  expect_shared(heavy, flow, 3);
  for (int round = 0; round < 10 && load->total(&Metrics::outcomes_delivered) < heavy.sent; ++round)
    EXPECT_EQ(load->run({}, 4 * kSecond, 5 * kMillisecond).failed, 0);
  EXPECT_EQ(load->total(&Metrics::outcomes_delivered), heavy.sent);
}

TEST_F(Overload, OneAgentThatFallsEverFurtherBehindFailsNothing) {
  expect_a_slow_agent_to_fail_nothing(100, 20 * kSecond);
}

// Unless it is bounded, its first turn outlasts the timeout.
TEST_F(Overload, AnAgentThatIsSwampedAllAtOnceFailsNothing) {
  expect_a_slow_agent_to_fail_nothing(10, 8 * kSecond);
}

TEST_F(Overload, APauseJustAfterABusyTurnLimitsNoTurnsForLong) {
  constexpr std::int64_t kRate = 20'000;
  start(4, 4, {});
  const Load::Flow flow{{0, 4}, {0, 4}, 200, kRate};
  load->run({flow}, kSecond / 2, 10 * kMillisecond);
  Computer& busy = rig->computers[0];
  std::uint64_t sent = busy.agent()->metrics().messages_sent;
  busy.on_step = [&] {
    const std::uint64_t before = std::exchange(sent, busy.agent()->metrics().messages_sent);
    if (sent - before > 64) busy.pause_agent(true);
  };
  load->run({flow}, 2 * kSecond, 10 * kMillisecond);
  ASSERT_TRUE(busy.station.paused);
  busy.on_step = [] {};
  busy.pause_agent(false);
  EXPECT_EQ(load->run({flow}, 1500 * kMillisecond, 10 * kMillisecond).failed, 0);
  EXPECT_LT(load->run({flow}, kSecond / 2, 10 * kMillisecond).wait_at(99), 50 * kMillisecond);
}

// A stall before it makes the pause look like turns that grow, but for the CPU that is spare.
TEST_F(Overload, APauseAloneOrBesideSpareCpuLimitsNoTurn) {
  for (const bool stalls_first : {false, true}) {
    Fleet fleet = make_fleet(2, 2);
    fleet.settings = {};
    rig = std::make_unique<Rig>(fleet);
    load = std::make_unique<Load>(*rig);
    Computer& busy = rig->computers[0];
    busy.cores = stalls_first ? 4 : 1;
    rig->network.path(busy.station, rig->computers[1].station).delay =
        rig->network.path(rig->computers[1].station, busy.station).delay = 35 * kMillisecond;
    ASSERT_TRUE(rig->boot());
    const Load::Flow flow{{0, 2}, {0, 2}, 100, 4000};
    load->run({flow}, 2 * kSecond, 10 * kMillisecond);
    busy.pause_agent(true);
    load->run({flow}, (stalls_first ? 100 : 20) * kMillisecond, 10 * kMillisecond);
    busy.on_step = [&] { busy.pause_agent(true); };
    busy.pause_agent(false);
    load->run({flow}, 2 * kSecond, 10 * kMillisecond);
    busy.on_step = [] {};
    busy.pause_agent(false);
    load->run({flow}, kSecond / 2, 10 * kMillisecond);
    EXPECT_LT(load->run({flow}, kSecond, 10 * kMillisecond).wait_at(100), kSecond) << stalls_first;
  }
}

TEST_F(Overload, ChannelsWithinAMachineGetAsMuchOfItsAgentAsOthers) {
  constexpr WorkerId kMachines = 8;
  start(kMachines, 8 * kMachines, {});
  rig->computers[0].processor.thousandths = 100;
  std::vector<Load::Flow> flows;
  for (WorkerId worker = 0; worker < 8 * kMachines; ++worker) {
    const WorkerId to = (worker / kMachines + 1) % 8 * kMachines;
    flows.push_back({{worker, worker + 1}, {to, to + 1}, 1000, 2000});
  }
  load->run(flows, 2 * kSecond, 5 * kMillisecond);
  const Load::Result result = load->run(flows, 4 * kSecond, 5 * kMillisecond);
  EXPECT_LT(result.received, result.sent + result.refused);
  const TurnTuning turn;
  EXPECT_LT(rig->computers[0].agent()->metrics().longest_turn_microseconds * kMicrosecond,
            6 * turn.longest_slice);
  expect_shared(result, {{0, 8 * kMachines}, {}}, 2);
}

TEST_F(Overload, AQueueThatSpilledDrainsInAFewLongTurns) {
  constexpr std::uint64_t kMessages = 2000;
  start(2, 2, {});
  const std::vector<std::byte> payload(8000);
  std::uint64_t sent = 0;
  const auto send_all = [&] {
    while (sent < kMessages && rig->send(0, 1, payload)) ++sent;
    return rig->endpoint(1).stats().unread == kMessages;
  };
  ASSERT_TRUE(rig->run_until(send_all, 10 * kSecond, kMillisecond));
  rig->computers[1].processor.thousandths = 1;
  EXPECT_EQ(load->run({}, 3 * kSecond).received, kMessages);
}

TEST_F(Overload, AMachineThatStalledGainsOnItsBacklogAtOnce) {
  constexpr std::int64_t kRate = 5000;
  start(12, 12, {});
  const Load::Flow flow{{0, 1}, {1, 12}, 4000, kRate};
  load->run({flow}, 5 * kSecond);
  rig->computers[0].pause_agent(true);
  load->run({flow}, 1500 * kMillisecond);
  rig->computers[0].pause_agent(false);
  EXPECT_GT(load->run({flow}, kSecond).received, kRate);
  const Load::Result later = load->run({flow}, kSecond);
  EXPECT_LT(later.wait_at(99), 50 * kMillisecond);
  EXPECT_EQ(later.refused + later.failed, 0);
}

TEST_F(Overload, SendersOfTheLargestMessagesTakeTurns) {
  start(9, 9, {.max_message_bytes = 8 << 20, .worker_memory = 64 << 20});
  const Load::Flow flow{{1, 9}, {0, 1}, 8 << 20};
  expect_shared(load->run({flow}, kSecond / 2), flow, 2);
  // Only a sender's first message goes without a grant.
  EXPECT_LE(load->total(&Metrics::messages_resent), 8);
}

// Shares are judged at the first moment when every sender has had a few, and not once they are
// fair.
TEST_F(Overload, SendersOfTheLargestMessagesHaveFairSharesFromTheStart) {
  start(7, 7, {});
  const Load::Flow flow{{1, 7}, {0, 1}, Settings().max_message_bytes};
  std::array<std::uint64_t, 6> received{};
  for (int step = 0; step < 10'000 && std::ranges::min(received) < 20; ++step) {
    const Load::Result result = load->run({flow}, kMillisecond);
    ASSERT_EQ(result.failed, 0);
    for (std::size_t index = 0; index < received.size(); ++index)
      received[index] += result.received_from[index + 1];
  }
  EXPECT_GE(std::ranges::min(received), 20);
  EXPECT_LE(std::ranges::max(received), 2 * std::ranges::min(received));
}

TEST_F(Overload, ManySendersToAReaderThatKeepsUpNeitherResendNorSpill) {
  start(4, 32, {});
  const Load::Flow flow{{1, 32}, {0, 1}, 1000};
  const Load::Result result = load->run({flow}, kSecond / 4, kMillisecond / 2);
  expect_shared(result, flow, 2);
  EXPECT_GT(result.received, 50'000);
  EXPECT_EQ(load->total(&Metrics::messages_resent), 0);
  EXPECT_EQ(load->total(&Metrics::spill_bytes_written), 0);
}

TEST_F(Overload, ManySendersToASmallQueueSendFewMessagesTwice) {
  Settings settings = small_settings();
  settings.max_message_bytes = 4096;
  settings.spill_quota = 0;
  start(8, 120, settings);
  const Load::Flow flow{{1, 120}, {0, 1}, 100};
  // At first each sends a few KB without a grant.
  load->run({flow}, kSecond / 2);
  const std::uint64_t at_first = load->total(&Metrics::messages_resent);
  EXPECT_LT(at_first, 120 * 32);
  const Load::Result result = load->run({flow}, kSecond);
  expect_shared(result, flow, 3);
  EXPECT_LT(load->total(&Metrics::messages_resent) - at_first, result.received / 100);
}

TEST_F(Overload, ChannelsThatOnceNeededGrantsAreAsQuickAsBefore) {
  start(4, 64, small_settings());
  for (Computer& computer : rig->computers)
    rig->network.path(rig->computers[0].station, computer.station).delay = 20 * kMillisecond;
  const Load::Flow calm{{1, 64}, {0, 1}, 200, 100};
  const Time before = load->run({calm}, kSecond).wait_at(99);
  rig->computers[0].pause_agent(true);
  load->run({calm}, kSecond / 2);
  rig->computers[0].pause_agent(false);
  load->run({calm}, 2 * kSecond);
  EXPECT_LE(load->run({calm}, kSecond).wait_at(99), before + 2 * kMillisecond);
}

// Worker 0 is a second behind with a message from worker 1.
class Gathering : public Overload {
 protected:
  void fall_behind(double busy_share) {
    start(2, 2, {});
    rig->computers[0].busy_cores = busy_share * static_cast<double>(rig->computers[0].cores);
    rig->run_for(4 * kSecond);
    send(100);
    rig->run_for(kSecond);
    // Its status tells the sender of the wait.
    send(100);
    ASSERT_EQ(arrivals_in(kPromptly), 1);
  }
  void send(std::size_t bytes) { ASSERT_TRUE(rig->send(1, 0, std::vector<std::byte>(bytes))); }
  std::uint64_t arrivals_in(Time span) {
    const std::uint64_t before = load->total(&Metrics::messages_accepted);
    rig->run_for(span);
    return load->total(&Metrics::messages_accepted) - before;
  }

  static constexpr Time kPromptly = 50 * kMillisecond;
};

TEST_F(Gathering, MessagesForAReaderThatIsShortOfCpuComeTogether) {
  fall_behind(1);
  for (int count = 0; count < 7; ++count) {
    send(100);
    EXPECT_EQ(arrivals_in(kPromptly), 0);
  }
  EXPECT_EQ(arrivals_in(2 * kPromptly), 7);
}

TEST_F(Gathering, NothingWaitsWhileTheMachineHasCpuToSpare) {
  fall_behind(0.5);
  send(100);
  EXPECT_EQ(arrivals_in(kPromptly), 1);
}

TEST_F(Gathering, EnoughForARunGoesAtOnce) {
  fall_behind(1);
  send(100);
  send(4000);
  EXPECT_EQ(arrivals_in(kPromptly), 2);
}

TEST_F(Gathering, ItEndsOnceTheReaderHasCaughtUp) {
  fall_behind(1);
  send(100);
  EXPECT_EQ(arrivals_in(kPromptly), 0);
  while (rig->receive(0)) {
  }
  EXPECT_EQ(arrivals_in(kPromptly), 1);
}

// A sender's last status can ask it to gather, for the sake of other senders' messages. A reader
// that has caught up then answers it only by tallies.
TEST_F(Gathering, ItEndsForASenderWhoseMessagesWereReadBeforeTheRest) {
  start(3, 3, {});
  Computer& busy = rig->computers[0];
  busy.busy_cores = static_cast<double>(busy.cores);
  rig->network.path(busy.station, rig->computers[1].station).delay = 20 * kMillisecond;
  rig->run_for(4 * kSecond);
  const Load::Flow calm{{1, 2}, {0, 1}, 100, 200};
  const Time before = load->run({calm}, kSecond).wait_at(99);
  load->run({}, kSecond);

  send(100);
  rig->run_for(kPromptly);
  ASSERT_TRUE(rig->send(2, 0, std::vector<std::byte>(100)));
  rig->run_for(kSecond);
  ASSERT_TRUE(rig->endpoint(0).confirm(rig->receive(0).value().id));
  rig->run_for(kPromptly);
  load->run({}, kSecond);
  EXPECT_LE(load->run({calm}, kSecond).wait_at(99), before + 2 * kMillisecond);
}

// Sixty workers offer it ten times what it reads, and none has enough under way to need a grant.
TEST_F(Overload, AReaderThatIsShortOfCpuSetsThePaceOfManySenders) {
  start(4, 64, {});
  Computer& busy = rig->computers[0];
  busy.busy_cores = static_cast<double>(busy.cores);
  rig->run_for(4 * kSecond);
  const std::vector<std::byte> payload(1000);
  std::set<WorkerId> heard;
  const auto run = [&](int steps) {
    heard.clear();
    for (; steps > 0; --steps, rig->run_for(10 * kMillisecond)) {
      for (WorkerId sender = 4; sender < 64; ++sender) std::ignore = rig->send(sender, 0, payload);
      for (int count = 0; count < 6; ++count) {
        if (const auto message = rig->receive(0)) heard.insert(message->sender);
      }
    }
    return rig->endpoint(0).stats().unread;
  };
  const std::uint64_t unread = run(150);
  EXPECT_LE(run(800), unread);
  EXPECT_EQ(heard.size(), 60U);
  EXPECT_EQ(load->total(&Metrics::messages_resent), 0U);

  // With CPU to spare, the backlog is the receiver's to keep.
  busy.busy_cores = 0;
  EXPECT_GT(run(300), 5 * unread);
}

TEST_F(Overload, RoomThatADeadMachineWasGrantedGoesToOthers) {
  start(3, 3, {});
  load->run({{{1, 2}, {0, 1}, 1 << 20}}, 50 * kMillisecond);
  rig->computers[1].pause_agent(true);
  const Load::Result result = load->run({{{2, 3}, {0, 1}, 1 << 20}}, kSecond / 2);
  EXPECT_GT(result.received_from[2], 20);
}

}  // namespace
}  // namespace hearsay::sim::overload_test
