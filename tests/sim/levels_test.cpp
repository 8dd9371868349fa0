// A fleet takes a release with one more level, one machine at a time.
#include "ipc/applications.hpp"
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::levels_test {
namespace {

constexpr Levels kOld{kFirstLevel, kFirstLevel};
constexpr Levels kNew{kFirstLevel, kFirstLevel + 1};
constexpr Levels kAfterNew{kFirstLevel + 1, kFirstLevel + 2};

class Upgrade : public SavedAmong<6, 5, 6> {
 protected:
  Upgrade() {
    for (Computer& computer : rig.computers) computer.tuning.record.levels = kOld;
  }

  void install(std::size_t machine, Levels levels, Time wait = 2 * kSecond) {
    Computer& computer = rig.computers[machine];
    computer.kill_agent();
    computer.tuning.record.levels = levels;
    computer.on_log = [this](std::string_view line) { said += line; };
    computer.on_exit = [this](const auto& failure) { said += failure ? failure->detail : ""; };
    EXPECT_TRUE(computer.start_agent());
    rig.run_for(wait);
  }
  void upgrade_all() {
    for (const Computer& computer : rig.computers) {
      install(computer.index(), kNew);
      rig.require_delivery(0, 5);
    }
  }
  Result<> apply(const ApplicationForm& form) {
    Computer& computer = rig.computers[0];
    const Desks desks{computer.state_file->base(), computer.view()->header->geometry.state};
    const auto application = Application::post(desks.header().applications, form, computer.now());
    computer.wake_agent();
    std::optional<Result<>> ruling;
    rig.run_until([&] { return ruling || (ruling = application.value().take_ruling()); },
                  ApplicationBoard::kLease);
    return ruling.value();
  }
  // As the command does. Says why it is refused, if it is.
  std::string finalize() {
    const ApplicationForm form{.wish = ApplicationForm::Wish::finalize,
                               .began = rig.computers[0].now()};
    Result<> ruling;
    rig.run_until([&] { return (ruling = apply(form)) || ruling.error().code != Errc::no_agent; },
                  5 * kSecond, 20 * kMillisecond);
    rig.run_for(kSecond);
    return ruling ? "" : ruling.error().detail;
  }
  void expect_level(Level level) {
    for (const Computer& computer : rig.computers)
      EXPECT_EQ(metrics(computer.index()).fleet_level, level);
  }

  std::string said;
};

class Founding : public Upgrade {
 protected:
  Founding() {
    for (Computer& computer : rig.computers) computer.tuning.record.levels = kNew;
  }
};

TEST_F(Founding, BeginsAtTheNewestLevel) { expect_level(kNew.newest); }

TEST_F(Founding, TellsAnAgentOfTheReleaseBeforeToUpgrade) {
  install(5, kOld);
  EXPECT_FALSE(rig.computers[5].serving());
  EXPECT_NE(said.find("this agent ends at level 7: upgrade it"), said.npos) << said;
}

TEST_F(Upgrade, EndsOnlyOnceEveryMachineHasTheNewRelease) {
  EXPECT_EQ(finalize(), "");
  upgrade_all();
  install(5, kOld);
  EXPECT_TRUE(finalize().ends_with("first upgrade or retire m5"));
  expect_level(kOld.newest);
  install(5, kNew);
  rig.computers[5].kill_agent();
  rig.run_for(3 * kSecond);
  EXPECT_TRUE(finalize().starts_with("machine m5 is unheard"));
  install(5, kNew);
  EXPECT_EQ(finalize(), "");
  expect_level(kNew.newest);
}

TEST_F(Upgrade, ByTwoLevelsTakesBothOrNeither) {
  constexpr Levels kTwoMore{kFirstLevel, kFirstLevel + 2};
  for (std::size_t machine = 0; machine < 5; ++machine) install(machine, kTwoMore);
  install(5, kNew);
  EXPECT_TRUE(finalize().ends_with("first upgrade or retire m5"));
  expect_level(kOld.newest);
  install(5, kTwoMore);
  EXPECT_EQ(finalize(), "");
  expect_level(kTwoMore.newest);
}

TEST_F(Upgrade, DoesNotEndJustAfterAnAgentHasGoneBack) {
  upgrade_all();
  install(5, kOld, 0);
  EXPECT_TRUE(finalize().ends_with("first upgrade or retire m5"));
  expect_level(kOld.newest);
}

TEST_F(Upgrade, DoesNotEndJustAfterAnAgentHasStopped) {
  upgrade_all();
  rig.computers[5].kill_agent();
  EXPECT_TRUE(finalize().starts_with("machine m5 "));
  install(5, kOld);
  EXPECT_TRUE(rig.computers[5].serving());
}

TEST_F(Upgrade, RefusesTheOldReleaseAfterwardsEvenWithAnEmptyDisk) {
  upgrade_all();
  ASSERT_EQ(finalize(), "");
  for (const bool is_empty : {false, true}) {
    power_off({5});
    if (is_empty) rig.computers[5].disk.restore({});
    rig.computers[5].power_on();
    said.clear();
    install(5, kOld);
    EXPECT_FALSE(rig.computers[5].serving());
    EXPECT_NE(said.find("this agent ends at level 7: upgrade it"), said.npos) << said;
  }
  install(5, kNew);
  expect_level(kNew.newest);
}

TEST_F(Upgrade, OfAWorkerBeforeItsAgentGetsNothingThatItDidNotAskFor) {
  EXPECT_TRUE(apply({ApplicationForm::Wish{99}}).error().detail.starts_with("the agent is older"));
}

TEST_F(Upgrade, RefusesToSkipARelease) {
  install(5, kAfterNew);
  EXPECT_FALSE(rig.computers[5].serving());
  EXPECT_NE(said.find("first upgrade to the release before"), said.npos) << said;
}

}  // namespace
}  // namespace hearsay::sim::levels_test
