// After a recovery a set lists no members, so any machine may have a log's pages.
#include "sim/log_clients_fixture.hpp"

namespace hearsay::sim::recovered_logs_test {
namespace {

class ScatteredLog : public TroubledAmong<7> {
 protected:
  // The other machines are slow to get their copies, so the set stays scattered.
  void SetUp() override {
    TroubledAmong::SetUp();
    saved = save(*author(), 200);
    members = keepers(saved);
    heir = a_machine_outside(members);
    for (std::size_t machine = 0; machine < 7; ++machine)
      files(machine).sync_takes = members.contains(machine) ? 0 : 400 * kMillisecond;
    rig.workers[0].reset();
    install(with_move(first_file(), 0, heir));
    rig.run_for(kSecond);
    recover_on(heir);
    rig.run_for(3 * kSecond);
    ASSERT_TRUE(is_scattered());
  }
  bool is_scattered() {
    return rig.computers[heir].agent()->record().current().workers.find(0)->set.is_scattered();
  }

  Commit saved;
  Machines members;
  std::size_t heir = 0;
};

TEST_F(ScatteredLog, GivesItsPagesWhateverTheHint) {
  const LogAccess access = room(heir);
  LogDesk& desk = access.room.header().desks[0];
  const LogAsk ask{.lease = static_cast<std::uint32_t>(desk.lease.load().number),
                   .serial = 1,
                   .hint = static_cast<MachineId>(heir),
                   .pages = 1,
                   .run = saved.head.runs.back().run,
                   .first = 199};
  desk.places[0].ask.store(ask);
  access.call();
  ASSERT_TRUE(rig.run_until([&] { return desk.places[0].answer.load().ask == ask; }, kSecond));
  EXPECT_EQ(desk.places[0].answer.load().trouble, LogTrouble::none) << "a saved log is called lost";
}

// While one machine is off no change of set begins, which would bring the pages too.
TEST_F(ScatteredLog, TakesItsHeirsCommit) {
  members.insert(heir);
  const std::size_t absent = a_machine_outside(members);
  power_off({absent});
  rig.run_for(2 * kSecond);
  recover_on(heir);
  rig.run_for(kSecond);
  ASSERT_TRUE(opens_on(0, heir));
  LogWriter writer = writer_on(heir, saved.head);
  commit_a_record(writer);
  rig.run_for(2 * kSecond);
  ASSERT_EQ(ring->trouble.load(), LogTrouble::none) << "a saved log is called lost";
  boot(absent);
  EXPECT_TRUE(is_copied_within(0, 60 * kSecond));
}

// The others' word is not theirs.
TEST_F(ScatteredLog, IsOnlyOutOfReachWhileItsKeepersAreAway) {
  ASSERT_TRUE(opens_reader(heir));
  power_off(members);
  const Result<std::size_t> read = read_rest();
  EXPECT_TRUE(!read && read.error().code == Errc::empty) << "a saved log is called lost";
  for (const std::size_t machine : members) boot(machine);
  EXPECT_TRUE(read_rest());
}

}  // namespace
}  // namespace hearsay::sim::recovered_logs_test
