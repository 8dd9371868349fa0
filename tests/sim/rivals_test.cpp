// Any number of supervisors that open one name end with one worker.
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::rivals_test {
namespace {

class Rivals : public JoinedAmong<8> {
 protected:
  static constexpr std::size_t kHome = 7;
  static constexpr std::size_t kFirst = 6;
  static constexpr std::size_t kSecondRival = 5;

  void SetUp() override {
    JoinedAmong::SetUp();
    ASSERT_TRUE(joins(kHome, "job"));
    close(kJoiner);
    power_off({kHome});
    rig.run_for(7 * kSecond);
    ASSERT_TRUE(take_over(kFirst));
  }
  Result<> take_over(std::size_t machine) {
    return apply(machine, {Wish::take_over, FixedText<64>("job")});
  }
  bool is_taken_within(Time span) {
    for (const Time end = rig.timeline.now() + span; rig.timeline.now() < end;) {
      if (take_over(kSecondRival)) return true;
      rig.run_for(20 * kMillisecond);
    }
    return false;
  }
};

class RivalsAtLevel8 : public Rivals {
 protected:
  RivalsAtLevel8() {
    for (Computer& computer : rig.computers) computer.tuning.record.levels.founding = kLevel8;
  }
};

TEST_F(Rivals, LeaveAStayAloneForAsLongAsItsApplicantWaits) {
  // It has the lock, and has yet to be given an incarnation.
  rig.computers[kFirst].locks[kJoiner] = [] {};
  EXPECT_FALSE(is_taken_within(20 * kSecond));
  rig.computers[kFirst].locks.erase(kJoiner);
  ASSERT_TRUE(opens_on(kJoiner, kFirst));
  rig.run_for(kSecond);
  const Result<> ruling = take_over(kSecondRival);
  EXPECT_TRUE(!ruling && ruling.error().code == Errc::name_in_use);
  EXPECT_EQ(record_of(0).workers.find(kJoiner)->moves, 1U);
}

TEST_F(Rivals, TakeAStayWhoseApplicantHasGone) {
  EXPECT_FALSE(is_taken_within(kSecond / 2));
  EXPECT_TRUE(is_taken_within(3 * kSecond));
}

TEST_F(Rivals, TakeAStayWhoseMachineHasDied) {
  power_off({kFirst});
  EXPECT_TRUE(is_taken_within(7 * kSecond));
}

TEST_F(RivalsAtLevel8, LeaveAStayAloneForSomeSeconds) {
  EXPECT_FALSE(is_taken_within(kSecond / 2));
  EXPECT_TRUE(is_taken_within(5 * kSecond));
}

}  // namespace
}  // namespace hearsay::sim::rivals_test
