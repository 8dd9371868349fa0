// Word of a worker can overtake its machine's roll. That machine is not unheard for it.
#include <gtest/gtest.h>

#include "client/view_reader.hpp"
#include "ipc/desks.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::early_word_test {
namespace {

class EarlyWord : public testing::Test {
 protected:
  using Wish = ApplicationForm::Wish;
  static constexpr WorkerId kNew = 3;

  void SetUp() override {
    for (Computer& computer : rig.computers) computer.tuning.record.id_rest = kSecond;
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
  }

  static Presence presence(const Computer& asker, WorkerId worker) {
    return ViewReader(*asker.view(), nullptr).presence(worker, asker.now());
  }
  bool is_any_machine_unheard() {
    return std::ranges::any_of(rig.computers, [](const Computer& asker) {
      return std::ranges::any_of(std::array{Silence::life, Silence::state}, [&](Silence kind) {
        const Silent answer =
            ViewReader(*asker.view(), nullptr).silent(Duration(kSecond), kind, asker.now());
        return std::ranges::count(answer.workers, Cause::machine_unheard, &Presence::cause) != 0;
      });
    });
  }
  // Every machine is asked meanwhile.
  void apply(Computer& home, Wish wish, std::string_view name, Incarnation incarnation = 0) {
    const Desks desks{home.state_file->base(), home.view()->header->geometry.state};
    const auto application = Application::post(
        desks.header().applications, {wish, FixedText<64>(name), incarnation}, home.now());
    home.wake_agent();
    std::optional<Result<>> ruling;
    bool was_any_unheard = false;
    rig.run_until(
        [&] {
          if (!ruling) ruling = application->take_ruling();
          was_any_unheard |= is_any_machine_unheard();
          return false;
        },
        300 * kMillisecond, 100 * kMicrosecond);
    EXPECT_FALSE(was_any_unheard) << name;
    EXPECT_TRUE(ruling.value());
  }
  std::unique_ptr<WorkerProcess> open(Computer& home, WorkerId worker) {
    auto process = std::make_unique<WorkerProcess>(home, worker);
    EXPECT_TRUE(rig.run_until([&] { return process->try_open(); }, kSecond));
    return process;
  }

  Fleet fleet = make_fleet(3, 3);
  Rig rig{fleet};
};

TEST_F(EarlyWord, ANewNameHasNotStarted) {
  apply(rig.computers[1], Wish::join, "new");
  for (const Computer& asker : rig.computers)
    EXPECT_EQ(presence(asker, kNew).cause, Cause::never_started);
}

TEST_F(EarlyWord, NorHasOneInAReusedColumn) {
  apply(rig.computers[1], Wish::join, "first");
  const Incarnation first = open(rig.computers[1], kNew)->endpoint().incarnation();
  apply(rig.computers[1], Wish::retire, "first", first);
  rig.run_for(3 * kSecond);
  // This one gets the roll before the entry.
  rig.computers[0].lacks_room_for_names = true;
  apply(rig.computers[2], Wish::join, "second");
  rig.computers[0].lacks_room_for_names = false;
  EXPECT_FALSE(rig.run_until([&] { return is_any_machine_unheard(); }, 6 * kSecond));
  ASSERT_TRUE(rig.computers[0].view()->is_member(kNew));
  for (const Computer& asker : rig.computers) {
    ASSERT_TRUE(asker.view()->is_bygone(kNew, first));
    EXPECT_EQ(presence(asker, kNew).cause, Cause::never_started);
  }
}

// The asker is never told that the first has ended.
TEST_F(EarlyWord, TheLastOwnersSignOfLifeHidesNoNewcomer) {
  Computer& asker = rig.computers[0];
  const auto has_ruled = [&](Computer& home, const ApplicationForm& form) {
    const Desks desks{home.state_file->base(), home.view()->header->geometry.state};
    const auto application = Application::post(desks.header().applications, form, home.now());
    home.wake_agent();
    rig.run_for(3 * kSecond);
    return application->take_ruling().has_value();
  };
  apply(rig.computers[1], Wish::join, "first");
  auto process = open(rig.computers[1], kNew);
  const Incarnation first = process->endpoint().incarnation();
  rig.run_for(kSecond / 2);
  asker.kill_agent();
  process.reset();
  ASSERT_TRUE(has_ruled(rig.computers[1], {Wish::retire, FixedText<64>("first"), first}));
  ASSERT_TRUE(has_ruled(rig.computers[2], {Wish::join, FixedText<64>("second")}));
  ASSERT_TRUE(asker.start_agent());
  const auto is_hidden = [&] {
    const Silent answer = ViewReader(*asker.view(), nullptr)
                              .silent(Duration(60 * kSecond), Silence::life, asker.now());
    return asker.view()->is_member(kNew) && asker.view()->is_bygone(kNew, first) &&
           std::ranges::count(answer.workers, kNew, &Presence::worker) == 0;
  };
  EXPECT_FALSE(rig.run_until(is_hidden, 5 * kSecond, 100 * kMicrosecond));
  EXPECT_TRUE(asker.view()->is_bygone(kNew, first));
}

TEST_F(EarlyWord, ARollThatLacksItSpeaksForAsLongAsItsMachineBeats) {
  Computer& home = rig.computers[1];
  home.lacks_room_for_names = true;
  fleet.workers.push_back(make_worker(kNew, 1));
  for (Computer& computer : rig.computers) computer.install(fleet);
  ASSERT_TRUE(rig.run_until([&] { return rig.computers[0].view()->is_member(kNew); }, 5 * kSecond));
  // Its machine writes another roll.
  rig.workers[1].reset();
  rig.run_for(2 * kSecond);
  ASSERT_EQ(home.view()->permit(kNew), nullptr);
  EXPECT_EQ(presence(rig.computers[0], kNew).cause, Cause::never_started);
  home.pause_agent(true);
  rig.run_for(kSecond);
  EXPECT_EQ(presence(rig.computers[0], kNew).cause, Cause::machine_unheard);
}

class EarlyStamp : public EarlyWord {
 protected:
  void SetUp() override {
    EarlyWord::SetUp();
    rig.workers[1].reset();
    rig.run_for(2 * kSecond);
  }
  void move_to_machine_2() {
    fleet.workers[1].machine = 2;
    ++fleet.workers[1].moves;
    for (Computer& computer : rig.computers) computer.install(fleet);
    rig.run_for(500 * kMillisecond);
  }
  // Worker 0 gets its stamp, and its machine no roll that names it.
  void expect_alive_until_its_roll_is_overdue(std::size_t home) {
    rig.lose_records(Record::bulletin, &rig.computers[home]);
    rig.homes[1] = home;
    rig.workers[1] = open(rig.computers[home], 1);
    rig.require_delivery(1, 2);
    rig.require_delivery(2, 0);
    const auto ask = [&] { return rig.workers[0]->queries().presence(1, rig.computers[0].now()); };
    ASSERT_EQ(ask().incarnation, rig.endpoint(1).incarnation());
    ASSERT_EQ(rig.computers[0].view()->life(1).phase, Phase::crashed);
    EXPECT_EQ(ask().cause, Cause::none);
    rig.run_for(kSecond);
    EXPECT_EQ(ask().cause, Cause::machine_unheard);
  }
};

TEST_F(EarlyStamp, ASuccessorBeganAfterTheLastReportOnItsPredecessor) {
  expect_alive_until_its_roll_is_overdue(1);
}

TEST_F(EarlyWord, OfAStartInATableNeverMakesTheIncarnationOfPresenceThePreviousOne) {
  rig.require_delivery(1, 2);
  rig.run_for(kSecond);
  const Computer& asker = rig.computers[0];
  const Incarnation first = rig.endpoint(1).incarnation();
  // As a clerk's answer does that overtakes the roll.
  asker.view()->stored_standings(1).edit(
      [&](StoredStandings& stored) { stored.head.newest = first + 1; });
  const Freshest answer =
      rig.workers[0]->queries().freshest(1, {.previous_incarnation = true}, asker.now());
  for (const Holder& holder : answer.holders)
    EXPECT_LT(holder.stamp.incarnation, presence(asker, 1).incarnation);
}

TEST_F(EarlyWord, OfAStartInATableEndsWithTheBootOfItsMachine) {
  const Computer& asker = rig.computers[0];
  const Incarnation untold = rig.endpoint(1).incarnation() + 1;
  asker.view()->stored_standings(1).edit(
      [&](StoredStandings& stored) { stored.head.newest = untold; });
  rig.workers[1].reset();
  rig.computers[1].power_off();
  rig.computers[1].power_on();
  ASSERT_TRUE(rig.computers[1].start_agent());
  rig.run_for(3 * kSecond);
  EXPECT_EQ(presence(asker, 1).incarnation, untold);
  EXPECT_EQ(presence(asker, 1).cause, Cause::never_started);
}

TEST_F(EarlyStamp, OneThatHasMovedBeganAfterTheLastBeatOfItsNewMachine) {
  move_to_machine_2();
  expect_alive_until_its_roll_is_overdue(2);
}

TEST_F(EarlyStamp, TheFirstOfABootBeganAfterTheLastBeatOfThatBoot) {
  rig.computers[1].power_off();
  rig.computers[1].power_on();
  ASSERT_TRUE(rig.computers[1].start_agent());
  rig.run_for(3 * kSecond);
  expect_alive_until_its_roll_is_overdue(1);
}

// No roll names it any more, and its number is the first of a boot that still beats.
TEST_F(EarlyStamp, OneThatHasComeAndGoneUnseenIsNotAlive) {
  rig.computers[0].lacks_room_for_names = true;
  for (const int other : {1, 2}) rig.cut(rig.computers[0], rig.computers[other]);
  move_to_machine_2();
  rig.homes[1] = 2;
  rig.workers[1] = open(rig.computers[2], 1);
  const Incarnation gone = rig.endpoint(1).incarnation();
  rig.require_delivery(1, 2);
  rig.workers[1].reset();
  fleet.workers[1].retired = true;
  for (Computer& computer : rig.computers) computer.install(fleet);
  rig.run_for(30 * kSecond);
  for (const int other : {1, 2}) rig.mend(rig.computers[0], rig.computers[other]);
  rig.run_for(5 * kSecond);
  rig.require_delivery(2, 0);
  ASSERT_LT(rig.computers[0].view()->life(1).incarnation, gone);
  const Presence seen = rig.workers[0]->queries().presence(1, rig.computers[0].now());
  EXPECT_EQ(seen.incarnation, gone);
  EXPECT_TRUE(seen.is_silent());
}

TEST_F(EarlyStamp, SoDidItForAnAskerThatHasBootedToo) {
  for (const std::size_t machine : {0, 1}) {
    rig.workers[machine].reset();
    rig.computers[machine].power_off();
    if (machine == 0) rig.workers[1].reset();
    rig.run_for(kSecond);
    rig.computers[machine].power_on();
    ASSERT_TRUE(rig.computers[machine].start_agent());
    rig.run_for(3 * kSecond);
  }
  rig.workers[0] = std::make_unique<WorkerProcess>(rig.computers[0], 0);
  ASSERT_TRUE(rig.run_until([&] { return rig.workers[0]->try_open(); }, 5 * kSecond));
  expect_alive_until_its_roll_is_overdue(1);
}

TEST_F(EarlyStamp, OneWhoseMoveIsNotYetInForceForTheAskerIsAlive) {
  rig.computers[0].lacks_room_for_names = true;
  move_to_machine_2();
  expect_alive_until_its_roll_is_overdue(2);
}

}  // namespace
}  // namespace hearsay::sim::early_word_test
