// Each cause of slow messages is staged, and must be the one that a third machine names.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::waits_test {
namespace {

using namespace std::chrono_literals;

Fleet fleet_with(std::uint64_t spill_quota) {
  Fleet fleet = make_fleet(3, 6);
  fleet.settings.spill_quota = spill_quota;
  return fleet;
}

// Worker 0 sends to worker 1, on another machine. The clocks are hours apart, and drift.
class Waits : public testing::Test {
 protected:
  struct Load {
    int send_every_ms = 1;
    std::size_t bytes = 100;
    int read_every_ms = 1;
    int most_read = 1'000'000;
  };

  explicit Waits(std::uint64_t spill_quota = 64 << 20) : rig(fleet_with(spill_quota)) {}

  void SetUp() override {
    rig.computers[0].clocks = {.origin = 9000 * kSecond, .drift_ppm = -100};
    rig.computers[1].clocks = {.origin = 20'000 * kSecond, .drift_ppm = 100};
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }

  void run(
      int seconds, Load load, const std::function<void(int ms)>& meanwhile = [](int) {}) {
    std::vector<std::byte> payload(load.bytes);
    for (int ms = 0; ms < 1000 * seconds; ++ms) {
      meanwhile(ms);
      const Time now = rig.timeline.now();
      std::memcpy(payload.data(), &now, sizeof now);
      if (ms % load.send_every_ms == 0) std::ignore = rig.send(0, 1, payload);
      for (int count = 0; ms % load.read_every_ms == 0 && count < load.most_read; ++count) {
        const Result<Message> message = rig.receive(1);
        if (!message) break;
        waits.push_back(now - Reader(message->payload).fixed<Time>());
      }
      rig.run_for(kMillisecond);
    }
  }

  std::vector<Slowness> slow() {
    return ViewReader(*rig.computers[2].view(), nullptr).health(rig.computers[2].now()).slow;
  }
  double figure(std::string_view name) {
    const Status status =
        ViewReader(*rig.computers[1].view(), nullptr).status(rig.computers[1].now());
    return static_cast<double>(status.metric(name));
  }
  double true_share_within(Time bound) {
    return static_cast<double>(
               std::ranges::count_if(waits, [&](Time wait) { return wait <= bound; })) /
           static_cast<double>(waits.size());
  }

  void expect_only(Holdup holdup, MachineId machine) {
    const std::vector<Slowness> found = slow();
    ASSERT_EQ(found.size(), 1U);
    EXPECT_EQ(name(found[0].holdup), name(holdup));
    EXPECT_EQ(std::tuple(found[0].sender, found[0].receiver, found[0].machine),
              std::tuple(0, 1, machine));
    EXPECT_GT(figure("slow_for_" + std::string(name(holdup))), 0);
    EXPECT_NEAR(figure("waits_within_500ms") / figure("waits"),
                true_share_within(500 * kMillisecond), 0.15);
  }

  void change_paths(const std::function<void(Path&)>& change) {
    for (const int other : {1, 2})
      change(rig.network.path(rig.computers[0].station, rig.computers[other].station));
  }
  std::function<void(int)> pausing(int machine) {
    return [this, machine](int ms) {
      if (ms % 1000 == 0 || ms % 1000 == 700) rig.computers[machine].pause_agent(ms % 1000 == 0);
    };
  }

  Rig rig;
  std::vector<Time> waits;
};

TEST_F(Waits, OfACalmFleetAreShortAndCounted) {
  run(20, {});
  EXPECT_TRUE(slow().empty());
  EXPECT_NEAR(figure("waits"), 20'000, 3000);
  EXPECT_EQ(figure("waits_within_10ms"), figure("waits"));
}

TEST_F(Waits, ForAReaderAreNamedUntilItKeepsUp) {
  run(10, {.send_every_ms = 10, .read_every_ms = 800});
  expect_only(Holdup::reader, 1);
  EXPECT_NEAR(slow().at(0).percent, 69, 12);
  EXPECT_NEAR(seconds(slow().at(0).wait.count()), 0.525, 0.08);
  run(13, {});
  EXPECT_TRUE(slow().empty());
}

struct WaitsAtASmallQueue : Waits {
  WaitsAtASmallQueue() : Waits(0) {}
};

TEST_F(WaitsAtASmallQueue, ForRoom) {
  run(20, {.read_every_ms = 2, .most_read = 1});
  expect_only(Holdup::room, 1);
}

TEST_F(WaitsAtASmallQueue, ForRoomWhileSomeAreAlwaysInFlight) {
  change_paths([](Path& path) { path.extra_delay = 20 * kMillisecond; });
  run(30, {.read_every_ms = 2, .most_read = 1});
  expect_only(Holdup::room, 1);
}

TEST_F(Waits, ForAWindow) {
  change_paths([](Path& path) { path.throttle = 500'000; });
  run(10, {.bytes = 2000});
  expect_only(Holdup::window, 0);
}

TEST_F(Waits, ForASlowRoute) {
  change_paths([](Path& path) { path.extra_delay = 300 * kMillisecond; });
  run(15, {.send_every_ms = 20});
  expect_only(Holdup::route, 0);
}

TEST_F(Waits, ForARouteThatComesAndGoes) {
  run(12, {}, [&](int ms) {
    for (const int other : {0, 2}) {
      if (ms % 3000 == 0) rig.cut(rig.computers[1], rig.computers[other]);
      if (ms % 3000 == 900) rig.mend(rig.computers[1], rig.computers[other]);
    }
  });
  expect_only(Holdup::route, 0);
}

TEST_F(Waits, ForAStarvedSender) {
  run(10, {}, pausing(0));
  expect_only(Holdup::starved_machine, 0);
}

TEST_F(Waits, ForAStarvedReceiver) {
  run(10, {}, pausing(1));
  expect_only(Holdup::starved_machine, 1);
}

TEST_F(Waits, OfOneStallAreCountedButNotListed) {
  run(1, {}, pausing(1));
  run(3, {});
  EXPECT_TRUE(slow().empty());
  EXPECT_GT(figure("slow_for_starved_machine"), 0);
}

TEST_F(Waits, InTheTailAreNamedToo) {
  run(30, {}, [&](int ms) {
    if (ms % 8000 == 0 || ms % 8000 == 800) rig.computers[1].pause_agent(ms % 8000 == 0);
  });
  EXPECT_GT(true_share_within(250 * kMillisecond), 0.9);
  expect_only(Holdup::starved_machine, 1);
}

}  // namespace
}  // namespace hearsay::sim::waits_test
