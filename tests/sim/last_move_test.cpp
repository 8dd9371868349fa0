// What `join` does with a worker whose incarnations can count no further move.
#include <gtest/gtest.h>

#include "ipc/applications.hpp"
#include "ipc/desks.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim {
namespace {

class LastMove : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(2 * kSecond);
    ASSERT_TRUE(join(0));
    first_id = entry(0).public_id();
  }

  Result<> join(std::size_t machine) {
    Computer& computer = rig.computers[machine];
    const Desks desks{computer.state_file->base(), computer.view()->header->geometry.state};
    std::optional<Application> application = Application::post(
        desks.header().applications, {ApplicationForm::Wish::take_over, FixedText<64>("rover")},
        computer.now());
    computer.wake_agent();
    std::optional<Result<>> ruling;
    rig.run_until([&] { return ruling || (ruling = application.value().take_ruling()); }, kSecond);
    rig.run_for(100 * kMillisecond);
    return ruling.value();
  }
  void use_up_moves() {
    for (std::size_t move = 1; move <= kMaxMoves; ++move) ASSERT_TRUE(join(move % 2)) << move;
    ASSERT_EQ(entry(1).public_id(), first_id);
  }
  [[nodiscard]] const WorkerEntry& entry(std::size_t machine) const {
    return *rig.computers[machine].in_force().worker("rover");
  }

  Rig rig{make_fleet(3, 3)};
  WorkerId first_id = 0;
};

TEST_F(LastMove, AWorkerThatNeverPublishedGoesOnUnderANewId) {
  use_up_moves();
  ASSERT_TRUE(join(0));
  EXPECT_NE(entry(0).public_id(), first_id);
  WorkerProcess process(rig.computers[0], entry(0).id);
  EXPECT_TRUE(rig.run_until([&] { return process.try_open(); }, kSecond));
}

TEST_F(LastMove, AWorkerWithSavedStateIsRefusedAndStaysAsItWas) {
  {
    WorkerProcess process(rig.computers[0], entry(0).id);
    ASSERT_TRUE(rig.run_until([&] { return process.try_open(); }, kSecond));
    const Stamp version =
        process.endpoint().publish(as_bytes("precious"), rig.computers[0].now()).value();
    ASSERT_TRUE(
        rig.run_until([&] { return process.endpoint().state().is_copied(version); }, 3 * kSecond));
  }
  use_up_moves();
  const Result<> ruling = join(0);
  ASSERT_FALSE(ruling);
  EXPECT_EQ(ruling.error().code, Errc::bad_config);
  EXPECT_NE(ruling.error().detail.find("hearsay fleet retire worker rover"), std::string::npos);
  EXPECT_EQ(entry(0).public_id(), first_id);
  EXPECT_FALSE(entry(0).retired);
}

}  // namespace
}  // namespace hearsay::sim
