// What names a published version, and what that adds to rows.
#include "client/versions.hpp"

#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::versions_test {
namespace {

constexpr WorkerId kWorkers = 24;
constexpr Time kInterval = 100 * kMillisecond;

class Versions : public testing::Test {
 protected:
  explicit Versions(Time resolution = kInterval) : rig(fleet_with(resolution)) {}
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(kSecond);
  }

  static Fleet fleet_with(Time resolution) {
    Fleet fleet = make_fleet(3, kWorkers);
    fleet.settings.event_resolution = Duration(resolution);
    return fleet;
  }
  Time now(WorkerId worker) { return rig.computer_of(worker).now(); }
  Stamp publish() { return rig.endpoint(0).publish(as_bytes("state"), now(0)).value(); }
  Stamp own() { return rig.endpoint(0).knows(0); }
  ViewReader reader(WorkerId worker) {
    return {*rig.computer_of(worker).view(), &rig.endpoint(worker)};
  }

  Rig rig;
};

TEST_F(Versions, AreOrderedAmongTicksAndLeaveTheRowAlone) {
  const Stamp before = rig.endpoint(0).tick(now(0));
  const Stamp first = publish();
  const Stamp second = publish();
  EXPECT_LT(before, first);
  EXPECT_LT(first, second);
  rig.require_delivery(0, 1);
  EXPECT_EQ(own(), before);
  EXPECT_EQ(rig.endpoint(1).knows(0), before);
  const Stamp after = rig.endpoint(0).tick(now(0));
  EXPECT_LT(second, after);
  EXPECT_LT(after, publish());
}

TEST_F(Versions, OneInEachIntervalLeavesTheStepAtOne) {
  for (int round = 0; round < 5; ++round) {
    const Stamp before = own();
    const Stamp version = publish();
    rig.run_for(kInterval);
    rig.require_delivery(0, 1);
    EXPECT_EQ(own().event, before.event + 1);
    EXPECT_GE(rig.endpoint(1).knows(0), version);
  }
}

TEST_F(Versions, CanBeHeldByWhoeverFetchedOrWasSentThemButAreNotLearntEarly) {
  for (int count = 0; count < 1000; ++count) {
    const Stamp version = publish();
    reader(1).note_fetched(0, version, event_behind(version, kMostVersionLead));
    ASSERT_LE(rig.endpoint(1).knows(0), own());
    ASSERT_TRUE(rig.endpoint(1).hold(0, version, now(1)));
  }
  const Stamp version = publish();
  rig.require_delivery(0, 2);
  rig.endpoint(0).tick(now(0));
  const Stamp ahead = publish();
  ASSERT_LT(version, ahead);
  ASSERT_TRUE(rig.endpoint(2).hold(0, ahead, now(2)));
  rig.workers[2]->ring_if_needed();
  rig.run_for(kSecond);
  EXPECT_EQ(reader(1).freshest(0, {}, now(1)).keepers[0].stamp, ahead);
  EXPECT_LE(rig.endpoint(1).knows(0), own());
  EXPECT_EQ(rig.endpoint(2).hold(0, {ahead.incarnation, ahead.event + 300}, now(2)).error().code,
            Errc::invalid_argument);
}

// A message may wait for one version of each publisher, which here is 0.4 s of the link.
TEST_F(Versions, MoreOfThemThanTheNetworkCarriesLeaveLargeMessagesTheirShare) {
  rig.network.divide([](const Station& station) { return station.index == 0; },
                     Bottleneck(2'500'000, 20 * kMillisecond));
  const std::string state(rig.computers[0].fleet.settings.max_state_bytes, 's');
  const std::string payload(10'000, 'm');
  const auto publish_until_received = [&] {
    for (WorkerId q = 0; q < kWorkers; q += 3) {
      EXPECT_TRUE(rig.endpoint(q).publish(as_bytes(state), now(q)));
      rig.workers[q]->ring_if_needed();
    }
    return rig.receive(1).has_value();
  };
  rig.run_until(publish_until_received, 2 * kSecond, 10 * kMillisecond);
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(rig.send(0, 1, as_bytes(payload)));
    ASSERT_TRUE(rig.run_until(publish_until_received, 2 * kSecond, 10 * kMillisecond));
  }
}

class VersionsAfterAFall : public Versions {
 protected:
  void fall() {
    for (Computer& computer : rig.computers) computer.install(fleet_with(0));
    rig.run_for(2 * kSecond);
    ASSERT_EQ(rig.computers[2].view()->header->event_resolution, 0);
  }
  void reboot(std::initializer_list<std::size_t> machines) {
    for (const std::size_t machine : machines) {
      for (std::size_t id = machine; id < kWorkers; id += 3) rig.workers[id].reset();
      rig.computers[machine].power_off();
      rig.computers[machine].power_on();
      for (std::size_t id = machine; id < kWorkers; id += 3) {
        rig.workers[id] =
            std::make_unique<WorkerProcess>(rig.computers[machine], static_cast<WorkerId>(id));
      }
    }
    ASSERT_TRUE(rig.boot());
  }
  Stamp publish_ahead() {
    publish();
    const Stamp version = publish();
    rig.workers[0]->ring_if_needed();
    rig.run_for(kSecond);
    return version;
  }
  // w1 has fetched it, and tells w2.
  bool is_held_at_second_hand(Stamp version) {
    reader(1).note_fetched(0, version, event_behind(version, kMostVersionLead));
    rig.require_delivery(1, 2);
    EXPECT_LT(rig.endpoint(2).knows(0), version);
    return rig.endpoint(2).hold(0, version, now(2)).has_value();
  }
};

TEST_F(VersionsAfterAFall, CanBeHeldAtSecondHand) {
  const Stamp version = publish_ahead();
  fall();
  EXPECT_TRUE(is_held_at_second_hand(version));
  EXPECT_FALSE(rig.endpoint(2).hold(0, {version.incarnation, version.event + 300}, now(2)));
  const Stamp later = publish();
  EXPECT_EQ(own(), later);
}

TEST_F(VersionsAfterAFall, CanBeHeldOnAMachineThatHasNoCopyAndNeverRanAboveZero) {
  const Stamp version = publish_ahead();
  fall();
  // This takes its place on every disk.
  publish_ahead();
  reboot({2});
  EXPECT_TRUE(is_held_at_second_hand(version));
}

TEST_F(VersionsAfterAFall, CanBeHeldAfterAPowerLossOfAll) {
  const Stamp version = publish_ahead();
  fall();
  reboot({0, 1, 2});
  rig.run_for(kSecond);
  EXPECT_TRUE(is_held_at_second_hand(version));
}

class TextbookVersions : public Versions {
 protected:
  TextbookVersions() : Versions(0) {}
};

TEST_F(TextbookVersions, AreEvents) {
  const Stamp before = own();
  const Stamp version = publish();
  EXPECT_EQ(version.event, before.event + 1);
  EXPECT_EQ(own(), version);
}

TEST_F(TextbookVersions, CannotBeHeldOneAboveWhatIsKnown) {
  const Stamp version = publish();
  rig.require_delivery(0, 1);
  rig.run_for(2 * kSecond);
  Stamp wrong = std::max(version, rig.endpoint(1).knows(0));
  ++wrong.event;
  EXPECT_FALSE(rig.endpoint(1).hold(0, wrong, now(1)));
}

}  // namespace
}  // namespace hearsay::sim::versions_test
