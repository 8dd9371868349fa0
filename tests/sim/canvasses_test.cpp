// Exact answers, the reasons for doubts, and how far one machine's trouble reaches.
#include "sim/asking_fixture.hpp"

namespace hearsay::sim {
namespace {

class Canvassing : public Asking {
 protected:
  using Machines = std::vector<MachineId>;

  ExactFreshest ask_exactly(Time patience) {
    const Computer& computer = rig.computers[4];
    const Time asked_at = computer.now() + 1;
    computer.asked_rows.insert(kAskedToCanvass + kSubject);
    const auto poll = [&](bool is_due) {
      return ViewReader(*computer.view(), nullptr)
          .freshest_exact(kSubject, {}, asked_at, is_due, computer.now());
    };
    rig.run_until([&] { return poll(false).has_value(); }, patience);
    return poll(true).value();
  }
  // It is still heard.
  void deafen(std::size_t machine) {
    for (const Computer& other : rig.computers)
      rig.network.path(other.station, rig.computers[machine].station).held = true;
  }
};

TEST_F(Canvassing, AnExactAnswerHasWhatNobodyWasNominatedFor) {
  pass_on(kSubject, {1});
  ASSERT_TRUE(rig.send(kSubject, 2, {}));
  ASSERT_TRUE(rig.send(kSubject, 7, {}));
  rig.run_for(kSecond);
  ASSERT_TRUE(rig.receive(2));
  const ExactFreshest exact = ask_exactly(100 * kMillisecond);
  EXPECT_EQ(exact.unanswered, Machines{});
  EXPECT_EQ(ids_of(exact.answer.readers), (Ids{2, 1}));
  EXPECT_EQ(exact.answer.coverage.doubt, Doubt::none);
}

TEST_F(Canvassing, AnExactAnswerNamesTheMachinesThatAreOffOrLate) {
  cut_power(3);
  rig.run_for(3 * kSecond);
  deafen(2);
  rig.require_delivery(kSubject, 1);
  const ExactFreshest exact = ask_exactly(200 * kMillisecond);
  EXPECT_EQ(exact.unanswered, (Machines{2, 3}));
  EXPECT_EQ(ids_of(exact.answer.readers), Ids{1});
}

TEST_F(Canvassing, OneExactQuestionDoesNotWaitForAnotherThatIsHeldUp) {
  deafen(2);
  EXPECT_EQ(ask_exactly(100 * kMillisecond).unanswered, Machines{2});
  rig.require_delivery(kSubject, 1);
  const ExactFreshest exact = ask_exactly(400 * kMillisecond);
  EXPECT_EQ(exact.unanswered, Machines{2});
  EXPECT_EQ(ids_of(exact.answer.readers), Ids{1});
}

TEST_F(Canvassing, AnExactAnswerHasTheSurvivorsOfHoldersThatAreLostMeanwhile) {
  pass_on(kSubject, {4, 1, 2, 3, 6, 7, 8, 11, 12, 13, 16, 17, 18});
  for (const std::size_t machine : {1, 2, 3}) cut_power(machine);
  const ExactFreshest exact = ask_exactly(5 * kSecond);
  EXPECT_EQ(exact.unanswered, (Machines{1, 2, 3}));
  EXPECT_EQ(ids_of(exact.answer.readers), Ids{4});
}

TEST_F(Canvassing, HoldersThatDoNotStartAfterTheirMachinesBootLeaveNoDoubt) {
  pass_on(kSubject, {3, 1, 2, 4, 6, 7, 9, 11, 12, 14, 16, 17, 19});
  for (const std::size_t machine : {0, 1, 2, 4}) cut_power(machine);
  for (const std::size_t machine : {0, 1, 2, 4}) restore_power(machine);
  rig.run_for(6 * kSecond);
  for (const Freshest& answer : {observe(3), observe(4), ask_exactly(kSecond).answer}) {
    EXPECT_EQ(name(answer.coverage.doubt), "none");
    EXPECT_EQ(ids_of(answer.readers), Ids{3});
  }
}

TEST_F(Canvassing, AMachineThatCannotBeAskedLeavesItsSubjectsInDoubt) {
  Fleet patient = with_resolution(0);
  patient.settings.silence_threshold = Duration(20 * kSecond);
  for (Computer& computer : rig.computers) computer.install(patient);
  pass_on(kSubject, {1});
  change_links(0, &Rig::cut);
  rig.require_delivery(kSubject, 5);
  rig.run_for(6 * kSecond);
  EXPECT_EQ(observe(4).coverage.doubt, Doubt::awaited) << "it lacks the best holder";
}

TEST_F(Canvassing, AMachineThatIsMissingSpoilsNoAnswerAboutAnothersWorker) {
  Fleet patient = with_resolution(0);
  patient.settings.silence_threshold = Duration(20 * kSecond);
  for (Computer& computer : rig.computers) computer.install(patient);
  pass_on(kSubject, {1});
  cut_power(3);
  EXPECT_FALSE(rig.run_until([&] { return !observe(4).coverage.reliable; }, 6 * kSecond));
  EXPECT_EQ(ids_of(observe(4).readers), Ids{1});
}

TEST_F(Canvassing, NorDoesOneWhoseAgentKeepsCrashing) {
  pass_on(kSubject, {1});
  const auto is_spoilt = [&] { return !observe(4).coverage.reliable; };
  for (int round = 0; round < 16; ++round) {
    if (round == 8) crash(kSubject);
    rig.computers[3].kill_agent();
    EXPECT_FALSE(rig.run_until(is_spoilt, 400 * kMillisecond)) << round;
    ASSERT_TRUE(rig.computers[3].start_agent());
    EXPECT_FALSE(rig.run_until(is_spoilt, 120 * kMillisecond)) << round;
  }
}

TEST_F(Canvassing, AnUnreliableAnswerSaysWhy) {
  const Ids readers{1, 2, 3, 4, 6, 7, 8, 9, 11, 12, 13, 14};
  for (const WorkerId reader : readers) rig.require_delivery(kSubject, reader);
  rig.run_for(2 * kSecond);
  EXPECT_EQ(observe(4, {std::span(readers).subspan(1)}).coverage.doubt, Doubt::excluded);
  for (const std::size_t machine : {1, 2, 3}) cut_power(machine);
  rig.run_for(4 * kSecond);
  EXPECT_EQ(observe(4).coverage.doubt, Doubt::minority);
  EXPECT_TRUE(observe(4).coverage.reliable_in_view);
  rig.computers[4].kill_agent();
  rig.run_for(kSecond);
  EXPECT_EQ(observe(4).coverage.doubt, Doubt::own_agent);
}

}  // namespace
}  // namespace hearsay::sim
