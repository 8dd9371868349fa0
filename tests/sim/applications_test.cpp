// An application changes only the worker that it means, and evicts none that is heard.
#include "base/error.hpp"
#include "sim/joined_fixture.hpp"
#include "sim/log_fixture.hpp"

namespace hearsay::sim::applications_test {
namespace {

class Applications : public JoinedAmong<7> {
 protected:
  // For a little over the five seconds that it takes, and only while it may yet succeed.
  Result<> take_over_patiently(std::size_t machine, std::string_view name) {
    for (const Time end = rig.timeline.now() + 5500 * kMillisecond;; rig.run_for(kSecond / 50)) {
      Result<> ruling = apply(machine, {Wish::take_over, FixedText<64>(name)});
      if (ruling || ruling.error().code != Errc::no_agent || rig.timeline.now() >= end)
        return ruling;
    }
  }
};

TEST_F(Applications, ARetirementThatIsAskedForAgainSparesANamesake) {
  ASSERT_TRUE(joins(6, "job"));
  const ApplicationForm form = form_of(Wish::retire, "job", kJoiner);
  close(kJoiner);
  ASSERT_TRUE(apply(6, form));
  ASSERT_TRUE(joins(6, "job"));
  ASSERT_EQ(rig.endpoint(kJoiner + 1).incarnation(), form.incarnation);
  const Stamp saved = publish_and_wait(kJoiner + 1, "precious");
  EXPECT_TRUE(apply(6, form));
  rig.run_for(2 * kSecond);
  EXPECT_FALSE(rig.endpoint(kJoiner + 1).evicted());
  expect_sure(0, kJoiner + 1, saved);
}

TEST_F(Applications, ATakeOverIsRefusedWhileTheWorkerIsHeardRunning) {
  ASSERT_TRUE(joins(6, "job"));
  rig.run_for(kSecond);
  const ApplicationForm form{Wish::take_over, FixedText<64>("job")};
  const Result<> ruling = apply(5, form);
  EXPECT_TRUE(!ruling && ruling.error().code == Errc::name_in_use);
  EXPECT_FALSE(rig.endpoint(kJoiner).evicted());

  // Its machine counts as heard for a second more, which must not end the attempt.
  power_off({6});
  rig.run_for(10 * kMillisecond);
  EXPECT_TRUE(take_over_patiently(5, "job"));
  EXPECT_TRUE(opens_on(kJoiner, 5));
}

// An agent hears the witnesses before it has heard every machine.
TEST_F(Applications, ATakeOverJustAfterItsAgentStartsSparesARunningWorker) {
  ASSERT_TRUE(joins(6, "job"));
  rig.run_for(kSecond);
  rig.computers[5].kill_agent();
  rig.run_for(2 * kSecond);
  isolate(6);
  ASSERT_TRUE(rig.computers[5].start_agent());
  const ApplicationForm form{Wish::take_over, FixedText<64>("job")};
  for (const Time end = rig.computers[5].now() + 700 * kMillisecond; rig.computers[5].now() < end;
       rig.run_for(20 * kMillisecond))
    ASSERT_FALSE(apply(5, form));
  for (std::size_t other = 0; other < 6; ++other) rig.mend(rig.computers[6], rig.computers[other]);
  rig.run_for(3 * kSecond);
  const Result<> ruling = apply(5, form);
  EXPECT_TRUE(!ruling && ruling.error().code == Errc::name_in_use);
  EXPECT_FALSE(rig.endpoint(kJoiner).evicted());
}

TEST_F(Applications, WithoutAWarrantAGroupMovesOnlyWorkersThatJoined) {
  Fleet file = first_file();
  file.access = {.agent_user = "0", .worker_group = "4100"};
  install(file);
  ASSERT_TRUE(joins(6, "job"));
  close(0);
  close(kJoiner);
  rig.run_for(2 * kSecond);
  const Result<> ruling = apply(5, {Wish::join, FixedText<64>("w0")});
  EXPECT_TRUE(!ruling && ruling.error().code == Errc::io);
  EXPECT_EQ(record_of(5).workers.find("w0")->machine, 0);
  EXPECT_TRUE(joins(5, "job"));
}

TEST_F(Applications, WithoutAWarrantAFilesWorkerFailsOverButCannotThenBeRetired) {
  Fleet file = first_file();
  file.access = {.agent_user = "0", .worker_group = "4100"};
  install(file);
  const Stamp saved = publish_and_wait(0, "precious");
  rig.run_for(kSecond);
  power_off({0});
  rig.run_for(10 * kMillisecond);
  Result<> ruling = take_over_patiently(5, "w0");
  ASSERT_TRUE(ruling) << ruling.error().detail;
  ASSERT_TRUE(opens_on(0, 5));
  const ApplicationForm retirement = form_of(Wish::retire, "w0", 0);
  close(0);
  ruling = apply(5, retirement);
  EXPECT_TRUE(!ruling && ruling.error().code == Errc::io);
  rig.run_for(2 * kSecond);
  expect_sure(5, 0, saved);
}

TEST_F(Applications, WithoutAWarrantNoIncarnationDeletesWhatAnotherSaved) {
  Fleet file = first_file();
  file.access = {.agent_user = "0", .worker_group = "4100"};
  install(file);
  ASSERT_TRUE(joins(6, "job"));
  Stamp saved = publish_and_wait(kJoiner, "precious");
  close(kJoiner);
  for (const auto& [machine, publishes] : {std::pair(6, false), {5, false}, {4, true}}) {
    rig.run_for(2 * kSecond);
    ASSERT_TRUE(joins(machine, "job"));
    if (publishes) saved = publish_and_wait(kJoiner, "its own");
    const ApplicationForm retirement = form_of(Wish::retire, "job", kJoiner);
    close(kJoiner);
    rig.run_for(kSecond);
    const Result<> ruling = apply(machine, retirement);
    ASSERT_TRUE(!ruling && ruling.error().code == Errc::io) << machine;
    rig.run_for(2 * kSecond);
    expect_sure(0, kJoiner, saved);
  }
}

TEST_F(Applications, AJoinSparesAWorkerThatRestartedBehindAFreshCut) {
  ASSERT_TRUE(joins(6, "job"));
  close(kJoiner);
  rig.run_for(2 * kSecond);
  isolate(6);
  ASSERT_TRUE(opens_on(kJoiner, 6));
  rig.run_for(100 * kMillisecond);
  EXPECT_FALSE(apply(5, {Wish::join, FixedText<64>("job")}));
  for (std::size_t other = 0; other < 6; ++other) rig.mend(rig.computers[6], rig.computers[other]);
  rig.run_for(3 * kSecond);
  EXPECT_FALSE(rig.endpoint(kJoiner).evicted());
}

TEST_F(Applications, AnIncarnationThatOnlySendsEndsNoDrain) {
  ASSERT_TRUE(apply(6, {Wish::join, FixedText<64>("job"), 0, FixedText<64>("pool")}));
  ASSERT_TRUE(joins(6, "job"));
  ASSERT_TRUE(apply(6, form_of(Wish::leave_group, "job", kJoiner)));
  close(kJoiner);
  rig.workers[kJoiner] = std::make_unique<WorkerProcess>(rig.computers[6], kJoiner);
  rig.workers[kJoiner]->role = Role::only_sends;
  ASSERT_TRUE(rig.run_until([&] { return rig.workers[kJoiner]->try_open(); }, kSecond));
  rig.run_for(2 * kSecond);
  EXPECT_NE(record_of(0).workers.find(kJoiner)->drainer, 0U);
  ASSERT_TRUE(opens_on(kJoiner, 6));
  rig.run_for(2 * kSecond);
  EXPECT_EQ(record_of(0).workers.find(kJoiner)->drainer, 0U);
}

TEST_F(Applications, TheShortestRunEndsADrain) {
  ASSERT_TRUE(apply(6, {Wish::join, FixedText<64>("job"), 0, FixedText<64>("pool")}));
  ASSERT_TRUE(joins(6, "job"));
  // Two, since a review may fall into one.
  for (int runs = 0; runs < 2; ++runs) {
    ASSERT_TRUE(apply(6, form_of(Wish::leave_group, "job", kJoiner)));
    close(kJoiner);
    ASSERT_TRUE(opens_on(kJoiner, 6));
    close(kJoiner);
    rig.run_for(1100 * kMillisecond);
    EXPECT_EQ(record_of(0).workers.find(kJoiner)->drainer, 0U);
    ASSERT_TRUE(opens_on(kJoiner, 6));
  }
}

TEST_F(Applications, WithoutAWarrantARewriteGivesNoRightToRetire) {
  Fleet file = first_file();
  file.access = {.agent_user = "0", .worker_group = "4100"};
  install(file);
  const auto rewrite_and_retire = [&](std::size_t machine, RunId run, bool retires) {
    EXPECT_TRUE(joins(machine, "job"));
    LogAuthor author(*rig.workers[kJoiner], record_of(machine).workers.find(kJoiner)->owner, run);
    author.trim();
    author.append("record");
    author.commit();
    EXPECT_TRUE(is_copied_within(kJoiner, 5 * kSecond));
    const ApplicationForm retirement = form_of(Wish::retire, "job", kJoiner);
    close(kJoiner);
    rig.run_for(15 * kSecond);
    return retires ? apply(machine, retirement) : Result<>();
  };
  ASSERT_TRUE(rewrite_and_retire(6, 1, false));
  for (const auto& [machine, run] : {std::pair(6, 2), {5, 3}}) {
    const Result<> ruling = rewrite_and_retire(machine, run, true);
    ASSERT_TRUE(!ruling && ruling.error().code == Errc::io) << machine;
  }
}

TEST_F(Applications, ASenderThatIsNotYetInForceCanBeAnsweredAndHeld) {
  ASSERT_TRUE(joins(6, "old"));
  retire(6, kJoiner);
  let_columns_rest();
  rig.computers[0].lacks_room_for_names = true;
  ASSERT_TRUE(joins(6, "new"));
  rig.homes[kJoiner] = 6;
  ASSERT_TRUE(rig.send(kJoiner, 0, {}));
  Result<Message> message = fail(Errc::empty);
  ASSERT_TRUE(rig.run_until([&] { return message || (message = rig.receive(0)); }, kSecond));
  const Time now = rig.computers[0].now();
  EXPECT_TRUE(rig.endpoint(0).hold(message->sender, message->stamp, now));
  EXPECT_TRUE(rig.send(0, message->sender, {}));
  EXPECT_FALSE(rig.endpoint(0).hold(kJoiner, message->stamp, now));
  EXPECT_FALSE(rig.send(0, kJoiner, {}));
  rig.computers[0].lacks_room_for_names = false;
  message = fail(Errc::empty);
  EXPECT_TRUE(
      rig.run_until([&] { return message || (message = rig.receive(kJoiner)); }, 5 * kSecond));
}

// All lose power at once, and one witness stays off, so no vote comes back into force.
class BeforeABlackout : public JoinedAmong<7> {
 protected:
  void black_out(const Machines& returning) {
    power_off({0, 1, 2, 3, 4, 5, 6});
    for (const std::size_t machine : returning) boot(machine);
    rig.run_for(5 * kSecond);
  }
  void close_and_retire(const std::string& name) {
    const ApplicationForm form = form_of(Wish::retire, name, kJoiner);
    close(kJoiner);
    rig.run_for(kSecond);
    ASSERT_TRUE(apply(6, form));
  }
};

TEST_F(BeforeABlackout, AConfirmedRetirementLasts) {
  ASSERT_TRUE(joins(6, "job"));
  close_and_retire("job");
  black_out({0, 1, 2, 3, 5});
  EXPECT_TRUE(record_of(5).workers.find(kJoiner)->retired);
}

TEST_F(BeforeABlackout, AConfirmedJoinLasts) {
  rig.run_for(kSecond);
  ASSERT_TRUE(apply(6, {Wish::join, FixedText<64>("job")}));
  black_out({0, 1, 2, 3, 5});
  EXPECT_NE(record_of(5).workers.find("job"), nullptr);
}

TEST_F(BeforeABlackout, AWorkerThatOpenedWithoutARulingRestartsInPlace) {
  make(6, NoChange(), 30 * kMillisecond);  // The first entry after a calm is written at once.
  make(6, AddWorker{{.joined = true, .name = "job", .machine = 6}, true}, 0);
  ASSERT_TRUE(
      rig.run_until([&] { return rig.computers[6].mailbox_files.contains(kJoiner); }, kSecond));
  rig.workers.resize(kJoiner + 1);
  ASSERT_TRUE(opens_on(kJoiner, 6));
  black_out({0, 1, 2, 3, 5, 6});
  ASSERT_NE(record_of(6).workers.find("job"), nullptr);
  EXPECT_TRUE(opens_on(kJoiner, 6));
}

TEST_F(BeforeABlackout, AWorkerThatHasMovedRestartsInPlace) {
  close(0);
  rig.run_for(kSecond);
  ASSERT_TRUE(joins(6, "w0"));
  black_out({0, 1, 2, 3, 5, 6});
  EXPECT_TRUE(opens_on(0, 6));
}

TEST_F(BeforeABlackout, SoDoesOneThatWasReleasedLate) {
  const RecordedWorker& worker = *record_of(6).workers.find("w0");
  EditWorker move{worker.revision, worker.as_listed()};
  move.worker.machine = 6;
  ++move.worker.moves;
  close(0);
  rig.computers[0].kill_agent();
  rig.run_for(2 * kSecond);
  make(6, move);
  make(6, NoChange(), 30 * kMillisecond);
  ASSERT_TRUE(rig.computers[0].start_agent());
  ASSERT_TRUE(opens_on(0, 6));
  black_out({0, 1, 2, 3, 5, 6});
  EXPECT_TRUE(opens_on(0, 6));
}

TEST_F(BeforeABlackout, AndOneWhoseEditWasTheLastChange) {
  close(0);
  rig.run_for(kSecond);
  ASSERT_TRUE(joins(6, "w0"));
  rig.run_for(kSecond);
  const RecordedWorker& worker = *record_of(6).workers.find("w0");
  EditWorker edit{worker.revision, worker.as_listed()};
  edit.worker.optional = true;
  ++edit.worker.edits;
  make(0, edit);
  black_out({0, 1, 2, 3, 5, 6});
  EXPECT_TRUE(opens_on(0, 6));
}

}  // namespace
}  // namespace hearsay::sim::applications_test
