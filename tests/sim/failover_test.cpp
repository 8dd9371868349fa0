// A take-over while the old machine runs, in orders that `hearsay-sim --failover` seldom finds.
#include "client/resuming.hpp"
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::failover_test {
namespace {

class WrongGuess : public JoinedAmong<9> {
 protected:
  static constexpr std::size_t kOld = 8;

  void SetUp() override {
    JoinedAmong::SetUp();
    ASSERT_TRUE(joins(kOld, "counter"));
    rig.homes[kJoiner] = kOld;
    saved = publish_and_wait(kJoiner, "1");
    while (members_of(kJoiner).contains(heir)) ++heir;
    ASSERT_LT(heir, kOld);
    // Otherwise their greeting would tell of the move.
    rig.cut(rig.computers[kOld], rig.computers[heir]);
    rig.computers[heir].tuning.record.store_gap = 60 * kSecond;
    restart_agent(heir);
    rig.run_for(5 * kSecond);
    make(0, NoChange());  // The first entry after a calm is written at once.
  }
  // The old machine hears nothing of it, and the old process stays in `rig.workers`.
  void take_over() {
    rig.computers[kOld].station.tamper_with_input = [](std::vector<std::byte>& frame) {
      hide_records(Record::record_tidings, frame);
      hide_records(Record::bulletin, frame);
    };
    const RecordedWorker& worker = *record_of(0).workers.find(kJoiner);
    EditWorker edit{worker.revision, worker.as_listed(), true};
    edit.worker.machine = static_cast<MachineId>(heir);
    ++edit.worker.moves;
    make(0, edit, 30 * kMillisecond);
    for (int left = 2; left > 0; --left) make(0, NoChange(), 30 * kMillisecond);
    successor.emplace(rig.computers[heir], kJoiner);
    ASSERT_TRUE(rig.run_until([&] { return successor->try_open(); }, kSecond));
  }
  void expect_old_worker_fenced() {
    ASSERT_FALSE(rig.endpoint(kJoiner).evicted());
    publish(kJoiner, "2");
    EXPECT_FALSE(is_copied_within(kJoiner, 3 * kSecond)) << "the old worker saves";
  }

  std::size_t heir = 5;  // No witness, and no member of the set.
  Stamp saved;
  std::optional<WorkerProcess> successor;
};

TEST_F(WrongGuess, TheOldWorkerSavesNothingAndIsEvictedOnceItsMachineHears) {
  ASSERT_NO_FATAL_FAILURE(take_over());
  expect_sure(heir, kJoiner, saved);
  expect_old_worker_fenced();
  rig.computers[kOld].station.tamper_with_input = {};
  EXPECT_TRUE(rig.run_until([&] { return rig.endpoint(kJoiner).evicted(); }, 2 * kSecond));
}

TEST_F(WrongGuess, ASureFetchFencesThoughTheNewAgentHasLostTheMoveFromItsRecord) {
  rig.lose_records(Record::segment, &rig.computers[heir]);  // So its change of set seals nobody.
  ASSERT_NO_FATAL_FAILURE(take_over());
  rig.computers[heir].kill_agent();
  rig.network.tamper = {};
  Station& station = rig.computers[heir].station;
  station.tamper_with_input = std::bind_front(hide_records, Record::record_tidings);
  ASSERT_TRUE(rig.computers[heir].start_agent());
  ASSERT_EQ(record_of(heir).workers.find(kJoiner)->machine, kOld);
  if (is_sure(fetch(heir, kJoiner))) expect_old_worker_fenced();

  station.tamper_with_input = {};
  restart_agent(heir);
  rig.run_for(2 * kSecond);
  EXPECT_FALSE(successor->endpoint().evicted());
  EXPECT_TRUE(is_sure(fetch(heir, kJoiner)));
}

}  // namespace
}  // namespace hearsay::sim::failover_test
