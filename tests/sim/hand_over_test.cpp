// A standby follows an agent within some tens of milliseconds, and nobody should notice.
#include "protocol/routing/relay.hpp"
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::hand_over_test {
namespace {

class HandOver : public JoinedAmong<20> {
 protected:
  void hand_over(std::size_t machine, Time after = 2 * kSecond) {
    rig.run_for(after);
    Computer& computer = rig.computers[machine];
    ASSERT_TRUE(rig.run_until([&] { return computer.agent()->withdraw(); }, kSecond));
    restart_agent(machine, 50 * kMillisecond);
  }
  bool is_reliable(std::size_t machine) {
    Computer& computer = rig.computers[machine];
    return computer.view()->header->pulse.load().is_reliable_in_view(computer.now());
  }
};

TEST_F(HandOver, AnswersStayReliable) {
  hand_over(7);
  EXPECT_FALSE(rig.run_until([&] { return !is_reliable(7); }, 2 * kSecond, kMillisecond));
}

TEST_F(HandOver, AMachineThatHasJustBeenLostIsNotAwaited) {
  rig.run_for(2 * kSecond);
  rig.computers[12].power_off();
  hand_over(7, 600 * kMillisecond);
  EXPECT_FALSE(rig.run_until([&] { return !is_reliable(7); }, 2 * kSecond, kMillisecond));
}

TEST_F(HandOver, ASuccessorThatHearsNobodyIsReliableNoLongerThanADeadAgent) {
  hand_over(7);
  isolate(7);
  rig.run_for(kAgentOverdue - 50 * kMillisecond);
  EXPECT_FALSE(rig.run_until([&] { return is_reliable(7); }, 3 * kSecond, kMillisecond));
}

// Relays hear of the new agent's links at other times than the senders do.
TEST(HandOverInAGrid, WhatWaitedForTheSuccessorNeedsNoSecondTry) {
  constexpr WorkerId kMachines = 36;
  Rig rig{make_fleet(kMachines, kMachines)};
  for (Computer& computer : rig.computers) computer.tuning.network.shape.largest_square = 16;
  ASSERT_TRUE(rig.boot());
  for (const WorkerId receiver : {7, 13, 20, 26, 33}) {
    rig.run_for(2 * kSecond);
    Computer& computer = rig.computers[receiver];
    ASSERT_TRUE(rig.run_until([&] { return computer.agent()->withdraw(); }, kSecond));
    computer.kill_agent();
    rig.run_for(60 * kMillisecond);
    for (WorkerId sender = 0; sender < kMachines; ++sender)
      ASSERT_TRUE(rig.send(sender, receiver, {}));
    ASSERT_TRUE(computer.start_agent());
    const Time began = rig.timeline.now();
    WorkerId received = 0;
    ASSERT_TRUE(rig.run_until(
        [&] {
          while (rig.receive(receiver)) ++received;
          return received == kMachines;
        },
        kSecond));
    EXPECT_LT(rig.timeline.now() - began, 45 * kMillisecond) << "w" << receiver;
  }
}

TEST(HandOverInAGrid, NothingLeavesByAThirdZoneWhoseLinkOpensFirst) {
  Fleet fleet = make_fleet(27, 27);
  for (MachineEntry& machine : fleet.machines) machine.zone = std::to_string(machine.id % 3);
  Rig rig{fleet};
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  Computer& computer = rig.computers[0];
  computer.kill_agent();
  for (const Computer& other : rig.computers) {
    if (other.index() % 3 != 2)
      rig.network.path(computer.station, other.station).extra_delay = 30 * kMillisecond;
  }
  ASSERT_TRUE(rig.send(0, 13, {}));
  std::size_t astray = 0;
  rig.network.tamper = [&](const Station& writer, std::vector<std::byte>& records) {
    for (Bytes rest = records; !rest.empty(); rest = rest.subspan(record_size(rest))) {
      if (static_cast<Record>(rest[0]) != Record::segment || writer.machine % 3 != 2) continue;
      const auto header = Reader(rest.subspan(kRecordHeaderBytes)).fixed<SegmentHeader>();
      astray += header.source == 0 && header.destination == 13 ? 1 : 0;
    }
  };
  ASSERT_TRUE(computer.start_agent());
  EXPECT_TRUE(rig.run_until([&] { return rig.receive(13).has_value(); }, 250 * kMillisecond));
  EXPECT_EQ(astray, 0U);
}

}  // namespace
}  // namespace hearsay::sim::hand_over_test
