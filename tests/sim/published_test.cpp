// `publish`, and fetches of what was published.
#include <numeric>

#include "protocol/common/memory_plan.hpp"
#include "sim/published_fixture.hpp"

namespace hearsay::sim::published_test {
namespace {

TEST_F(Published, EveryMachineFetchesTheVersionJustPublished) {
  for (const std::size_t bytes : {std::size_t{0}, std::size_t{1}, std::size_t{4096}, kLargest}) {
    for (std::size_t machine = 0; machine < kMachines; ++machine) {
      const std::string text = text_of(machine, bytes);
      const Stamp stamp = publish(0, text);
      const State state = fetch(machine, 0);
      EXPECT_EQ(state.stamp, stamp);
      EXPECT_EQ(as_text(state.bytes), text);
      EXPECT_EQ(state.source, 0);
    }
  }
  EXPECT_EQ(rig.endpoint(0).publish(as_bytes(text_of(0, kLargest + 1)), 0).error().code,
            Errc::too_large);
  EXPECT_EQ(require_version(fetch(2, 1)).error().code, Errc::empty);
}

TEST_F(Published, AFetchWaitsForLinksThatAreOnlyBeingDialledAgain) {
  const std::size_t asker = 1;
  const Stamp stamp = publish(0, "state");
  const auto links = rig.computers[asker].station.links;
  for (const LinkId link : links) rig.network.reset(link);
  EXPECT_EQ(fetch(asker, 0).stamp, stamp);
}

TEST_F(Published, TheCopiesAreInThreeZonesAndSurviveTheLossOfTwo) {
  const Stamp stamp = publish_and_wait(0, "precious");
  const std::set<std::size_t> machines = keeping();
  std::set<std::size_t> zones;
  for (const std::size_t machine : machines) zones.insert(machine / 2);
  ASSERT_EQ(machines.size(), 3);
  EXPECT_EQ(zones.size(), 3);
  EXPECT_TRUE(machines.contains(0));
  cut_power(0);
  cut_power(*machines.rbegin());
  const State state = fetch(a_machine_outside(machines), 0);
  EXPECT_EQ(state.stamp, stamp);
  EXPECT_EQ(as_text(state.bytes), "precious");
  EXPECT_FALSE(state.newer.known());
}

TEST_F(Published, LostCopiesAreMadeAgainUntilTheFirstThreeMachinesAreAllGone) {
  const Stamp stamp = publish_and_wait(0, "precious");
  const std::set<std::size_t> first = keeping();
  for (const std::size_t machine : first) {
    cut_power(machine);
    EXPECT_TRUE(rig.run_until([&] { return keeping().size() == 3; }, 2 * kSecond));
    // Time for the record to replace a witness.
    rig.run_for(70 * kSecond);
  }
  rig.run_for(500 * kMillisecond);
  const State state = fetch(a_machine_outside(first), 0);
  EXPECT_EQ(state.stamp, stamp);
  EXPECT_EQ(state.copies, 3);

  // They move back, and those that stood in drop theirs.
  for (const std::size_t machine : first) rig.computers[machine].power_on();
  for (const std::size_t machine : first) ASSERT_TRUE(rig.computers[machine].start_agent());
  EXPECT_TRUE(rig.run_until([&] { return keeping() == first; }, 5 * kSecond));
  EXPECT_EQ(fetch(0, 0).stamp, stamp);
}

TEST_F(Published, CopiesOutrunThreeQuickDeathsThoughTheWitnessesDoNot) {
  const Stamp stamp = publish_and_wait(0, "precious");
  const std::set<std::size_t> first = keeping();
  for (const std::size_t machine : first) {
    ASSERT_TRUE(rig.run_until([&] { return keeping().size() == 3; }, 2 * kSecond));
    cut_power(machine);
  }
  rig.run_for(500 * kMillisecond);
  const State state = fetch(a_machine_outside(first), 0);
  EXPECT_EQ(state.stamp, stamp);
  EXPECT_EQ(state.obstacle, StateObstacle::too_few_witnesses);
}

TEST_F(Published, ACutOffPublisherIsNotToldThatItsCopiesExist) {
  const Stamp old = publish_and_wait(0, "old");
  isolate(0);
  publish(0, "new");
  EXPECT_FALSE(is_copied_within(0, 5 * kSecond));
  EXPECT_EQ(fetch(3, 0).stamp, old);
}

TEST_F(Published, AVersionThatItsUsualKeepersMissedIsFoundOnTheirStandIns) {
  publish_and_wait(0, "old");
  const std::set<std::size_t> machines = keeping();
  const std::size_t asker = a_machine_outside(machines);
  for (const std::size_t machine : machines) {
    if (machine != 0) rig.computers[machine].kill_agent();
  }
  const Stamp newer = publish(0, "new");
  rig.run_for(300 * kMillisecond);
  cut_power(0);
  EXPECT_EQ(fetch(asker, 0).stamp, newer);

  for (const std::size_t machine : machines) {
    ASSERT_TRUE(machine == 0 || rig.computers[machine].start_agent());
  }
  ASSERT_TRUE(rig.run_until([&] { return rig.computers[*machines.rbegin()].serving(); }, kSecond));
  EXPECT_EQ(fetch(*machines.rbegin(), 0).stamp, newer);
}

TEST_F(Published, CopiesAndOpenFetchesOutliveEveryAgent) {
  const std::string text = text_of(1, kLargest);
  publish_and_wait(0, text);
  rig.workers[0].reset();
  FetchProcess process(rig.computers[1], std::array<WorkerId, 1>{0});
  EXPECT_FALSE(process.poll());
  for (Computer& computer : rig.computers) computer.kill_agent();
  for (Computer& computer : rig.computers) ASSERT_TRUE(computer.start_agent());
  EXPECT_EQ(as_text(drain(process).at(0).bytes), text);
}

TEST_F(Published, AVersionIsKeptIfItsPublisherDiesAtOnceWhileTheAgentIsDown) {
  rig.computers[0].kill_agent();
  const Stamp stamp = publish(0, "last words");
  rig.workers[0].reset();
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.run_for(kSecond);
  EXPECT_EQ(fetch(3, 0).stamp, stamp);
}

TEST_F(Published, TheLastVersionsOfFourIncarnationsAreKept) {
  std::vector<Stamp> stamps;
  for (int life = 0; life < 5; ++life) {
    publish(0, "early");
    stamps.push_back(publish_and_wait(0, "life " + std::to_string(life)));
    rig.workers[0].reset();
    rig.workers[0] = std::make_unique<WorkerProcess>(rig.computers[0], 0);
    ASSERT_TRUE(rig.boot());
  }
  cut_power(0);
  EXPECT_EQ(fetch(3, 0).stamp, stamps.back());
  EXPECT_FALSE(fetch(3, 0, stamps[0].incarnation).stamp.known());
  for (int life = 1; life < 5; ++life)
    EXPECT_EQ(as_text(fetch(3, 0, stamps[life].incarnation).bytes), "life " + std::to_string(life));
}

TEST_F(Published, ASnapshotHasEachWorkerOnceWhateverTheSizes) {
  std::vector<WorkerId> all(rig.workers.size());
  std::iota(all.begin(), all.end(), 0);
  const auto size_of = [](WorkerId q) { return kLargest >> q % 7; };
  for (const WorkerId q : all) publish(q, text_of(q, size_of(q)));
  // No claim has told the asker of any size yet.
  FetchProcess process(rig.computers[2], all);
  std::set<WorkerId> seen;
  for (const State& state : drain(process)) {
    EXPECT_TRUE(seen.insert(state.worker).second);
    EXPECT_EQ(as_text(state.bytes), text_of(state.worker, size_of(state.worker)));
  }
  EXPECT_EQ(seen.size(), all.size());
}

TEST_F(Published, AFastPublisherSendsOneVersionEachRoundTrip) {
  for (int count = 0; count < 1000; ++count) {
    publish(0, text_of(count, 1000));
    rig.run_for(10 * kMicrosecond);
  }
  ASSERT_TRUE(is_copied_within(0, kSecond));
  EXPECT_LT(rig.computers[0].agent()->metrics().copies_sent, 200);
}

class LeastMemory : public Published {
 protected:
  static Fleet fleet() {
    Fleet fleet = zoned_fleet();
    for (Fleet less = fleet; mailboxes_for(less, 0, 3) != Mailboxes::bare;
         less.settings.agent_memory -= 64 << 10)
      fleet = less;
    return fleet;
  }
  LeastMemory() : Published(fleet()) {}
};

TEST_F(LeastMemory, EarlierIncarnationsGiveWayToEveryWorkersNewestVersion) {
  for (std::size_t life = 0; life < 4; ++life) {
    for (WorkerId q = 0; q < static_cast<WorkerId>(rig.workers.size()); ++q) {
      rig.workers[q].reset();
      rig.workers[q] = std::make_unique<WorkerProcess>(rig.computer_of(q), q);
      ASSERT_TRUE(rig.boot());
      publish_and_wait(q, text_of(life + q, kLargest));
    }
  }
  cut_power(0);
  cut_power(3);
  for (WorkerId q = 0; q < static_cast<WorkerId>(rig.workers.size()); ++q)
    EXPECT_EQ(as_text(fetch(1, q).bytes), text_of(3 + q, kLargest));
}

}  // namespace
}  // namespace hearsay::sim::published_test
