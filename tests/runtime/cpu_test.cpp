// What the agent reads of the machine's CPU, and the values that a benchmark may override.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>

#include "agent/cpu_meter.hpp"
#include "agent/tuning_overrides.hpp"
#include "os/cpu_times.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::test {
namespace {

class CpuTimes : public testing::Test {
 protected:
  std::filesystem::path write(const std::string& name, const std::string& text) {
    std::filesystem::path file = folder.path() / name;
    std::filesystem::create_directories(file.parent_path());
    std::ofstream(file) << text;
    return file;
  }

  TempFolder folder;
};

TEST_F(CpuTimes, CountOnlyTheCoresThatTheThreadMayUse) {
  const std::string own = "cpu" + std::to_string(sched_getcpu());
  const auto stat =
      write("stat", "cpu  9 9 9 9 9 9 9 9 0 0\n" + own +
                        " 1 0 1 500 100 0 0 200 0 0\ncpu9999 5 5 5 5 5 5 5 5\nintr 1\n");
  const auto times = os::machine_cpu_times(10 * kSecond, stat);
  ASSERT_TRUE(times);
  EXPECT_EQ(times->cores, 1);
  EXPECT_EQ(times->stolen, 2 * kSecond);
  EXPECT_EQ(times->busy, 2 * kSecond);
}

TEST_F(CpuTimes, AreUnknownWhereTheKernelGivesNothingOrZeros) {
  const std::string own = "cpu" + std::to_string(sched_getcpu());
  EXPECT_FALSE(os::machine_cpu_times(kSecond, folder.path() / "absent"));
  EXPECT_FALSE(os::machine_cpu_times(kSecond, write("stat", "cpu  0\n" + own + " 0 0 0 0\n")));
}

TEST_F(CpuTimes, AreThoseOfEachQuotaAboveTheGroup) {
  write("pod/agent/cpu.max", "max 100000\n");
  EXPECT_TRUE(os::quota_cpu_times(kSecond, folder.path() / "pod/agent").empty());
  write("cpu.max", "400000 100000\n");
  write("pod/cpu.max", "150000 100000\n");
  write("pod/cpu.stat", "usage_usec 7000\nuser_usec 1\nnr_throttled 2\nthrottled_usec 3000\n");
  const auto times = os::quota_cpu_times(kSecond, folder.path() / "pod/agent");
  ASSERT_EQ(times.size(), 2);
  EXPECT_EQ(times[0].cores, 1.5);
  EXPECT_EQ(times[0].busy, 7 * kMillisecond);
  EXPECT_EQ(times[0].stolen, 3 * kMillisecond);
  EXPECT_EQ(times[1].cores, 4);
}

TEST_F(CpuTimes, GiveTheCoresOfTheTightestQuotaAndTheRoomOfTheFullest) {
  write("pod/agent/cpu.max", "50000 100000\n");
  write("pod/cpu.max", "200000 100000\n");
  agent::CpuMeter meter(folder.path() / "pod/agent");
  EXPECT_FALSE(meter.sample(kSecond));
  write("pod/agent/cpu.stat", "usage_usec 10000\nthrottled_usec 0\n");
  write("pod/cpu.stat", "usage_usec 2000000\nthrottled_usec 900000\n");
  const auto sample = meter.sample(2 * kSecond);
  ASSERT_TRUE(sample);
  EXPECT_EQ(sample->cores, 0.5);
  EXPECT_GE(sample->stolen, 0.22);
  EXPECT_DOUBLE_EQ(sample->busy + sample->stolen, 0.5);
}

TEST_F(CpuTimes, AreReadFromControlGroupsOfVersionOneToo) {
  write("cpu.cfs_quota_us", "-1\n");
  write("job/cpu.cfs_quota_us", "50000\n");
  write("job/cpu.cfs_period_us", "100000\n");
  write("job/cpu.stat", "nr_periods 4\nnr_throttled 2\nthrottled_time 3000\n");
  write("job/cpuacct.usage", "7000\n");
  const auto times = os::quota_cpu_times(kSecond, folder.path() / "job");
  ASSERT_EQ(times.size(), 1);
  EXPECT_EQ(times[0].cores, 0.5);
  EXPECT_EQ(times[0].busy, 7000);
  EXPECT_EQ(times[0].stolen, 3000);
}

TEST(TuningOverrides, ReplaceOnlyWhatTheyName) {
  const auto tuning = agent::parse_tuning("largest_cube=100, shortest_slot = 3.2ms,rotate=0");
  ASSERT_TRUE(tuning);
  EXPECT_EQ(tuning->network.shape.largest_cube, 100);
  EXPECT_EQ(tuning->network.pace.shortest_slot, 3200 * kMicrosecond);
  EXPECT_FALSE(tuning->network.routes.rotate);
  EXPECT_EQ(tuning->network.shape.largest_mesh, ShapeTuning().largest_mesh);
}

TEST(TuningOverrides, NameWhatTheyRefuse) {
  for (const char* item : {"slot=1ms", "rotate", "shortest_slot=0", "busy_share=-1", "rotate=no"}) {
    const auto tuning = agent::parse_tuning(item);
    ASSERT_FALSE(tuning) << item;
    EXPECT_THAT(tuning.error().detail, testing::HasSubstr(item));
  }
}

}  // namespace
}  // namespace hearsay::test
