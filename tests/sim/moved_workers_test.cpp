// A worker that has moved must not go on, or start again, where an older fleet file puts it.
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::moved_workers_test {
namespace {

class Moved : public SavedAmong<5, 5, 5> {
 protected:
  static Fleet without_machine_1(const Fleet& before) {
    Fleet file = with_retirements(before, {1}, 2);
    file.machines[1].written_off = true;
    return file;
  }
  // w0 moves to m2 by the file of `lister` alone. Then every disk goes back to before that.
  void move_and_roll_back(std::size_t lister) {
    rig.run_for(3 * kSecond);
    std::vector<Disk::Record> images;
    images.reserve(rig.computers.size());
    for (const Computer& one : rig.computers) images.push_back(one.disk.backups().back());
    give(with_move(first_file(), 0, 2), {lister});
    ASSERT_TRUE(opens_on(0, 2));
    power_off({0, 1, 2, 3, 4});
    for (Computer& one : rig.computers) one.disk.restore(images[one.index()]);
  }
  // w0, which is now on that machine, sends to w1.
  void send_from(std::size_t machine, std::string_view text) {
    ASSERT_TRUE(rig.endpoint(0).try_send(1, as_bytes(text), rig.computers[machine].now()));
    rig.workers[0]->ring_if_needed();
  }
  // Reads w1's queue for a while.
  std::vector<std::string> received_within(Time span) {
    std::vector<std::string> texts;
    const auto read = [&] {
      while (const Result<Message> message = rig.receive(1))
        texts.emplace_back(as_text(message->payload));
      return false;
    };
    rig.run_until(read, span);
    return texts;
  }
};

TEST_F(Moved, ItsOldHomeSavesNothingThatTheNewOneWouldDeny) {
  publish_and_wait(0, "first");
  const std::size_t target = a_machine_outside(keeping());
  rig.computers[0].pause_agent(true);
  give(with_move(first_file(), 0, target), {1, 2, 3, 4});
  rig.run_for(8 * kSecond);
  rig.computers[0].pause_agent(false);
  for (int count = 0; count < 10; ++count, rig.run_for(100 * kMillisecond)) {
    const Result<Stamp> stamp = rig.endpoint(0).publish(as_bytes("second"), rig.computers[0].now());
    rig.workers[0]->ring_if_needed();
    if (stamp && is_copied_within(0, 300 * kMillisecond)) expect_not_denied(target, 0, *stamp);
  }
  EXPECT_FALSE(opens_on(0, 0));
  ASSERT_TRUE(opens_on(0, target));
  expect_sure(0, 0, publish_and_wait(0, "third"));
}

TEST_F(Moved, ItSavesNothingWhileAnOldHomeThatWasJustCutOffStillVouches) {
  // The new home does not put its copies on the old one, or it would wait for a stand-in.
  WorkerId target = 1;
  while (std::ranges::count(keepers_of(target), 0) != 0) ++target;
  publish_and_wait(0, "first");
  rig.run_for(2 * kSecond);
  isolate(0);
  give(with_forced_move(first_file(), 0, target), {1, 2, 3, 4});
  ASSERT_TRUE(opens_on(0, target));
  expect_not_denied(0, 0, publish_and_wait(0, "second"));
}

TEST_F(Moved, ItSavesNothingWhileAnOldHomeThatOnlyHearsStillVouches) {
  publish_and_wait(0, "first");
  rig.run_for(2 * kSecond);
  // It hears the others for a while after they last heard it, but not until they have the file.
  for (const Computer& other : rig.computers) {
    if (other.index() == 0) continue;
    ++rig.network.path(rig.computers[0].station, other.station).cuts;
    rig.timeline.after(600 * kMillisecond,
                       [&] { ++rig.network.path(other.station, rig.computers[0].station).cuts; });
  }
  rig.run_for(700 * kMillisecond);
  give(with_forced_move(first_file(), 0, 1), {1, 2, 3, 4});
  ASSERT_TRUE(opens_on(0, 1));
  const Stamp saved = publish_and_wait(0, "second");
  expect_not_denied(0, 0, saved);
}

TEST_F(Moved, AMoveStandsThoughItsOnlyFileIsTakenBack) {
  publish_and_wait(0, "first");
  give(with_move(first_file(), 0, 2), {4});
  rig.run_for(kSecond);
  rig.computers[4].kill_agent();
  give(first_file(), {4});
  ASSERT_TRUE(rig.computers[4].start_agent());
  ASSERT_TRUE(opens_on(0, 2));
  expect_sure(4, 0, publish_and_wait(0, "moved"));
}

TEST_F(Moved, AMoveThatTheRecordNeverMadeLeavesNoTrace) {
  publish_and_wait(0, "first");
  rig.run_for(kSecond);
  isolate(4);
  give(with_forced_move(first_file(), 0, 4), {4});
  EXPECT_FALSE(opens_on(0, 4));
  give(first_file(), {4});
  rig.run_for(30 * kSecond);
  for (Computer& other : rig.computers) {
    if (other.index() != 4) rig.mend(rig.computers[4], other);
  }
  rig.run_for(5 * kSecond);
  ASSERT_TRUE(opens_on(0, 0));
  expect_sure(4, 0, publish_and_wait(0, "second"));
}

TEST_F(Moved, ItRunsOnThroughARecoveryThatHasMissedItsMove) {
  rig.run_for(kSecond);
  isolate(4);
  give(with_move(first_file(), 0, 2), {3});
  ASSERT_TRUE(opens_on(0, 2));
  rig.run_for(3 * kSecond);
  rig.computers[4].agent()->use_record([](RecordService& one) { EXPECT_TRUE(one.recover()); });
  rig.run_for(kSecond);
  for (const std::size_t other : {0, 1, 2, 3}) rig.mend(rig.computers[4], rig.computers[other]);
  rig.run_for(5 * kSecond);
  give(with_move(first_file(), 0, 2), {1});
  const auto has_moved_again = [&] {
    const FleetRecord& record = rig.computers[2].agent()->record().current();
    const RecordedWorker& worker = *record.workers.find(WorkerId{0});
    return record.entry > kLineageSpan && worker.machine == 2 && !record.is_held(worker);
  };
  ASSERT_TRUE(rig.run_until(has_moved_again, 15 * kSecond));
  EXPECT_FALSE(rig.endpoint(0).evicted());
}

TEST_F(Moved, OneOfTwoRivalMovesWins) {
  rig.run_for(kSecond);
  for (const std::size_t machine : {1, 2}) give(with_move(first_file(), 0, machine), {machine});
  const bool opens_on_first = opens_on(0, 1);
  EXPECT_NE(opens_on(0, 2), opens_on_first);
}

TEST_F(Moved, ItWaitsForAnOldHomeThatIsCutOffUnlessItsProcessTakesItOver) {
  rig.run_for(kSecond);
  isolate(0);
  give(with_move(with_move(first_file(), 0, 1), 0, 2), {3});
  EXPECT_FALSE(opens_on(0, 2, 30 * kSecond));
  rig.computers[2].kill_agent();
  rig.computers[2].disk.restore({});
  ASSERT_TRUE(rig.computers[2].start_agent());
  EXPECT_FALSE(opens_on(0, 2));
  const Computer& home = rig.computers[2];
  Mailbox(home.mailbox_files.at(0)->base(), home.view()->header->geometry).header->takes_over = 2;
  EXPECT_TRUE(opens_on(0, 2));
}

TEST_F(Moved, ItsNumberDoesNotFallThoughAllLosePowerAsItStarts) {
  rig.run_for(3 * kSecond);
  give(with_forced_move(first_file(), 0, 2), {3});
  ASSERT_TRUE(opens_on(0, 2));
  power_off({0, 1, 2, 3, 4});
  for (const std::size_t machine : {0, 1, 4}) boot(machine);
  EXPECT_FALSE(opens_on(0, 0, 15 * kSecond));
}

TEST_F(Moved, ItsOldHomeLearnsOfThatFromTheWitnessesWhenItBoots) {
  power_off({0});
  give(with_forced_move(first_file(), 0, 2), {2});
  ASSERT_TRUE(opens_on(0, 2));
  rig.run_for(kSecond);
  power_off({2});
  rig.run_for(2 * kSecond);
  boot(0);
  EXPECT_FALSE(opens_on(0, 0, 15 * kSecond));

  // Nor does a restart behind a cut make it forget.
  isolate(0);
  rig.computers[0].kill_agent();
  ASSERT_TRUE(rig.computers[0].start_agent());
  EXPECT_FALSE(opens_on(0, 0));

  give(with_forced_move(with_move(first_file(), 0, 2), 0, 0), {0});
  EXPECT_FALSE(opens_on(0, 0));
  for (const std::size_t other : {1, 3, 4}) rig.mend(rig.computers[0], rig.computers[other]);
  EXPECT_TRUE(opens_on(0, 0));
}

TEST_F(Moved, AnOldHomeThatIsCutOffDoesNotRestartItOnceItsOwnFileHasTheMove) {
  rig.run_for(kSecond);
  isolate(0);
  give(with_forced_move(first_file(), 0, 2), {0, 2});
  ASSERT_TRUE(opens_on(0, 2));
  EXPECT_FALSE(opens_on(0, 0, 15 * kSecond));
}

TEST_F(Moved, ItsOldHomeGoesByItsOwnFileThoughEveryDiskIsOld) {
  move_and_roll_back(0);
  for (const std::size_t machine : {0, 1, 2, 3, 4}) boot(machine);
  EXPECT_FALSE(opens_on(0, 0));
  EXPECT_TRUE(opens_on(0, 2));
}

TEST_F(Moved, ItsOldHomeGoesByAWitnesssFileThoughEveryDiskIsOld) {
  move_and_roll_back(3);
  for (const std::size_t machine : {0, 1, 3}) boot(machine);
  EXPECT_FALSE(opens_on(0, 0));
  power_off({3});
  rig.computers[0].kill_agent();
  ASSERT_TRUE(rig.computers[0].start_agent());
  EXPECT_FALSE(opens_on(0, 0, 15 * kSecond));
  for (const std::size_t machine : {2, 3, 4}) boot(machine);
  EXPECT_FALSE(opens_on(0, 0, 15 * kSecond));
  EXPECT_TRUE(opens_on(0, 2));
}

using MovedAmongTwo = SavedAmong<2>;

// Two empty disks have founded another history, so m0 cannot take the move from m1's record.
TEST_F(MovedAmongTwo, ItsOldHomeGoesByAPeersWordThoughTheirRecordsDiffer) {
  install(with_move(first_file(), 0, 1));
  ASSERT_TRUE(opens_on(0, 1));
  rig.run_for(2 * kSecond);
  power_off({0, 1});
  rig.computers[0].disk.restore({});
  give(first_file(), {0});
  boot(0);
  ASSERT_TRUE(rig.add_computer(1, first_file()).start_agent());
  rig.run_for(5 * kSecond);
  power_off({2});
  rig.run_for(2 * kSecond);
  boot(1);
  rig.run_for(5 * kSecond);
  ASSERT_NE(metrics(0).record_rivals, 0U);
  EXPECT_FALSE(opens_on(0, 0)) << "its number falls";
}

TEST_F(MovedAmongTwo, ItsOldHomeWithAnOldDiskGoesByTheFileOfAPeerThatHasNoRecord) {
  rig.run_for(3 * kSecond);
  const Disk::Record image = rig.computers[0].disk.backups().back();
  give(with_move(first_file(), 0, 1), {1});
  ASSERT_TRUE(opens_on(0, 1));
  power_off({0, 1});
  rig.computers[0].disk.restore(image);
  rig.computers[1].disk.restore({});
  for (const std::size_t machine : {1, 0}) boot(machine);
  EXPECT_FALSE(opens_on(0, 0, 15 * kSecond)) << "its number falls";
  EXPECT_TRUE(rig.computers[0].serving());
}

using MovedAfterGrowth = SavedAmong<1>;

// That disk makes m0 the only witness again, and an empty clone of m1 knows no better. So it
// decides entries that it must then give up.
TEST_F(MovedAfterGrowth, AMoveOutlastsTheBranchOfTheRecordThatMadeIt) {
  rig.run_for(3 * kSecond);
  const Disk::Record alone = rig.computers[0].disk.backups().back();
  const Fleet grown = with_machines(first_file(), 2);
  give(grown, {0});
  start_added(grown);
  for (int boots = 0; boots < 12; ++boots) {
    rig.run_for(2 * kSecond);
    power_off({1});
    boot(1);
  }
  rig.run_for(2 * kSecond);
  power_off({0, 1});
  rig.computers[0].disk.restore(alone);
  give(with_move(grown, 0, 1), {0});
  boot(0);
  ASSERT_TRUE(rig.add_computer(1, grown).start_agent());
  ASSERT_TRUE(rig.run_until([&] { return rig.computers[0].in_force().worker(0)->moves == 1; },
                            8 * kSecond));
  power_off({2});
  rig.run_for(2 * kSecond);
  boot(1);
  ASSERT_TRUE(rig.run_until([&] { return metrics(0).record_rivals != 0; }, 5 * kSecond));
  recover_on(1);
  EXPECT_TRUE(opens_on(0, 1));
}

TEST_F(Moved, AnUndecidedMoveEvictsNobodyAndEndsWhenItsFileIsTakenBack) {
  rig.run_for(kSecond);
  part({0, 1}, {2, 3, 4});
  rig.run_for(2 * kSecond);
  give(with_move(first_file(), 0, 2), {0, 1});
  rig.run_for(2 * kSecond);
  EXPECT_FALSE(rig.endpoint(0).evicted());
  give(first_file(), {0});
  EXPECT_FALSE(opens_on(0, 0));
  give(first_file(), {1});
  EXPECT_TRUE(opens_on(0, 0, 2 * kSecond));
}

TEST_F(Moved, AnUndecidedMoveLapsesIfItsOnlyFileIsLostWithItsMachine) {
  rig.run_for(kSecond);
  part({0, 1}, {2, 3, 4});
  rig.run_for(2 * kSecond);
  give(with_move(first_file(), 0, 2), {1});
  rig.run_for(2 * kSecond);
  power_off({1});
  EXPECT_FALSE(opens_on(0, 0, 30 * kSecond));
  for (const std::size_t other : {2, 3, 4}) rig.mend(rig.computers[0], rig.computers[other]);
  EXPECT_TRUE(opens_on(0, 0, 12 * kSecond));
}

TEST_F(Moved, ItsOldMessageDoesNotFollowANewOneToAReceiverThatHasMovedToo) {
  rig.computers[0].kill_agent();
  ASSERT_TRUE(rig.send(0, 1, as_bytes("first")));
  const Fleet file = with_forced_move(first_file(), 0, 2);
  install(file);
  ASSERT_TRUE(opens_on(0, 2));
  ASSERT_TRUE(rig.endpoint(0).try_send(1, as_bytes("second"), rig.computers[2].now()));
  rig.workers[0]->ring_if_needed();
  EXPECT_EQ(received_within(kSecond), std::vector<std::string>{"second"});
  install(with_move(file, 1, 3));
  ASSERT_TRUE(opens_on(1, 3));
  ASSERT_TRUE(rig.computers[0].start_agent());
  EXPECT_EQ(received_within(5 * kSecond), std::vector<std::string>{});
}

TEST_F(Moved, ItsOldMessageStillReachesAReceiverThatHasBeenOpenAllAlong) {
  rig.run_for(2 * kSecond);
  rig.computers[1].kill_agent();
  ASSERT_TRUE(rig.send(0, 1, as_bytes("first")));
  rig.workers[0].reset();
  install(with_move(first_file(), 0, 2));
  ASSERT_TRUE(opens_on(0, 2));
  rig.computers[0].pause_agent(true);
  ASSERT_TRUE(rig.computers[1].start_agent());
  rig.run_for(500 * kMillisecond);
  rig.computers[0].pause_agent(false);
  EXPECT_EQ(received_within(5 * kSecond), std::vector<std::string>{"first"});
}

// The receiver's old home is cut off with a message from its neighbour, and both are moved.
TEST_F(Moved, ItsOldMessageDoesNotFollowANewOneToAReceiverThatStartsAgainAtItsOldHome) {
  const Fleet together = with_move(first_file(), 0, 1);
  install(together);
  ASSERT_TRUE(opens_on(0, 1));
  send_from(1, "first");
  EXPECT_EQ(received_within(kSecond), std::vector<std::string>{"first"});
  rig.computers[1].kill_agent();
  send_from(1, "second");
  const Fleet apart = with_move(together, 0, 2);
  install(apart);
  isolate(1);
  give(with_move(apart, 1, 3), {0, 2, 3, 4});
  EXPECT_FALSE(opens_on(0, 2));
  EXPECT_FALSE(opens_on(1, 3));
  ASSERT_TRUE(rig.computers[1].start_agent());
  ASSERT_TRUE(opens_on(1, 1));
  for (const std::size_t other : {0, 2, 3, 4}) rig.mend(rig.computers[1], rig.computers[other]);
  const auto old = std::move(rig.workers[1]);
  ASSERT_TRUE(opens_on(0, 2));
  ASSERT_TRUE(opens_on(1, 3));
  EXPECT_TRUE(old->endpoint().evicted());
  rig.run_for(2 * kSecond);
  send_from(2, "third");
  EXPECT_EQ(received_within(3 * kSecond), std::vector<std::string>{"third"});
}

// The receiver's old home is cut off, knows only of the sender's move, and has kept the queue.
TEST_F(Moved, ItsOldMessageDoesNotFollowANewOneIntoTheKeptQueueOfAReceiverThatWasTakenOver) {
  const Fleet together = with_move(first_file(), 0, 1);
  install(together);
  ASSERT_TRUE(opens_on(0, 1));
  send_from(1, "first");
  EXPECT_EQ(received_within(kSecond), std::vector<std::string>{"first"});
  ASSERT_TRUE(rig.endpoint(1).set_queue_grace(std::chrono::minutes(1)));
  rig.workers[1].reset();
  const Fleet apart = with_move(together, 0, 2);
  install(apart);
  ASSERT_TRUE(rig.run_until([&] { return rig.endpoint(0).evicted(); }, 5 * kSecond));
  rig.run_for(kSecond);
  rig.computers[1].kill_agent();
  send_from(1, "second");  // Its process was paused in that call.
  isolate(1);
  give(with_forced_move(apart, 1, 3), {0, 2, 3, 4});
  ASSERT_TRUE(opens_on(0, 2));
  ASSERT_TRUE(opens_on(1, 3));
  rig.run_for(2 * kSecond);
  send_from(2, "third");
  EXPECT_EQ(received_within(3 * kSecond), std::vector<std::string>{"third"});
  rig.workers[1].reset();
  ASSERT_TRUE(rig.computers[1].start_agent());
  ASSERT_TRUE(opens_on(1, 1));
  EXPECT_EQ(received_within(5 * kSecond), std::vector<std::string>{});
}

TEST_F(Moved, MessagesWaitForItThoughTheirAgentMissedItsEnd) {
  rig.computers[0].kill_agent();
  rig.workers[1].reset();
  install(with_move(first_file(), 1, 2));
  rig.run_for(15 * kSecond);
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.run_for(3 * kSecond);
  ASSERT_TRUE(rig.send(0, 1, as_bytes("patient")));
  rig.run_for(500 * kMillisecond);
  ASSERT_TRUE(opens_on(1, 2));
  EXPECT_EQ(received_within(kSecond), std::vector<std::string>{"patient"});
}

TEST_F(Moved, AMessageLeftOnAMachineThatIsWrittenOffHoldsUpLaterOnesForFiveSecondsAtAnyTimeout) {
  Fleet file = first_file();
  file.settings.delivery_timeout = std::chrono::minutes(10);
  install(file);
  ASSERT_TRUE(rig.send(0, 1, as_bytes("stranded")));
  rig.run_for(kSecond);
  power_off({1});
  rig.run_for(2 * kSecond);
  ASSERT_TRUE(rig.send(0, 1, as_bytes("later")));
  install(without_machine_1(file));
  ASSERT_TRUE(opens_on(1, 2));
  // The old machine may still come back with the true outcome.
  EXPECT_EQ(received_within(2 * kSecond), std::vector<std::string>{});
  EXPECT_EQ(received_within(2500 * kMillisecond), std::vector<std::string>{"later"});
  const std::vector<Outcome> outcomes = rig.endpoint(0).ledger().outcomes();
  ASSERT_FALSE(outcomes.empty());
  EXPECT_EQ(outcomes.front().fate, Fate::unknown);
  EXPECT_EQ(outcomes.front().last.number, 1U);
}

TEST_F(Moved, ItsDeadMachineIsGivenUpAmidStallsOfTheSendersAgentAndShortLives) {
  Fleet file = first_file();
  file.settings.delivery_timeout = std::chrono::minutes(10);
  install(file);
  ASSERT_TRUE(rig.send(0, 1, as_bytes("stranded")));
  rig.run_for(kSecond);
  power_off({1});
  install(without_machine_1(file));
  for (int count = 0; count < 12; ++count) {
    ASSERT_TRUE(opens_on(1, 2));
    rig.run_for(500 * kMillisecond);
    rig.computers[0].pause_agent(true);
    rig.run_for(250 * kMillisecond);
    rig.computers[0].pause_agent(false);
  }
  EXPECT_EQ(rig.endpoint(0).ledger().outcomes().size(), 1U);
}

TEST_F(Moved, ItsSuccessorWaitsForAnOldHomeThatIsPausedWithinTheTimeout) {
  Fleet file = first_file();
  file.settings.delivery_timeout = std::chrono::minutes(10);
  install(file);
  ASSERT_TRUE(rig.send(0, 1, as_bytes("first")));
  rig.run_for(kSecond);
  rig.computers[1].pause_agent(true);
  install(with_forced_move(file, 1, 2));
  const auto old = std::move(rig.workers[1]);
  ASSERT_TRUE(opens_on(1, 2));
  rig.run_for(2 * kSecond);
  ASSERT_TRUE(rig.send(0, 1, as_bytes("second")));
  EXPECT_EQ(received_within(20 * kSecond), std::vector<std::string>{});
  rig.computers[1].pause_agent(false);
  EXPECT_EQ(received_within(5 * kSecond), std::vector<std::string>{"second"});
}

TEST_F(Moved, ItIsNotCalledOutOfReachOnceItsNewHomeIsHeard) {
  power_off({1});
  install(with_forced_move(first_file(), 1, 2));
  rig.run_for(3 * kSecond);
  EXPECT_EQ(rig.workers[0]->queries().presence(1, rig.computers[0].now()).cause,
            Cause::never_started);
}

TEST_F(Moved, ACrashThatItsAgentSeesOnlyWithTheMoveIsNoClose) {
  rig.computers[1].kill_agent();
  rig.workers[1].reset();
  install(with_move(first_file(), 1, 2));
  ASSERT_TRUE(rig.computers[1].start_agent());
  rig.run_for(3 * kSecond);
  EXPECT_EQ(rig.computers[1].view()->permit(1)->load().phase, Phase::crashed);
}

TEST_F(Moved, ItsOldHomeDoesNotDateItsLastRowAsFresh) {
  rig.require_delivery(1, 0);
  const auto age = [&] {
    rig.computers[3].asked_rows.insert(0);
    return ViewReader(*rig.computers[3].view(), nullptr).knows(0, 1, rig.computers[3].now()).age;
  };
  ASSERT_TRUE(rig.run_until([&] { return age() < std::chrono::seconds(1); }, 5 * kSecond));
  install(with_move(first_file(), 0, 2));
  const auto has_arrived = [&] {
    const Latch<Permit>* permit = rig.computers[2].view()->permit(0);
    return permit != nullptr && permit->load().hosted;
  };
  ASSERT_TRUE(rig.run_until(has_arrived, kSecond));
  isolate(2);
  ASSERT_TRUE(opens_on(0, 2));
  const Time moved_at = rig.timeline.now();
  const auto is_too_short = [&] {
    return age().count() < rig.timeline.now() - moved_at - kSecond / 10;
  };
  EXPECT_FALSE(rig.run_until(is_too_short, 5 * kSecond, 100 * kMillisecond));
}

using RunFolders = SavedAmong<1>;

TEST_F(RunFolders, OneThatIsUsedAgainAfterAnotherIsMadeAfresh) {
  Computer& computer = rig.computers[0];
  decltype(computer.mailbox_files) mailboxes;
  std::shared_ptr<Mapping> view;
  std::shared_ptr<Mapping> desks;
  Stamp last = publish_and_wait(0, "first");
  for (const char* text : {"second", "third"}) {
    rig.workers[0].reset();
    computer.stop_agent();
    std::swap(computer.mailbox_files, mailboxes);
    std::swap(computer.view_file, view);
    std::swap(computer.state_file, desks);
    ASSERT_TRUE(computer.start_agent());
    ASSERT_TRUE(opens_on(0, 0));
    const Stamp stamp = publish_and_wait(0, text);
    EXPECT_GT(stamp, std::exchange(last, stamp));
    EXPECT_EQ(as_text(fetch(0, 0).bytes), text);
  }
}

TEST_F(Moved, ARunFolderOutlastsACloneThatWasRefused) {
  Computer& clone = rig.add_computer(0, first_file());
  ASSERT_TRUE(clone.start_agent());
  ASSERT_TRUE(rig.run_until([&] { return clone.agent() == nullptr; }, 10 * kSecond));
  rig.run_for(5 * kSecond);
  const std::shared_ptr<Mapping> view = rig.computers[0].view_file;
  rig.computers[0].kill_agent();
  ASSERT_TRUE(rig.computers[0].start_agent());
  EXPECT_EQ(rig.computers[0].view_file, view);
}

using RefusedClones = SavedAmong<7>;

TEST_F(RefusedClones, DoNotKeepTheOriginalFromStoppingWhileTwoAreAway) {
  Computer& clone = rig.add_computer(6, first_file());
  ASSERT_TRUE(clone.start_agent());
  ASSERT_TRUE(rig.run_until([&] { return clone.agent() == nullptr; }, 10 * kSecond));
  clone.power_off();
  power_off({1, 2});
  rig.run_for(3 * kSecond);
  EXPECT_TRUE(rig.run_until([&] { return is_safe_to_stop(6); }, 10 * kSecond));
}

using ReplacedMachines = SavedAmong<5>;

TEST_F(ReplacedMachines, StopOnTheirReturnThoughAllWhoHeardTheReplacementHaveBooted) {
  const Machines others{1, 2, 3, 4};
  part({0}, others);
  rig.run_for(2 * kSecond);
  Computer& replacement = rig.add_computer(0, first_file());
  part({0}, {replacement.index()});
  ASSERT_TRUE(replacement.start_agent());
  ASSERT_TRUE(opens_on(0, replacement.index()));
  const Stamp saved = publish_and_wait(0, "on the replacement");
  power_off({replacement.index(), 1, 2, 3, 4});
  for (const std::size_t machine : others) boot(machine);
  rig.run_for(5 * kSecond);
  Computer& original = rig.computers[0];
  for (const std::size_t machine : others) rig.mend(original, rig.computers[machine]);
  ASSERT_TRUE(rig.run_until([&] { return original.agent() == nullptr; }, 5 * kSecond));
  ASSERT_TRUE(original.start_agent());
  ASSERT_TRUE(opens_on(0, 0));
  const Stamp last = publish_and_wait(0, "on the original");
  EXPECT_GT(last, saved);
  expect_sure(1, 0, last);
}

}  // namespace
}  // namespace hearsay::sim::moved_workers_test
