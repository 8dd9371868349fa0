// Each cause of slow messages is staged in a fleet with relays. A machine that has no part in it
// must name that cause within ten seconds, and none of its victims.
#include "ipc/slow_causes.hpp"

#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::slow_causes_test {
namespace {

using Kind = WaitPlace::Kind;
using Places = std::vector<WaitPlace>;

constexpr std::size_t kMachines = 9;
constexpr WorkerId kWorkers = 36;

// Three machines by three, with clocks that are hours apart. Every worker sends to every other.
class SlowFleet : public testing::Test {
 protected:
  SlowFleet() : rig(make_fleet(kMachines, kWorkers)) {
    for (Computer& computer : rig.computers) {
      computer.clocks.origin = static_cast<Time>(computer.index() * 7 % 5 + 1) * 4000 * kSecond;
      computer.tuning.network.shape.largest_mesh = 4;
    }
  }
  void boot() {
    ASSERT_TRUE(rig.boot());
    run(3);
  }

  void run(int seconds, const std::function<void(int ms)>& meanwhile = {}) {
    std::vector<std::byte> payload(bytes);
    for (int ms = 0; ms < 1000 * seconds; ++ms) {
      if (meanwhile) meanwhile(ms);
      const Time now = rig.timeline.now();
      std::memcpy(payload.data(), &now, sizeof now);
      for (WorkerId worker = 0; worker < kWorkers; ++worker) {
        if (worker == rig.idle_worker) continue;
        const auto to = static_cast<WorkerId>(random_.below(kWorkers));
        if (random_.one_in(10) && talks(worker % kMachines, to % kMachines))
          std::ignore = rig.send(worker, to, payload);
        for (Result<Message> message; (message = rig.receive(worker));)
          waits.push_back(now - Reader(message->payload).fixed<Time>());
      }
      rig.run_for(kMillisecond);
    }
  }
  // As the command does.
  FleetWaits survey() {
    Computer& asker = rig.computers[8];
    const View view = *asker.view();
    const Time asked_at = asker.now();
    asker.asked_rows.insert(ask_for_survey(view.column_count()));
    rig.run_until([&] { return wait_board(view)->survey.peek().began_at >= asked_at; },
                  2 * kSecond);
    return wait_board(view)->survey.copy();
  }
  Places named(Time over = kUsuallySlowOver) {
    Places places;
    for (const SlowCause& cause : SlowCauses(survey(), over).causes) places.push_back(cause.place);
    return places;
  }
  std::size_t answers() {
    const FleetWaits found = survey();
    return std::ranges::count_if(
        rig.computers, [&](const Computer& one) { return found.answer_of(one.machine()) != 0; });
  }
  std::function<void(int)> pausing_agent(int machine) {
    return [this, machine](int ms) { rig.computers[machine].pause_agent(ms % 200 < 100); };
  }
  std::function<void(int)> pausing_reader(WorkerId worker) {
    return [this, worker](int ms) {
      rig.idle_worker = ms % 1000 < 200 ? std::optional(worker) : std::nullopt;
    };
  }

  Rig rig;
  std::vector<Time> waits;
  std::size_t bytes = 100;
  std::function<bool(std::size_t from, std::size_t to)> talks = [](auto, auto) { return true; };

 private:
  Random random_{64};
};

TEST_F(SlowFleet, WithNoTroubleNamesNobody) {
  boot();
  run(10);
  const FleetWaits found = survey();
  EXPECT_TRUE(SlowCauses(found, kUsuallySlowOver).causes.empty());
  EXPECT_NEAR(found.table.messages(), 34'000, 5000);
  // The workers read once a millisecond, so the true waits are whole ones.
  std::ranges::sort(waits);
  EXPECT_NEAR(found.table.quantile(0.5), seconds(waits[waits.size() / 2]), 0.001);
  EXPECT_NEAR(found.table.quantile(0.99), seconds(waits[waits.size() * 99 / 100]), 0.001);
  run(1);
  EXPECT_EQ(answers(), kMachines);
}

TEST_F(SlowFleet, NamesAReaderThatPausesUntilItStops) {
  boot();
  // One survey has about 16 of its slow messages, so only the mean of several can show a bias.
  constexpr int kSurveys = 4;
  double share = 0;
  for (int count = 0; count < kSurveys; ++count) {
    run(count == 0 ? 9 : 10, pausing_reader(13));
    const SlowCauses found(survey(), kUsuallySlowOver);
    ASSERT_EQ(found.causes.size(), 1U);
    EXPECT_EQ(found.causes[0].place, (WaitPlace{13, 0, Kind::worker}));
    EXPECT_EQ(found.causes[0].stage, WaitStage::reader);
    share += found.causes[0].share / kSurveys;
  }
  EXPECT_NEAR(share, 0.18 / kWorkers, 0.09 / kWorkers);
  run(1);
  EXPECT_EQ(named(250 * kMillisecond), Places());
  run(8);
  EXPECT_EQ(named(), Places());
}

TEST_F(SlowFleet, NamesAStarvedSender) {
  talks = [](auto, auto to) { return to != 4; };
  boot();
  run(9, pausing_agent(4));
  EXPECT_EQ(named(), Places{{4}});
}

TEST_F(SlowFleet, NamesAStarvedReceiverAndNoneOfItsWorkers) {
  boot();
  run(9, [&](int ms) {
    pausing_agent(4)(ms);
    rig.idle_worker = ms % 200 < 100 ? std::optional<WorkerId>(13) : std::nullopt;
  });
  EXPECT_EQ(named(), Places{{4}});
}

// It has no messages of its own, and machine 0 has no other way.
TEST_F(SlowFleet, NamesAStarvedRelay) {
  talks = [](auto from, auto to) { return from != 1 && to != 1; };
  boot();
  for (std::size_t other = 2; other < kMachines; ++other)
    rig.cut(rig.computers[0], rig.computers[other]);
  run(13);
  EXPECT_EQ(named(), Places());
  run(9, pausing_agent(1));
  EXPECT_EQ(named(), Places{{1}});
}

TEST_F(SlowFleet, NamesANarrowLink) {
  bytes = 2000;
  boot();
  rig.network.path(rig.computers[3].station, rig.computers[4].station).throttle = 80'000;
  run(9);
  EXPECT_EQ(named(), (Places{{3, 4, Kind::link}}));
}

TEST_F(SlowFleet, NamesAMachineWhoseLinksAreAllSlow) {
  boot();
  for (const Computer& other : rig.computers) {
    rig.network.path(rig.computers[4].station, other.station).extra_delay = 40 * kMillisecond;
    rig.network.path(other.station, rig.computers[4].station).extra_delay = 40 * kMillisecond;
  }
  run(9);
  EXPECT_EQ(named(), Places{{4}});
}

TEST_F(SlowFleet, NamesNobodyForOneStall) {
  boot();
  run(4, [&](int ms) { rig.computers[4].pause_agent(ms < 300); });
  const SlowCauses found(survey(), kUsuallySlowOver);
  EXPECT_GT(found.slow_share, 0.003);
  EXPECT_TRUE(found.causes.empty());
}

TEST_F(SlowFleet, SaysWhichMachinesItLacks) {
  boot();
  rig.computers[4].pause_agent(true);
  const FleetWaits found = survey();
  for (MachineId machine = 0; machine < kMachines; ++machine)
    EXPECT_EQ(found.answer_of(machine), machine != 4 ? 1U : 0U);
}

TEST_F(SlowFleet, AsksNoOtherMachineBeforeLevel8) {
  for (Computer& computer : rig.computers) computer.tuning.record.levels = {7, 7};
  boot();
  run(9, pausing_reader(17));
  EXPECT_EQ(answers(), 1U);
  run(1);
  EXPECT_EQ(named(), (Places{{17, 0, Kind::worker}}));
}

}  // namespace
}  // namespace hearsay::sim::slow_causes_test
