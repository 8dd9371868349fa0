// Askers who leave the best holders out.
#include <ctime>

#include "sim/asking_fixture.hpp"

namespace hearsay::sim::exclusions_test {
namespace {

// The subject's machine has twelve workers, and holders elsewhere have the places that
// are saved for other machines.
class Exclusions : public Asking {
 protected:
  static Fleet crowded_fleet() {
    Fleet fleet = make_fleet(kMachines, 12 * kMachines);
    fleet.settings.event_resolution = Duration(0);
    return fleet;
  }
  Exclusions() : Asking(crowded_fleet()) {
    for (Computer& computer : rig.computers) computer.tuning.answers.most_columns_in_full = 0;
  }
  void SetUp() override {
    Asking::SetUp();
    pass_on(kSubject, {1, 2});
    pass_on(kSubject, {5});
  }

  Freshest ask(std::size_t machine, const Ids& excluded) {
    const Computer& computer = rig.computers[machine];
    return ViewReader(*computer.view(), nullptr)
        .freshest(kSubject, {excluded}, computer.now(),
                  [&](AskId id) { computer.asked_rows.insert(id); });
  }
  // Whether answers are reliable within a second, and then stay so with that stamp.
  bool settles_on(Stamp best, std::size_t machine, const Ids& excluded) {
    const auto is_reliable = [&] { return ask(machine, excluded).coverage.reliable; };
    const auto is_not_right = [&] {
      return !is_reliable() || ask(machine, excluded).holders[0].stamp != best;
    };
    return rig.run_until(is_reliable, kSecond, 10 * kMillisecond) &&
           !rig.run_until(is_not_right, 5 * kSecond, 10 * kMillisecond);
  }
  Stamp known_by(WorkerId worker) { return rig.endpoint(worker).knows(kSubject); }
};

TEST_F(Exclusions, LeaveTheNextBest) {
  pass_on(5, {10, 15});
  for (const std::size_t machine : {0, 4}) {
    for (const Ids& excluded : {Ids{5, 10}, Ids{5, 15}, Ids{10, 15}})
      EXPECT_TRUE(settles_on(known_by(5), machine, excluded)) << machine;
  }
}

TEST_F(Exclusions, LeaveAWorseHolderUntilAnotherLearns) {
  pass_on(5, {10});
  EXPECT_TRUE(settles_on(known_by(2), 4, {5, 10}));
  pass_on(5, {15});
  EXPECT_TRUE(settles_on(known_by(5), 4, {5, 10}));
}

TEST_F(Exclusions, OfAllThatHaveAPlaceGiveNoWrongAnswer) {
  const Ids excluded{5, 10, 15, 20, 25, 30, 35, 40};
  pass_on(5, {10, 15, 20, 25, 30, 35, 40, 45});
  rig.run_for(2 * kSecond);
  const auto is_wrong = [&] {
    const Freshest answer = ask(4, excluded);
    return answer.coverage.reliable && answer.holders[0].worker != 45;
  };
  EXPECT_FALSE(rig.run_until(is_wrong, 3 * kSecond, 10 * kMillisecond));
}

TEST_F(Exclusions, ProveNothingOnceTheyAreOld) {
  pass_on(5, {10});
  ASSERT_TRUE(settles_on(known_by(2), 4, {5, 10}));
  rig.run_for(15 * kSecond);
  pass_on(5, {15});
  const Freshest answer = ask(4, {5, 10});
  EXPECT_FALSE(answer.coverage.reliable);
}

Time least_cpu_time_of(const std::function<void()>& work) {
  const auto used = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * kSecond + time.tv_nsec;
  };
  Time least = kEndOfTime;
  for (int tries = 0; tries < 30; ++tries) {
    const Time began = used();
    work();
    least = std::min(least, used() - began);
  }
  return least;
}

// Each producer's three consumers share a machine, so the asker has the place that is saved for a
// second one, and must look for another holder.
TEST(AllSubjects, CostAWorkerLittleMoreThanAnObserver) {
  constexpr WorkerId kHosts = 12;
  constexpr WorkerId kProducers = 360;
  constexpr WorkerId kAsker = 2 * kProducers - 1;
  Fleet fleet = make_fleet(kHosts, 2 * kProducers);
  fleet.settings.agent_memory = 1 << 30;
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  for (WorkerId producer = 0; producer < kProducers; ++producer) {
    for (WorkerId consumer = 0; consumer < 3; ++consumer) {
      const WorkerId row = producer / kHosts % 9 * 3 + consumer;
      ASSERT_TRUE(rig.send(producer, kProducers + row * kHosts + (producer + 1) % kHosts, {}));
    }
  }
  rig.run_for(3 * kSecond);
  const Computer& computer = rig.computer_of(kAsker);
  const auto cost_for = [&](const ViewReader& asker) {
    return least_cpu_time_of([&] { std::ignore = asker.freshest_all({}, computer.now()); });
  };
  cost_for(rig.workers[kAsker]->queries());
  rig.run_for(3 * kSecond);
  EXPECT_LT(cost_for(rig.workers[kAsker]->queries()),
            8 * cost_for(ViewReader(*computer.view(), nullptr)));
}

}  // namespace
}  // namespace hearsay::sim::exclusions_test
