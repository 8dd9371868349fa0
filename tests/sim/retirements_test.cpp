// A retirement deletes only the state that its proposer knew of.
#include "client/public_ids.hpp"
#include "client/view_reader.hpp"
#include "ipc/desks.hpp"
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::retirements_test {
namespace {

// The worker's set is machines 7 to 9, and the witnesses are 0 to 4.
class Retiring : public Saved {
 protected:
  static constexpr WorkerId kWorker = 8;

  static Fleet forgetful_fleet() {
    Fleet fleet = make_fleet(14, 9);
    for (MachineEntry& machine : fleet.machines) machine.witness = machine.id < 5;
    fleet.workers[kWorker].joined = true;
    fleet.settings.state_retention = fleet.settings.remove_after = Duration(5 * kSecond);
    return fleet;
  }
  Retiring() : Saved(forgetful_fleet()) {}
  void SetUp() override {
    Saved::SetUp();
    publish_and_wait(kWorker, "first");
    ASSERT_EQ(keeping(), (std::set<std::size_t>{7, 8, 9}));
  }

  Result<> close_and_retire() {
    const ApplicationForm form{ApplicationForm::Wish::retire,
                               FixedText<64>(home.fleet.workers[kWorker].name),
                               rig.endpoint(kWorker).incarnation()};
    rig.workers[kWorker].reset();
    const Desks desks{home.state_file->base(), home.view()->header->geometry.state};
    const auto application = Application::post(desks.header().applications, form, home.now());
    home.wake_agent();
    std::optional<Result<>> ruling;
    rig.run_until([&] { return ruling || (ruling = application->take_ruling()); }, 2 * kSecond);
    return ruling.value();
  }
  bool is_retired() { return rig.computers[0].view()->is_retired(kWorker); }
  void save_for(Time duration) {
    for (const Time end = rig.timeline.now() + duration; rig.timeline.now() < end;) {
      publish_and_wait(kWorker, "later");
      rig.run_for(500 * kMillisecond);
    }
  }

  Computer& home = rig.computers[kWorker];
};

TEST_F(Retiring, AtACloseDeletesTheState) {
  EXPECT_TRUE(close_and_retire());
  EXPECT_TRUE(rig.run_until([&] { return is_retired() && keeping().empty(); }, 20 * kSecond));
}

TEST_F(Retiring, LeavesNothingThatSpeaksForTheNextOwnerOfTheColumn) {
  ASSERT_TRUE(close_and_retire());
  rig.run_for(kSecond);
  const View view = *rig.computers[0].view();
  view.header->reuses_ids.store(1);
  view.groups[0].owners[kWorker].store({.reuses = 1, .first = first_incarnation_of(1)}, 0);
  Presence presence = ViewReader(view, nullptr).presence(kWorker, rig.computers[0].now());
  make_public(view, presence, view.id_at(kWorker));
  EXPECT_EQ(presence.cause, Cause::machine_unheard);
  EXPECT_EQ(presence.incarnation, 0);
}

TEST_F(Retiring, AfterTheRetentionDoesToo) {
  rig.workers[kWorker].reset();
  EXPECT_TRUE(rig.run_until([&] { return is_retired(); }, 10 * kSecond));
}

TEST_F(Retiring, ThatIsMadeLateTakesNothingThatASuccessorHasSaved) {
  for (const std::size_t witness : {2, 3, 4}) rig.computers[witness].pause_agent(true);
  ASSERT_EQ(close_and_retire().error().code, Errc::no_agent);
  auto successor = std::make_unique<WorkerProcess>(home, kWorker);
  ASSERT_TRUE(rig.run_until([&] { return successor->try_open(); }, kSecond));
  rig.workers[kWorker] = std::move(successor);
  const Stamp second = publish(kWorker, "second");
  const bool was_saved = is_copied_within(kWorker, 300 * kMillisecond);
  for (const std::size_t witness : {2, 3, 4}) rig.computers[witness].pause_agent(false);
  rig.run_for(4 * kSecond);
  EXPECT_TRUE(is_retired() ? !was_saved : fetch(0, kWorker).stamp == second);
}

TEST_F(Retiring, SparesAWorkerThatSavesBehindACut) {
  for (const std::size_t inside : {7, 8, 9}) {
    for (const Computer& other : rig.computers) {
      if (other.index() < 7 || other.index() > 9) rig.cut(rig.computers[inside], other);
    }
  }
  save_for(12 * kSecond);
  EXPECT_FALSE(is_retired());
}

TEST_F(Retiring, SparesAWorkerThatSavesThoughNobodyHearsOfItsLife) {
  for (const Computer& other : rig.computers) {
    if (other.index() != 9 && &other != &home) rig.cut(home, other);
  }
  rig.lose_bulletins(home, rig.computers[9]);
  save_for(12 * kSecond);
  EXPECT_FALSE(is_retired());
}

using DeadMember = SavedAmong<9>;

// The two may have old disks, and the third may only be cut off. A retirement states neither.
TEST_F(DeadMember, HoldsUpASetWhoseOthersHaveBootedUntilItIsWrittenOff) {
  const std::vector<std::size_t> set = keepers_of(0);
  const Stamp saved = fetch(0, 0).stamp;
  power_off({set.begin(), set.end()});
  for (const std::size_t machine : {set[0], set[1]}) boot(machine);
  Fleet file = with_retirements(first_file(), {set[2]}, 0);
  install(file);
  ASSERT_TRUE(opens_on(0, 0, 10 * kSecond));
  expect_not_denied(0, 0, saved);
  const Stamp version = publish(0, "second");
  expect_save_held_up(0, StateObstacle::set_out_of_reach);
  const Impasse impasse = rig.endpoint(0).state().impasse();
  EXPECT_TRUE(std::ranges::equal(impasse.machines(), std::array{set[2]}));

  file.machines[set[2]].written_off = true;
  install(file);
  ASSERT_TRUE(is_copied_within(0, 10 * kSecond));
  expect_sure(set[1], 0, version);
}

using MissedRetirement = SavedAmong<5>;

// Until it hears otherwise, m0 must count on m3. Its advice to write that off need not be followed.
TEST_F(MissedRetirement, HoldsUpNoSaveOnceAnyMachineIsHeardAgain) {
  publish_and_wait(0, "first");
  isolate(0);
  install(with_retirements(first_file(), {3}, 0));
  ASSERT_TRUE(rig.run_until([&] { return is_safe_to_stop(3); }, 20 * kSecond));
  power_off({3});
  rig.computers[0].kill_agent();
  ASSERT_TRUE(rig.computers[0].start_agent());
  const Stamp version = publish(0, "second");
  expect_save_held_up(0, StateObstacle::too_few_witnesses);
  const Impasse impasse = rig.endpoint(0).state().impasse();
  EXPECT_EQ(std::ranges::count(impasse.machines(), 3), 1);

  rig.mend(rig.computers[0], rig.computers[4]);
  ASSERT_TRUE(is_copied_within(0, 10 * kSecond));
  expect_sure(1, 0, version);
}

}  // namespace
}  // namespace hearsay::sim::retirements_test
