// A machine that boots without a majority of the witnesses answers for the machines that it hears.
#include <gtest/gtest.h>

#include <ranges>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::listener_test {
namespace {

// The parameter is the number of machines, each with the worker of its own number. The first 60%,
// which include the witnesses, lose power.
class Listener : public testing::TestWithParam<WorkerId> {
 protected:
  static Fleet with_five_witnesses() {
    Fleet fleet = make_fleet(GetParam(), GetParam());
    fleet.settings.event_resolution = Duration(0);
    for (MachineEntry& machine : fleet.machines) machine.witness = machine.id < 5;
    return fleet;
  }
  void SetUp() override {
    ASSERT_TRUE(rig.boot(20 * kSecond));
    rig.run_for(3 * kSecond);
    for (WorkerId worker = lost; worker < last; ++worker) rig.require_delivery(worker, worker + 1);
    for (WorkerId machine = 0; machine < lost; ++machine) power_off(machine);
    rig.run_for(8 * kSecond);
  }
  void power_off(WorkerId machine) {
    rig.workers[machine].reset();
    rig.computers[machine].power_off();
  }
  void boot(Computer& computer) {
    computer.power_on();
    ASSERT_TRUE(computer.start_agent());
  }
  static ViewReader asker(const Computer& computer) { return {*computer.view(), nullptr}; }
  static Coverage coverage(const Computer& computer) {
    return asker(computer).coverage(computer.now());
  }
  static Silent silent(const Computer& computer) {
    return asker(computer).silent(Duration(kSecond), Silence::life, computer.now());
  }
  bool gets_a_view(const Computer& computer) {
    return rig.run_until([&] { return coverage(computer).reliable_in_view; }, 4 * kSecond);
  }
  [[nodiscard]] bool names(WorkerId subject, WorkerId reader) const {
    const Freshest answer = asker(listener).freshest(subject, {}, listener.now());
    EXPECT_FALSE(answer.coverage.reliable);
    return answer.coverage.reliable_in_view && answer.readers[0].worker == reader &&
           answer.holders[0].stamp == rig.workers[reader]->endpoint().knows(subject);
  }

  const WorkerId lost = GetParam() * 3 / 5;
  const WorkerId last = GetParam() - 1;
  Rig rig{with_five_witnesses()};
  Computer& listener = rig.computers[lost - 1];
};

TEST_P(Listener, ItsFirstUsableAnswerListsJustTheLostMachinesWorkers) {
  boot(listener);
  ASSERT_TRUE(gets_a_view(listener));
  const auto is_wrong = [&] {
    const Silent answer = silent(listener);
    return !answer.coverage.reliable_in_view || answer.coverage.reliable ||
           answer.workers.size() != lost ||
           std::ranges::any_of(answer.workers, [&](const Presence& one) {
             return one.worker >= lost || one.cause != Cause::machine_unheard;
           });
  };
  EXPECT_FALSE(is_wrong() || rig.run_until(is_wrong, 8 * kSecond));
  rig.workers[last].reset();
  rig.run_for(500 * kMillisecond);
  EXPECT_EQ(silent(listener).workers.back().cause, Cause::crashed);
}

TEST_P(Listener, ItLearnsTheClaimsAndRowsFromBeforeItsBoot) {
  const Stamp stamp = rig.endpoint(last).knows(last - 1);
  ASSERT_TRUE(rig.endpoint(last).hold(last - 1, stamp, rig.computers[last].now()));
  rig.workers[last]->ring_if_needed();
  rig.run_for(3 * kSecond);
  boot(listener);
  ASSERT_TRUE(gets_a_view(listener));
  listener.asked_rows.insert(kAskedAboutHolders);
  rig.run_for(kSecond);
  for (WorkerId subject = lost; subject < last; ++subject)
    EXPECT_TRUE(names(subject, subject + 1)) << subject;
  EXPECT_EQ(asker(listener).freshest(last - 1, {}, listener.now()).keepers[0].stamp, stamp);
  for (WorkerId worker = lost; worker <= last; ++worker) listener.asked_rows.insert(worker);
  rig.run_for(kSecond);
  for (WorkerId worker = lost + 1; worker <= last; ++worker) {
    const Claim claim = asker(listener).knows(worker, lost, listener.now());
    EXPECT_EQ(claim.stamp, rig.endpoint(worker).knows(lost)) << worker;
    EXPECT_LT(claim.age, Duration(kSecond)) << worker;
  }
  rig.require_delivery(lost, last);
  EXPECT_TRUE(rig.run_until([&] { return names(lost, last); }, 2 * kSecond));
}

TEST_P(Listener, ItShowsNoEraOpensNoWorkerAndStaysUnheard) {
  boot(listener);
  ASSERT_TRUE(gets_a_view(listener));
  WorkerProcess worker(listener, listener.machine());
  EXPECT_FALSE(rig.run_until([&] { return worker.try_open(); }, 3 * kSecond));
  EXPECT_EQ(listener.view()->header->tenure.load().identity.epoch, 0U);
  for (const Computer& other : rig.computers | std::views::drop(lost)) {
    const MachineStatus seen = asker(other).status(other.now()).machines[listener.machine()];
    EXPECT_FALSE(seen.heard) << other.index();
    EXPECT_EQ(seen.hops, 0) << other.index();
  }
}

TEST_P(Listener, ItHearsBothSidesOfACutAndDoesNotJoinThem) {
  Computer& alone = rig.computers[last];
  for (WorkerId other = lost; other < last; ++other) rig.cut(alone, rig.computers[other]);
  rig.run_for(2 * kSecond);
  boot(listener);
  const auto hears_all = [&] { return coverage(listener).machines_heard == last - lost + 2U; };
  ASSERT_TRUE(rig.run_until(hears_all, GetParam() * kSecond));
  EXPECT_FALSE(rig.run_until([&] { return coverage(alone).machines_heard != 1; }, 3 * kSecond));
  EXPECT_EQ(listener.agent()->metrics().segments_relayed, 0U);
}

TEST_P(Listener, OneThatHearsNobodyHasNoView) {
  boot(listener);
  ASSERT_TRUE(gets_a_view(listener));
  for (const Computer& other : rig.computers) rig.cut(listener, other);
  rig.run_for(800 * kMillisecond);
  EXPECT_FALSE(gets_a_view(listener));
  for (const Computer& other : rig.computers) rig.mend(listener, other);
  ASSERT_TRUE(rig.run_until([&] { return coverage(listener).reliable_in_view; }, 10 * kSecond));
  EXPECT_EQ(silent(listener).workers.size(), lost);
}

TEST_P(Listener, OneThatIsACloneDoesNotDisturbItsOriginal) {
  Computer& clone = rig.add_computer(last, listener.fleet);
  ASSERT_TRUE(clone.start_agent());
  ASSERT_TRUE(gets_a_view(clone));
  const Computer& other = rig.computers[lost];
  const std::uint64_t resyncs = other.agent()->metrics().resyncs;
  ASSERT_TRUE(rig.endpoint(lost).try_send(last, as_bytes("x"), other.now()));
  EXPECT_FALSE(rig.run_until([&] { return silent(other).workers.size() != lost; }, 5 * kSecond));
  EXPECT_EQ(rig.endpoint(last).stats().unread, 1U);
  EXPECT_EQ(other.agent()->metrics().resyncs, resyncs);
}

TEST_P(Listener, ItJoinsOnceTheWitnessesAreBack) {
  boot(listener);
  ASSERT_TRUE(gets_a_view(listener));
  for (WorkerId machine = 0; machine < listener.machine(); ++machine) boot(rig.computers[machine]);
  for (WorkerId worker = 0; worker < lost; ++worker)
    rig.workers[worker] = std::make_unique<WorkerProcess>(rig.computers[worker], worker);
  ASSERT_TRUE(rig.boot());
  rig.require_delivery(listener.machine(), last);
  rig.require_delivery(last, listener.machine());
  const auto is_whole = [&] {
    const Silent answer = silent(listener);
    return answer.coverage.reliable && answer.workers.empty();
  };
  EXPECT_TRUE(rig.run_until(is_whole, 3 * kSecond));
  for (const Computer& one : rig.computers) EXPECT_EQ(one.agent()->metrics().malformed_input, 0U);
}

// A mesh, in which the listener is a witness, and a square.
INSTANTIATE_TEST_SUITE_P(Machines, Listener, testing::Values(9, 40));

TEST(Listeners, ThreeMachinesServeAHundredAndThenLetThemJoin) {
  constexpr std::size_t kAll = 106;
  constexpr std::size_t kRunning = 3;
  constexpr std::size_t kLostWitnesses = 3;
  Fleet fleet = make_fleet(kAll, 1);
  for (MachineEntry& machine : fleet.machines) machine.witness = machine.id < 5;
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot(20 * kSecond));
  rig.run_for(2 * kSecond);
  rig.workers[0].reset();
  const auto lost = rig.computers | std::views::take(kAll - kRunning);
  const auto listeners = lost | std::views::drop(kLostWitnesses);
  const auto boot = [](Computer& computer) {
    computer.power_on();
    ASSERT_TRUE(computer.start_agent());
  };
  const auto coverage = [](const Computer& computer) {
    return ViewReader(*computer.view(), nullptr).coverage(computer.now());
  };
  std::ranges::for_each(lost, &Computer::power_off);
  rig.run_for(3 * kSecond);
  std::ranges::for_each(listeners, boot);
  const auto has_view = [&](const Computer& one) { return coverage(one).reliable_in_view; };
  ASSERT_TRUE(rig.run_until([&] { return std::ranges::all_of(listeners, has_view); }, 4 * kSecond,
                            50 * kMillisecond));

  std::ranges::for_each(lost | std::views::take(kLostWitnesses), boot);
  const auto hears_all = [&](const Computer& one) { return coverage(one).machines_heard == kAll; };
  EXPECT_TRUE(rig.run_until([&] { return std::ranges::all_of(rig.computers, hears_all); },
                            10 * kSecond, 50 * kMillisecond));
}

// The host would take that link for a listener's for ever, and each new one would be refused.
TEST(FormerListener, ClosesALinkThatHadARivalWhenTheEraCame) {
  Rig rig(make_fleet(5, 5));
  ASSERT_TRUE(rig.boot());
  rig.run_for(3 * kSecond);
  Computer& listener = rig.computers[3];
  Computer& host = rig.computers[4];
  rig.workers[3].reset();
  listener.power_off();
  for (const std::size_t other : {0, 1, 2}) rig.cut(listener, rig.computers[other]);
  listener.power_on();
  ASSERT_TRUE(listener.start_agent());
  rig.run_for(8 * kSecond);
  std::vector<LinkId> before = listener.station.links;
  std::erase_if(before,
                [&](LinkId link) { return rig.network.peer_station(link) != &host.station; });
  rig.cut(listener, host);
  rig.run_for(kSecond);
  for (const std::size_t other : {0, 1, 2}) rig.mend(listener, rig.computers[other]);
  rig.workers[3] = std::make_unique<WorkerProcess>(listener, 3);
  ASSERT_TRUE(rig.boot());
  for (const LinkId link : listener.station.links) EXPECT_EQ(std::ranges::count(before, link), 0);
}

}  // namespace
}  // namespace hearsay::sim::listener_test
