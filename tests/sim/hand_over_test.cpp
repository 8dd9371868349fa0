// A standby follows an agent within some tens of milliseconds, and nobody should notice.
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::hand_over_test {
namespace {

class HandOver : public JoinedAmong<20> {
 protected:
  void hand_over(std::size_t machine) {
    rig.run_for(2 * kSecond);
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

TEST_F(HandOver, ASuccessorThatHearsNobodyIsReliableNoLongerThanADeadAgent) {
  hand_over(7);
  isolate(7);
  rig.run_for(kAgentOverdue - 50 * kMillisecond);
  EXPECT_FALSE(rig.run_until([&] { return is_reliable(7); }, 3 * kSecond, kMillisecond));
}

}  // namespace
}  // namespace hearsay::sim::hand_over_test
