// An agent that must wait for other machines says why.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::waiting_agents_test {
namespace {

bool logs_within(Rig& rig, std::string_view text, Time limit) {
  bool is_logged = false;
  rig.computers[0].on_log = [&](std::string_view line) {
    is_logged |= line.find(text) != std::string_view::npos;
  };
  rig.run_until([&] { return is_logged; }, limit);
  rig.computers[0].on_log = [](std::string_view) {};
  return is_logged;
}

TEST(WaitingAgents, OneOfThreeAmongFiveSaysWhyItCannotSave) {
  Rig rig(make_fleet(5, 1));
  for (std::size_t machine = 0; machine < 3; ++machine)
    ASSERT_TRUE(rig.computers[machine].start_agent());
  EXPECT_TRUE(logs_within(rig, "must start all of its witnesses", 15 * kSecond));
  for (const std::size_t machine : {3, 4}) ASSERT_TRUE(rig.computers[machine].start_agent());
  rig.run_for(10 * kSecond);
  EXPECT_FALSE(logs_within(rig, "must start all of its witnesses", 70 * kSecond));
}

TEST(WaitingAgents, OneThatIsCutOffSaysThatItsNumbersWillRunOut) {
  Rig rig(make_fleet(3, 1));
  rig.computers[0].tuning.epochs.starts_before_renewal = 1;
  ASSERT_TRUE(rig.boot());
  for (const std::size_t other : {1, 2}) rig.cut(rig.computers[0], rig.computers[other]);
  rig.workers[0].reset();
  rig.workers[0] = std::make_unique<WorkerProcess>(rig.computers[0], 0);
  ASSERT_TRUE(rig.boot());
  EXPECT_TRUE(logs_within(rig, "incarnation numbers", 10 * kSecond));
}

}  // namespace
}  // namespace hearsay::sim::waiting_agents_test
