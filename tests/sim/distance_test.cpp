// No verdict on a worker rests on the length of the way to it.

#include "sim/asking_fixture.hpp"

namespace hearsay::sim::distance_test {
namespace {

// The asker's machine is 4. Machines 0 and 3 are always beside it.
class Distance : public Asking {
 protected:
  static constexpr std::size_t kAsker = 4;
  static constexpr WorkerId kFar = 2;

  void set_round_trip(std::size_t a, std::size_t b, Time round_trip) {
    Station& one = rig.computers[a].station;
    Station& other = rig.computers[b].station;
    rig.network.path(one, other).delay = rig.network.path(other, one).delay = round_trip / 2;
  }
  void move_away(std::size_t machine, Time round_trip) {
    for (std::size_t other = 0; other < kMachines; ++other) {
      if (other != machine) set_round_trip(machine, other, round_trip);
    }
  }
  // A link that was ever short has placed the two clocks well, so some must be long from the start.
  void SetUp() override {}
  void boot() {
    ASSERT_TRUE(rig.boot(30 * kSecond));
    rig.run_for(5 * kSecond);
  }
  [[nodiscard]] ViewReader asker() const { return {*rig.computers[kAsker].view(), nullptr}; }
  [[nodiscard]] Silent silent(Time threshold) const {
    return asker().silent(Duration(threshold), Silence::life, rig.computers[kAsker].now());
  }
  // Neither an answer nor a watch tells of a silence, and a patient question gets a sure answer.
  void expect_nobody_listed() {
    const std::uint64_t changes = asker().changes_end();
    const auto is_wrong_or_unusable = [&] {
      const Silent strict = silent(kSecond);
      const Silent patient = silent(2 * kSecond);
      return (strict.coverage.reliable && !strict.workers.empty()) || !patient.coverage.reliable ||
             !patient.workers.empty();
    };
    EXPECT_FALSE(rig.run_until(is_wrong_or_unusable, 5 * kSecond));
    EXPECT_EQ(asker().changes_end(), changes);
  }
};

TEST_F(Distance, ADetourGetsNoRunningWorkerListed) {
  move_away(1, 480 * kMillisecond);
  ASSERT_NO_FATAL_FAILURE(boot());
  for (const std::size_t near : {0, 3, 4}) rig.cut(rig.computers[kFar], rig.computers[near]);
  rig.run_for(6 * kSecond);
  expect_nobody_listed();
}

TEST_F(Distance, NorDoesALinkThatHasGrownLonger) {
  ASSERT_NO_FATAL_FAILURE(boot());
  move_away(kFar, 1400 * kMillisecond);
  rig.run_for(10 * kSecond);
  expect_nobody_listed();
}

TEST_F(Distance, AnAnswerAdmitsTheLagOfAFarMachineThatItDoesNotName) {
  ASSERT_NO_FATAL_FAILURE(boot());
  pass_on(kSubject, {1});
  for (Time delay = 100 * kMillisecond; delay <= 2300 * kMillisecond; delay += 100 * kMillisecond) {
    for (Computer& other : rig.computers)
      rig.network.path(rig.computers[0].station, other.station).delay = delay;
    rig.run_for(kSecond);
  }
  rig.run_for(10 * kSecond);
  rig.endpoint(kSubject).tick(rig.computers[0].now());
  rig.require_delivery(kSubject, 5);
  rig.run_for(2200 * kMillisecond);
  const Freshest answer = observe(kAsker);
  EXPECT_TRUE(answer.coverage.reliable);
  ASSERT_EQ(answer.holders[0].worker, 1);
  EXPECT_GE(answer.holders[0].feed_age.count(), 2200 * kMillisecond);
  EXPECT_TRUE(answer.holders[0].behind);
  const Freshest empty = observe(kAsker, {.exclude = Ids{1}});
  ASSERT_TRUE(empty.holders.empty());
  EXPECT_FALSE(empty.coverage.reliable);
}

TEST_F(Distance, AWayThatIsShortAgainDelaysNoFlag) {
  move_away(kFar, 900 * kMillisecond);
  ASSERT_NO_FATAL_FAILURE(boot());
  move_away(kFar, kMillisecond);
  rig.run_for(2 * kSecond);
  cut_power(kFar);
  rig.run_for(1025 * kMillisecond);
  EXPECT_TRUE(silent(kSecond).coverage.reliable);
  EXPECT_EQ(silent(kSecond).workers.size(), 4U);
}

TEST_F(Distance, AFarHolderIsNamedUntilItIsSilent) {
  move_away(kFar, 980 * kMillisecond);
  ASSERT_NO_FATAL_FAILURE(boot());
  pass_on(kSubject, {1});
  rig.endpoint(kSubject).tick(rig.computers[0].now());
  pass_on(kSubject, {kFar});
  rig.run_for(2 * kSecond);
  const auto names = [&](WorkerId holder) {
    const Freshest answer = observe(kAsker);
    return answer.coverage.reliable && answer.holders[0].worker == holder;
  };
  EXPECT_FALSE(rig.run_until([&] { return !names(kFar); }, 5 * kSecond));
  cut_power(kFar);
  EXPECT_TRUE(rig.run_until([&] { return names(1); }, 3 * kSecond));
  EXPECT_TRUE(silent(kSecond).coverage.reliable);
  EXPECT_EQ(silent(kSecond).workers.size(), 4U);
}

// The far machine hangs for good, and its last frames reach the asker seconds later.
class HeldFrames : public Distance, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    move_away(kFar, 10 * kMillisecond);
    ASSERT_NO_FATAL_FAILURE(boot());
    pass_on(kSubject, {kFar});
    for (const std::size_t other : {0, 1, 3}) rig.cut(rig.computers[kFar], rig.computers[other]);
    rig.run_for(4 * kSecond);
    ASSERT_EQ(ids_of(observe(kAsker).holders), Ids{kFar});
  }
  Path& way() { return rig.network.path(far, near); }
  void die_and_stay_dead() {
    rig.computers[kFar].pause_agent(true);
    crash(kFar);
    rig.run_for(1050 * kMillisecond);
    const std::uint64_t changes = asker().changes_end();
    EXPECT_FALSE(rig.run_until([&] { return !observe(kAsker).holders.empty(); }, 4 * kSecond));
    EXPECT_EQ(asker().changes_end(), changes);
  }

  Station& far = rig.computers[kFar].station;
  Station& near = rig.computers[kAsker].station;
};

// The parameter is how many milliseconds of the link's opening get through in time.
TEST_P(HeldFrames, OfANewLinkBringNoDeadHolderBack) {
  rig.computers[kFar].kill_agent();
  rig.run_for(20 * kMillisecond);
  ASSERT_TRUE(rig.computers[kFar].start_agent());
  rig.run_for(GetParam() * kMillisecond);
  way().delay = 2200 * kMillisecond;
  rig.run_for(150 * kMillisecond);
  die_and_stay_dead();
}

// The first batch is all that the link has shown for seconds, when the second comes.
TEST_F(HeldFrames, InTwoBatchesBringNoneBack) {
  way().delay = 2200 * kMillisecond;
  rig.run_for(300 * kMillisecond);
  way().delay = 2900 * kMillisecond;
  rig.run_for(300 * kMillisecond);
  die_and_stay_dead();
}

INSTANTIATE_TEST_SUITE_P(Moments, HeldFrames, testing::Range(10, 110, 10));

}  // namespace
}  // namespace hearsay::sim::distance_test
