// What it costs a fleet that its machines keep becoming a little slower and quicker.
#include <gtest/gtest.h>

#include "protocol/routing/routes.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"
#include "sim/world/lone_context.hpp"

namespace hearsay::sim::lateness_test {
namespace {

constexpr WorkerId kMachines = 36;

class Lateness : public testing::Test {
 protected:
  void SetUp() override {
    for (Computer& computer : rig.computers) computer.tuning.network.routes.direct_segments = 1e6;
    ASSERT_TRUE(rig.boot());
    rig.run_for(5 * kSecond);
  }

  // Its agent learns of this from its next sample of the CPU.
  static void steal(Computer& computer, Time span) {
    computer.processor.withheld += span * computer.cores;
  }

  Rig rig{make_fleet(kMachines, kMachines)};
  Load load{rig};
};

TEST_F(Lateness, CostsAnIdleMachineFewFrames) {
  const auto frames_while = [&](Time stolen) {
    const std::uint64_t before = load.total(&Metrics::frames_sent);
    for (Computer& computer : rig.computers) {
      steal(computer, stolen);
      rig.run_for(70 * kMillisecond);
    }
    return (load.total(&Metrics::frames_sent) - before) / kMachines;
  };
  const std::uint64_t calm = frames_while(0);
  // Each handicap rises once, and falls once. To offer each on all ten links takes twice the most.
  const std::uint64_t more = frames_while(120 * kMillisecond) - calm;
  EXPECT_GT(more, kMachines / 2U);
  EXPECT_LT(more, 5U * kMachines);
}

TEST_F(Lateness, EndsAMachinesRelayingWithinASecond) {
  Computer& slow = rig.computers[7];
  const auto relayed_in = [&](Time span) {
    const std::uint64_t before = slow.agent()->metrics().segments_relayed;
    load.run({{{0, kMachines}, {0, kMachines}, 8, 200}}, span);
    return slow.agent()->metrics().segments_relayed - before;
  };
  ASSERT_GT(relayed_in(300 * kMillisecond), 20U);
  steal(slow, 400 * kMillisecond);
  relayed_in(600 * kMillisecond);
  EXPECT_EQ(relayed_in(300 * kMillisecond), 0U);
}

class Searches : public testing::Test, LinkListener {
 protected:
  // Tells of a new state of another machine each 10 ms for a second.
  int count(const std::function<void(LinkStates::State&)>& change) {
    int searches = 0;
    for (int step = 0; step < 100; ++step) {
      context_->now += 10 * kMillisecond;
      change(state_);
      ++state_.sequence;
      Buffer record;
      state_.put(record, 1);
      Reader in(record.bytes().subspan(kRecordHeaderBytes));
      states_.on_link_state(link_, in);
      searches += routes_.update() ? 1 : 0;
    }
    return searches;
  }

 private:
  void on_open(Link&) override {}
  void on_close(Link&) override {}
  void on_record(Link&, Record, Reader&) override {}
  void on_frame(Link&) override {}

  LoneContext context_;
  Links links_{*context_, *this};
  LinkStates states_{*context_, links_};
  Routes routes_{*context_, links_, states_};
  Link link_{1, *context_};
  LinkStates::State state_{.identity = {.epoch = 1}, .edges = {{2}}};
};

TEST_F(Searches, AreSharedByChangesOfLateness) {
  EXPECT_NEAR(count([](LinkStates::State& state) { state.handicap ^= kMostHandicap; }), 10, 1);
}

TEST_F(Searches, FollowAnyOtherChangeAtOnce) {
  EXPECT_EQ(count([](LinkStates::State& state) { state.edges[0].to ^= 1; }), 100);
  EXPECT_EQ(count([](LinkStates::State& state) { state.edges[0].cost ^= 4; }), 100);
  EXPECT_EQ(count([](LinkStates::State& state) { ++state.identity.run; }), 100);
  EXPECT_GE(count([](LinkStates::State& state) { state.handicap ^= LinkStates::kWithdrawn; }), 50);
}

}  // namespace
}  // namespace hearsay::sim::lateness_test
