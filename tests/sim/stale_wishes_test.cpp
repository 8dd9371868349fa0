// A wish belongs to one stay, and is refused in any later one.
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::stale_wishes_test {
namespace {

// A successor saves elsewhere, and the worker is moved back before its first home hears of either.
class MovedAwayAndBack : public JoinedAmong<7> {
 protected:
  static constexpr std::size_t kHome = 6;
  static constexpr std::size_t kHeir = 5;

  void SetUp() override {
    JoinedAmong::SetUp();
    ASSERT_TRUE(apply(kHome, {Wish::join, FixedText<64>("job"), 0, FixedText<64>("all")}));
    ASSERT_TRUE(joins(kHome, "job"));
    publish_and_wait(kJoiner, "first");
    old = form_of(Wish::retire, "job", kJoiner);
    close(kJoiner);
    rig.computers[kHome].kill_agent();
    move_to(kHeir, true);
    ASSERT_TRUE(opens_on(kJoiner, kHeir));
    saved = publish_and_wait(kJoiner, "second");
    close(kJoiner);
    move_to(kHome, false);
    ASSERT_TRUE(rig.computers[kHome].start_agent());
    rig.run_for(3 * kSecond);
  }
  void move_to(std::size_t machine, bool takes_over) {
    const RecordedWorker& worker = *record_of(0).workers.find(kJoiner);
    EditWorker edit{worker.revision, worker.as_listed(), takes_over};
    edit.worker.machine = static_cast<MachineId>(machine);
    ++edit.worker.moves;
    make(0, edit);
  }
  void expect_evicted(Wish wish) {
    old.wish = wish;
    const Result<> ruling = apply(kHome, old);
    EXPECT_TRUE(!ruling && ruling.error().code == Errc::evicted);
    rig.run_for(2 * kSecond);
  }

  ApplicationForm old;
  Stamp saved;
};

TEST_F(MovedAwayAndBack, KeepsItsSuccessorsStateThoughTheFirstStayRetires) {
  expect_evicted(Wish::retire);
  expect_sure(0, kJoiner, saved);
}

TEST_F(MovedAwayAndBack, StaysInTheGroupThatTheFirstStayLeaves) {
  expect_evicted(Wish::leave_group);
  EXPECT_EQ(record_of(0).workers.find(kJoiner)->drainer, 0U);
}

TEST_F(MovedAwayAndBack, CanRetireOnceItHasStartedAgain) {
  ASSERT_TRUE(opens_on(kJoiner, kHome));
  const ApplicationForm form = form_of(Wish::retire, "job", kJoiner);
  close(kJoiner);
  EXPECT_TRUE(apply(kHome, form));
  EXPECT_TRUE(record_of(kHome).workers.find(kJoiner)->retired);
}

}  // namespace
}  // namespace hearsay::sim::stale_wishes_test
