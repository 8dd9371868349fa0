// Workers that only wait cost a turn nothing, and are served at once when they have work.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::resting_test {
namespace {

constexpr WorkerId kWorkers = 160;
// Far less than a tick, which would also find the work.
constexpr Time kAtOnce = 3 * kMillisecond;

class Resting : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(4 * kSecond);
  }
  Presence presence(WorkerId worker) {
    return ViewReader(*rig.computers[1].view(), nullptr).presence(worker, rig.computers[1].now());
  }

  Rig rig{make_fleet(2, kWorkers)};
};

TEST_F(Resting, TurnsAndTicksPassIdleWorkersBy) {
  // A visit overwrites it.
  constexpr std::uint32_t kMark = 1 << 20;
  const auto word = [&](WorkerId worker) -> auto& {
    return rig.workers[worker]->mailbox().header->agent_waits_for;
  };
  for (WorkerId worker = 2; worker < kWorkers; ++worker) word(worker) |= kMark;
  for (int count = 0; count < 20; ++count) {
    rig.require_delivery(0, 1);
    rig.run_for(5 * kMillisecond);
  }
  WorkerId visited = 0;
  for (WorkerId worker = 2; worker < kWorkers; ++worker) visited += (word(worker) & kMark) == 0;
  EXPECT_LT(visited, kWorkers / 4);
}

TEST_F(Resting, MessagesBetweenThemLeaveAndArriveAtOnce) {
  for (WorkerId from = 0; from < 40; from += 4) {
    const WorkerId to = from + 2;
    ASSERT_TRUE(rig.send(from, to, {}));
    EXPECT_TRUE(rig.run_until([&] { return rig.receive(to).has_value(); }, kAtOnce)) << from;
    rig.run_for(7 * kMillisecond);
  }
}

TEST_F(Resting, TheyShowLifeAndADeathIsSoonFound) {
  for (int step = 0; step < 40; ++step) {
    rig.run_for(25 * kMillisecond);
    ASSERT_LT(presence(6).silent_for.count(), 400 * kMillisecond);
  }
  for (WorkerId worker = 0; worker < 16; worker += 2) rig.workers[worker].reset();
  rig.run_for(250 * kMillisecond);
  for (WorkerId worker = 0; worker < 16; worker += 2)
    EXPECT_EQ(presence(worker).cause, Cause::crashed) << worker;
}

}  // namespace
}  // namespace hearsay::sim::resting_test
