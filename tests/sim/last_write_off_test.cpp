// The three machines of a set are off, and a file writes them all off.
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::last_write_off_test {
namespace {

class WholeSetWrittenOff : public JoinedAmong<12>, public testing::WithParamInterface<Level> {
 protected:
  WholeSetWrittenOff() {
    for (Computer& computer : rig.computers) computer.tuning.record.levels.founding = GetParam();
  }
  void SetUp() override {
    JoinedAmong::SetUp();
    ASSERT_TRUE(joins(8, "job"));
    saved = publish_and_wait(kJoiner, "precious");
    members = members_of(kJoiner);
    ASSERT_GE(*members.begin(), 5U) << "none is a witness";
    power_off(members);
    file = with_retirements(first_file(), members, 0);
    for (const std::size_t member : members) file.machines[member].written_off = true;
    rig.computers[0].on_log = [this](std::string_view line) { said += line; };
    give(file, {0});
    rig.run_for(10 * kSecond);
  }
  std::ptrdiff_t count_written_off() {
    return std::ranges::count(record_of(0).machines, true, &MachineEntry::written_off);
  }

  Stamp saved;
  Machines members;
  Fleet file;
  std::string said;
};

TEST_P(WholeSetWrittenOff, KeepsItsStateUntilTheLastMemberReturns) {
  EXPECT_EQ(count_written_off(), 2);
  EXPECT_NE(said.find("saved state of job: start that machine"), said.npos) << said;
  expect_not_denied(0, kJoiner, saved);
  boot(*members.rbegin());
  EXPECT_TRUE(rig.run_until([&] { return count_written_off() == 3; }, 20 * kSecond));
  expect_sure(0, kJoiner, saved);
}

TEST_P(WholeSetWrittenOff, LosesItOnTheOperatorsWord) {
  file.machines[*members.begin()].loses_state = true;
  give(file, {0});
  rig.run_for(5 * kSecond);
  EXPECT_EQ(count_written_off(), 2) << "that word is about another machine";
  file.machines[*members.rbegin()].loses_state = true;
  give(file, {0});
  EXPECT_TRUE(rig.run_until([&] { return count_written_off() == 3; }, 5 * kSecond));
  expect_sure(0, kJoiner, {});
}

INSTANTIATE_TEST_SUITE_P(AtLevel, WholeSetWrittenOff, testing::Values(kLevel8, kLevel9));

}  // namespace
}  // namespace hearsay::sim::last_write_off_test
