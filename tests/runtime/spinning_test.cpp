// Nothing spins against a quota, or past `agent_cpu`.
#include "agent/spinning.hpp"

#include <sched.h>
#include <sys/mount.h>

#include "ipc/view.hpp"
#include "os/cpu_times.hpp"
#include "os/folders.hpp"
#include "os/mapping.hpp"
#include "os/threads.hpp"
#include "running_fleet.hpp"
#include "watched_thread.hpp"

namespace hearsay::test {
namespace {

using KernelFiles = std::map<std::string, std::string>;

// Runs `body` on a thread that sees these files in place of the control groups, and `membership` as
// its own. So do the threads that it starts. False if it may not have mounts of its own.
bool among_groups(const std::string& membership, const KernelFiles& files,
                  const std::function<void()>& body) {
  bool is_staged = false;
  std::jthread([&] {
    if (unshare(CLONE_NEWNS) != 0 || mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount("", "/sys/fs/cgroup", "tmpfs", 0, nullptr) != 0)
      return;
    const std::filesystem::path root = "/sys/fs/cgroup";
    std::ofstream(root / "membership") << membership;
    for (const auto& [name, text] : files) {
      create_directories((root / name).parent_path());
      std::ofstream(root / name) << text;
    }
    is_staged = mount((root / "membership").c_str(), "/proc/self/cgroup", "", MS_BIND, "") == 0;
    if (is_staged) body();
  }).join();
  return is_staged;
}

const KernelFiles kHalfACore{{"cpu.max", "50000 100000\n"}};

TEST(Quotas, AreFoundInEitherVersionOfControlGroups) {
  const KernelFiles old{{"cpu/pod/cpu.cfs_quota_us", "50000\n"},
                        {"cpu/pod/cpu.cfs_period_us", "100000\n"},
                        {"cpu/pod/one/cpu.cfs_quota_us", "-1\n"},
                        {"cpu/other/cpu.cfs_quota_us", "-1\n"}};
  const KernelFiles container{{"cpu/cpu.cfs_quota_us", "50000\n"},
                              {"cpu/cpu.cfs_period_us", "100000\n"}};
  const KernelFiles unified{{"pod/cpu.max", "50000 100000\n"},
                            {"pod/one/cpu.max", "max 100000\n"},
                            {"other/cpu.max", "max 100000\n"},
                            {"ample/cpu.max", std::to_string(os::core_count()) + "000 1000\n"}};
  const std::vector<std::tuple<std::string, KernelFiles, bool>> cases{
      {"0::/pod/one\n", unified, true},
      {"0::/other\n", unified, false},
      {"0::/ample\n", unified, false},
      {"0::/\n", kHalfACore, true},
      {"3:cpuset:/other\n1:cpu:/pod/one\n0::/\n", old, true},
      {"1:cpuacct,cpu:/pod/one\n", old, true},
      {"3:cpuset:/pod\n1:cpu,cpuacct:/other\n", old, false},
      {"1:cpu,cpuacct:/docker/0123\n", container, true},
      {"0::/" + std::string(5000, 'x') + "\n", unified, false},
      {"", unified, false}};
  for (const auto& [membership, files, is_under] : cases) {
    bool found = false;
    if (!among_groups(membership, files, [&] { found = os::is_under_quota(); }))
      GTEST_SKIP() << "it needs a mount namespace";
    EXPECT_EQ(found, is_under) << membership;
  }
}

TEST(Quotas, KeepAWorkerFromSpinningForAsLongAsTheyLast) {
  const RunningFleet fleet({.machines = 1, .workers = 2});
  const auto asker = fleet.open(0);
  const auto server = fleet.open(1);
  const auto file = os::RunFolder{fleet.run_folder(0)}.mailbox(0);
  const auto memory = must(os::Mapping::open(file, os::Mapping::Access::write, file_size(file)));
  const auto& spins_until = reinterpret_cast<const MailboxHeader*>(memory.data())->spins_until;
  const std::jthread serving([&] {
    while (const auto message = server->receive(kNever)) {
      std::ignore = server->reply(message->id, {}, patiently());
      std::ignore = server->confirm(message->id);
    }
  });
  const auto converse = [&] {
    for (int count = 0; count < 1000; ++count) must(asker->request(1, {}, patiently()));
    return spins_until.load() != 0;
  };
  const bool is_staged = among_groups("0::/\n", kHalfACore, [&] {
    EXPECT_FALSE(converse());
    std::ofstream("/sys/fs/cgroup/cpu.max") << "max 100000\n";
    EXPECT_TRUE(eventually(converse));
  });
  server->stop_receiving();
  if (!is_staged) GTEST_SKIP() << "it needs a mount namespace";
}

TEST(Spinning, OfAnAgentWithItsWorkersNeedsNoQuotaAndNoCap) {
  agent::Spinning spinning(false);
  const auto spins = [&](double quota, std::optional<unsigned> cap) {
    EXPECT_EQ(spinning.review({.cores = quota}, 8, cap), "");
    EXPECT_FALSE(spinning.always());
    return spinning.with_workers();
  };
  EXPECT_FALSE(spins(8, 20));
  EXPECT_TRUE(spins(8, 100));
  EXPECT_FALSE(spins(4, std::nullopt));
  EXPECT_TRUE(spins(8, std::nullopt));
}

// An agent that is told to spin never sleeps, unless that is overruled.
void expect_overruled(const Settings& settings, std::string_view reason) {
  const RunningFleet fleet({.machines = 1, .workers = 1, .settings = settings},
                           RunningFleet::Start::none);
  std::atomic<pid_t> loop = 0;
  const auto log = [&](LogLevel, std::string_view line) {
    if (line.find(reason) != std::string_view::npos) loop = gettid();
  };
  const auto agent =
      must(Agent::start({.fleet = fleet.file(), .machine = "m0", .log = log, .spin = true}));
  ASSERT_TRUE(eventually([&] { return loop != 0; }));
  const long before = sleeps_of(loop);
  EXPECT_TRUE(eventually([&] { return sleeps_of(loop) > before + 20; }));
}

TEST(Spinning, ThatIsAskedForGivesWayToTheCap) { expect_overruled({.agent_cpu = 20}, "agent_cpu"); }

TEST(Spinning, ThatIsAskedForGivesWayToAQuota) {
  if (!among_groups("0::/\n", kHalfACore, [] { expect_overruled({}, "quota"); }))
    GTEST_SKIP() << "it needs a mount namespace";
}

}  // namespace
}  // namespace hearsay::test
