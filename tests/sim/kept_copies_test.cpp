// A copy is freed only on evidence, and a machine vouches only for the worker that it is asked
// about.
#include "protocol/common/memory_plan.hpp"
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::kept_copies_test {
namespace {

class KeptCopies : public JoinedAmong<9> {
 protected:
  // The machine boots with nothing but that copy, of which the record has never heard.
  Stamp plant(std::size_t machine, WorkerId column, Owner owner) {
    const Stamp stamp{rig.endpoint(0).incarnation() - 1, 7};
    const Bytes state = as_bytes("precious");
    Buffer blocks;
    put_copy(blocks, first_file().id, CopyLabel::of(column, stamp, false, state, owner), state);
    auto block = std::make_shared<std::array<std::byte, kCopyBlockBytes>>();
    std::ranges::copy(blocks.bytes(), block->begin());
    power_off({machine});
    rig.computers[machine].disk.copies.replace({block});
    boot(machine);
    rig.run_for(5 * kSecond);
    return stamp;
  }
};

TEST_F(KeptCopies, AMemberWhoseRecordLacksTheOwnerDoesNotVouchForIt) {
  const std::size_t behind = 7;
  rig.computers[behind].tuning.record.store_gap = 2 * kSecond;
  restart_agent(behind);
  ASSERT_TRUE(joins(8, "old"));
  retire(8, kJoiner);
  let_columns_rest();
  make(8, NoChange(), 100 * kMillisecond);  // The first entry after a calm is written at once.
  ASSERT_TRUE(joins(8, "new"));
  const Stamp saved = publish_and_wait(kJoiner, "precious");
  Machines others = members_of(kJoiner);
  ASSERT_EQ(others.erase(behind), 1U);
  const std::size_t asker = a_machine_outside(members_of(kJoiner));

  for (const std::size_t machine : others) rig.computers[machine].kill_agent();
  rig.computers[behind].kill_agent();
  rig.lose_records(Record::record_tidings);
  ASSERT_TRUE(rig.computers[behind].start_agent());
  rig.run_for(500 * kMillisecond);
  ASSERT_EQ(record_of(behind).workers.find(kJoiner)->name, "old");
  rig.timeline.after(kSecond, [&] {
    rig.network.tamper = {};
    restart_agent(behind);
  });
  expect_not_denied(asker, kJoiner, saved);

  rig.run_for(3 * kSecond);
  for (const std::size_t machine : others) ASSERT_TRUE(rig.computers[machine].start_agent());
  rig.run_for(5 * kSecond);
  expect_sure(asker, kJoiner, saved);
}

TEST_F(KeptCopies, OneWhoseOwnerTheRecordLacksStays) {
  const Stamp stamp = plant(7, 0, 12345);
  EXPECT_TRUE(has_synced(rig.computers[7], 0, stamp));
  EXPECT_EQ(metrics(7).copies_unclaimed, 1U);
  expect_sure(7, 0, {});
}

TEST_F(KeptCopies, AnOperatorDiscardsThoseThatAreUnclaimedAndNoOthers) {
  plant(7, 0, 12345);
  ASSERT_TRUE(joins(7, "job"));
  const Stamp saved = publish_and_wait(kJoiner, "precious");
  const ApplicationForm form{Wish::discard};
  EXPECT_EQ(apply(7, form).error().code, Errc::no_agent) << "it is still on the disk";
  rig.run_for(100 * kMillisecond);
  ASSERT_TRUE(apply(7, form));
  power_off({7});
  EXPECT_TRUE(has_synced(rig.computers[7], kJoiner, saved));
  boot(7);
  rig.run_for(kSecond);
  EXPECT_EQ(metrics(7).copies_unclaimed, 0U);
}

TEST_F(KeptCopies, NoneIsDiscardedWithoutAWarrantOrByARecordThatMayBeBehind) {
  power_off({1, 2, 3});
  plant(7, 0, 12345);
  EXPECT_EQ(apply(7, {Wish::discard}).error().code, Errc::no_agent);
  for (const std::size_t witness : {1, 2, 3}) boot(witness);
  Fleet file = first_file();
  file.access = {.agent_user = "0", .worker_group = "4100"};
  install(file);
  rig.run_for(5 * kSecond);
  EXPECT_EQ(apply(7, {Wish::discard}).error().code, Errc::io);
  rig.run_for(kSecond);
  EXPECT_EQ(metrics(7).copies_unclaimed, 1U);
}

TEST_F(KeptCopies, OneOfAWorkerWithNoSetStays) {
  const Stamp stamp = plant(7, 0, owner_of(first_file().workers[0]));
  EXPECT_TRUE(has_synced(rig.computers[7], 0, stamp));
}

TEST_F(KeptCopies, OneWithNoOwnerIsNotAJoinersAndOutlastsIt) {
  const Stamp stamp = plant(7, kJoiner, kAnyOwner);
  ASSERT_TRUE(joins(7, "stranger"));
  const WorkerId column = record_of(7).workers.find("stranger")->id;
  expect_sure(7, column, {});
  retire(7, column);
  EXPECT_TRUE(has_synced(rig.computers[7], kJoiner, stamp));
}

TEST_F(KeptCopies, OneWithNoOwnerWhoseIdNobodyHasIsCountedAndCanBeDiscarded) {
  const Stamp stamp = plant(7, kJoiner, kAnyOwner);
  EXPECT_EQ(metrics(7).copies_unclaimed, 1U);
  std::ignore = apply(7, {Wish::discard});
  rig.run_for(kSecond);
  EXPECT_FALSE(has_synced(rig.computers[7], kJoiner, stamp));
  EXPECT_EQ(metrics(7).copies_unclaimed, 0U);
}

TEST_F(KeptCopies, OneWhoseColumnWasReusedWhileItsMachineWasOffGoes) {
  ASSERT_TRUE(joins(8, "old"));
  const Stamp saved = publish_and_wait(kJoiner, "void");
  power_off({8});
  rig.run_for(3 * kSecond);
  retire(0, kJoiner);
  let_columns_rest();
  ASSERT_TRUE(joins(6, "new"));
  ASSERT_EQ(record_of(6).workers.find("new")->id, kJoiner);
  ASSERT_TRUE(has_synced(rig.computers[8], kJoiner, saved));
  boot(8);
  rig.run_for(3 * kSecond);
  EXPECT_FALSE(has_synced(rig.computers[8], kJoiner, saved));
}

TEST_F(KeptCopies, ANewMemberKeepsTheFirstVersionUntilTheLastHasCome) {
  for (std::size_t life = 0; life < kKeptIncarnations; ++life) {
    ASSERT_TRUE(opens_on(0, 0));
    publish_and_wait(0, text_of(life, kLargest));
  }
  const Machines members = members_of(0);
  for (const std::size_t member : members) {
    for (const Computer& other : rig.computers) {
      if (!members.contains(other.index()))
        rig.network.path(rig.computers[member].station, other.station).throttle = 25'000;
    }
  }
  power_off({*members.rbegin()});
  publish(0, text_of(9, kLargest));
  EXPECT_TRUE(is_copied_within(0, 30 * kSecond));
}

TEST_F(KeptCopies, ARetiredMachineKeepsNoneForItsOwnWorkerOnceItIsSaved) {
  ASSERT_TRUE(joins(8, "job"));
  const Stamp saved = publish_and_wait(kJoiner, "precious");
  close(kJoiner);
  make(0, retirement_of(*record_of(0).machines.find(MachineId{8})), 6 * kSecond);
  EXPECT_EQ(metrics(8).copies_kept, 0U);
  expect_sure(0, kJoiner, saved);
}

using WholeSets = SavedAmong<14, 5, 9>;

TEST_F(WholeSets, AreNotSealedByARestartJustAfterTheWitnessesAreLost) {
  ASSERT_EQ(keepers_of(8).size(), 3U);
  ASSERT_EQ(keeping(), (Machines{7, 8, 9}));
  part({0, 1, 2, 3, 4}, {5, 6, 7, 8, 9, 10, 11, 12, 13});
  rig.computers[9].ask_agent_to_stop();
  ASSERT_TRUE(rig.run_until([&] { return rig.computers[9].agent() == nullptr; }, 3 * kSecond));
  ASSERT_TRUE(rig.computers[9].start_agent());
  rig.run_for(3 * kSecond);
  expect_sure(7, 8, publish_and_wait(8, "next"));
}

// Five machines that are full of workers, at the least `agent_memory` that holds those.
class FullIndex : public Saved {
 protected:
  static constexpr WorkerId kWorkers = 200;

  FullIndex() : Saved(file()) {}
  static Fleet file() {
    Fleet fleet = make_fleet(5, kWorkers);
    fleet.settings.max_message_bytes = 1024;
    fleet.settings.agent_memory = 16 << 20;
    const auto fits = [&] {
      const auto plan = plan_memory(fleet, 0, nullptr);
      return plan && plan->geometry.state.has_buffers;
    };
    while (!fits()) fleet.settings.agent_memory += 256 << 10;
    return fleet;
  }
};

TEST_F(FullIndex, StillTakesTheCopiesOfTwoLostMachines) {
  for (std::size_t life = 0; life < kKeptIncarnations; ++life) {
    for (WorkerId q = 0; q < kWorkers; ++q) {
      rig.workers[q].reset();
      rig.workers[q] = std::make_unique<WorkerProcess>(rig.computer_of(q), q);
      ASSERT_TRUE(rig.run_until([&] { return rig.workers[q]->try_open(); }, kSecond));
      publish(q, "x");
    }
    rig.run_for(kSecond);
  }
  for (const std::size_t machine : {3, 4}) cut_power(machine);
  rig.run_for(5 * kSecond);
  for (WorkerId q = 0; q < kWorkers; ++q) ASSERT_EQ(fetch(0, q).copies, 3) << "w" << q;
}

using UnsavedAndUnreadable = SavedAmong<3, 3, 6>;

TEST_F(UnsavedAndUnreadable, AVersionStaysUntilTheSavedOneIsSyncedInItsPlace) {
  constexpr WorkerId kWorker = 3;  // Late enough that no scrub brings it into a cache.
  publish_all();
  const Stamp saved = publish_and_wait(kWorker, "saved");
  rig.computers[2].kill_agent();
  const Stamp unsaved = publish(kWorker, "unsaved");
  rig.run_for(kSecond);
  ASSERT_TRUE(has_synced(rig.computers[1], kWorker, unsaved));
  replace_disk(0);
  boot(0);
  rig.computers[1].kill_agent();
  for (const std::size_t machine : {1, 2}) {
    ASSERT_TRUE(rig.computers[machine].start_agent());
    ASSERT_TRUE(rig.run_until([&] { return metrics(machine).copies_kept == 6; }, 5 * kSecond,
                              10 * kMicrosecond));
    rig.computers[machine].disk.copies.unreadable = 1;
    rig.run_for(8 * kSecond);
  }
  EXPECT_TRUE(has_synced(rig.computers[1], kWorker, saved));
  for (const std::size_t machine : {1, 2}) rig.computers[machine].disk.copies.unreadable = 0;
  rig.run_for(8 * kSecond);
  const State state = fetch(0, kWorker);
  EXPECT_GE(state.stamp, saved);
  EXPECT_TRUE(state.copies == 3 && !state.out_of_reach);
}

}  // namespace
}  // namespace hearsay::sim::kept_copies_test
