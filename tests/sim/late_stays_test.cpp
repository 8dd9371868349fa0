// A worker moves more often than the top bits of its incarnations can count.
#include <gtest/gtest.h>

#include "ipc/applications.hpp"
#include "ipc/desks.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::late_stays_test {
namespace {

class LateStays : public testing::Test {
 protected:
  static constexpr WorkerId kRover = 0;

  static Fleet worn_fleet() {
    Fleet fleet = make_fleet(5, 2);
    fleet.workers[kRover].moves = kFirstLateMoves - 1;
    return fleet;
  }
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
    save(0);
  }

  void join(std::size_t machine) {
    Computer& computer = rig.computers[machine];
    const Desks desks{computer.state_file->base(), computer.view()->header->geometry.state};
    const std::optional<Application> application =
        Application::post(desks.header().applications,
                          {ApplicationForm::Wish::take_over, FixedText<64>("w0")}, computer.now());
    computer.wake_agent();
    std::optional<Result<>> ruling;
    rig.run_until([&] { return ruling || (ruling = application.value().take_ruling()); }, kSecond);
    EXPECT_TRUE(ruling.value());
  }
  // 0 if it does not start.
  Incarnation start(std::size_t machine) {
    rig.workers[kRover].reset();
    auto process = std::make_unique<WorkerProcess>(rig.computers[machine], kRover);
    if (!rig.run_until([&] { return process->try_open(); }, 3 * kSecond)) return 0;
    rig.workers[kRover] = std::move(process);
    return rig.endpoint(kRover).incarnation();
  }
  Incarnation move_to(std::size_t machine) {
    rig.workers[kRover].reset();
    join(machine);
    return start(machine);
  }
  void save(std::size_t machine) {
    Endpoint& rover = rig.endpoint(kRover);
    const Stamp version = rover.publish(as_bytes("precious"), rig.computers[machine].now()).value();
    EXPECT_TRUE(rig.run_until([&] { return rover.state().is_copied(version); }, 3 * kSecond));
  }
  void reboot(std::size_t machine) {
    rig.workers[kRover].reset();
    rig.computers[machine].power_off();
    rig.run_for(2 * kSecond);
    rig.computers[machine].power_on();
    EXPECT_TRUE(rig.computers[machine].start_agent());
    rig.run_for(2 * kSecond);
  }
  void cut_off(std::size_t machine) {
    for (const Computer& other : rig.computers) {
      if (other.index() != machine) rig.cut(rig.computers[machine], other);
    }
    rig.run_for(6 * kSecond);
  }

  Rig rig{worn_fleet()};
};

// The move is on machine 2 and on two disks that are then rolled back.
TEST_F(LateStays, ADoubtfulRecordGivesNoEraThatTheNextStayMayHave) {
  ASSERT_NE(move_to(1), 0U);
  rig.workers[kRover].reset();
  rig.workers[1].reset();
  rig.run_for(3 * kSecond);
  const RecordFiles::Record backups[] = {rig.computers[3].disk.record(),
                                         rig.computers[4].disk.record()};
  for (const std::size_t machine : {0, 1}) rig.computers[machine].power_off();
  rig.run_for(6 * kSecond);
  const Incarnation moved = move_to(2);
  ASSERT_NE(moved, 0U);
  cut_off(2);
  for (const std::size_t machine : {3, 4}) {
    rig.computers[machine].power_off();
    rig.computers[machine].disk.restore(backups[machine - 3]);
  }
  for (const std::size_t machine : {0, 1, 3, 4}) {
    rig.computers[machine].power_on();
    ASSERT_TRUE(rig.computers[machine].start_agent());
  }
  rig.run_for(5 * kSecond);
  const Incarnation stale = start(1);
  EXPECT_LT(stale, moved);
  EXPECT_GT(start(2), std::max(moved, stale));
}

TEST_F(LateStays, AWorkerKeepsItsIdAndSavesUnderRisingNumbers) {
  Incarnation last = rig.endpoint(kRover).incarnation();
  for (std::size_t move = 1; move <= 8; ++move) {
    const Incarnation before = std::exchange(last, move_to(move % 3));
    ASSERT_GT(last, before) << move;
    EXPECT_EQ(rig.endpoint(kRover).public_id(), kRover);
    save(move % 3);
    rig.run_for(kSecond);
    rig.require_delivery(1, kRover);
    rig.require_delivery(kRover, 1);
    EXPECT_EQ(rig.computers[4].view()->life(kRover).restarts, 0U);
  }
}

TEST_F(LateStays, ASuccessorOutranksStartsThatNobodyHasHeardOf) {
  ASSERT_NE(move_to(2), 0U);
  ASSERT_NE(move_to(3), 0U);
  reboot(4);
  reboot(3);
  cut_off(3);
  ASSERT_NE(start(3), 0U);
  const Incarnation successor = move_to(4);
  const Incarnation left_behind = start(3);
  ASSERT_NE(left_behind, 0U);
  EXPECT_GT(successor, left_behind);
}

TEST_F(LateStays, ATakeOverDoesNotWaitForTheDeadMachine) {
  reboot(3);
  ASSERT_NE(move_to(3), 0U);
  cut_off(3);
  const Time asked_at = rig.timeline.now();
  EXPECT_NE(move_to(2), 0U);
  EXPECT_LT(rig.timeline.now() - asked_at, kSecond / 2);
}

TEST_F(LateStays, NumbersRiseThoughTheLastMachinesClockWasAhead) {
  rig.computers[2].clocks.wall_origin += 86'400 * kSecond;
  reboot(2);
  const Incarnation ahead = move_to(2);
  ASSERT_NE(ahead, 0U);
  EXPECT_GT(move_to(3), ahead);
}

}  // namespace
}  // namespace hearsay::sim::late_stays_test
