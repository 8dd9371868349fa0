// File systems that are too small or fill up, and queues that have spilled to disk.
#include <sys/stat.h>

#include <fstream>
#include <regex>

#include "driver/small_disk.hpp"
#include "scenario.hpp"

namespace hearsay::chaos {
namespace {

namespace fs = std::filesystem;

// Each test runs in a child with its own mounts, and a small file system on the run folder.
class SmallFileSystem : public testing::Test {
 protected:
  void SetUp() override {
    fs::create_directories(run_);
    if (Process([&] { return mount_run_folder(kMiB) ? 0 : 1; }).wait() != 0) {
      GTEST_SKIP() << "this host does not allow a mount in a user namespace";
    }
  }

  bool mount_run_folder(std::uint64_t bytes) {
    return enter_private_mounts() && mount_small_disk(run_, bytes);
  }

  void expect_clear_refusal(const Error& error) {
    EXPECT_EQ(name(error.code), name(Errc::io)) << error.message();
    EXPECT_NE(error.detail.find(run_), std::string::npos) << error.detail;
    EXPECT_TRUE(std::regex_search(error.detail, std::regex("[0-9] ?(bytes|[KMG]iB)")))
        << error.detail;
  }

  void fill() const {
    std::ofstream filler(run_ / "filler");
    for (const std::string page(4096, 'x'); filler << page;) continue;
  }
  void add_workers(std::size_t count) {
    files_.edit([&](Fleet& fleet) {
      for (; count > 0; --count) {
        const auto id = static_cast<WorkerId>(fleet.workers.size());
        fleet.workers.push_back({.id = id, .name = fmt::format("w{}", id)});
      }
    });
  }
  // Returns once the agent has taken that up. No worker makes a call meanwhile.
  void set_worker_memory(std::uint64_t bytes) {
    const auto observer = must(Observer::open({files_.file(), "m0"}));
    const std::uint64_t reloads = observer->status().metric("fleet_reloads");
    files_.edit([&](Fleet& fleet) { fleet.settings.worker_memory = bytes; });
    ASSERT_TRUE(
        test::eventually([&] { return observer->status().metric("fleet_reloads") > reloads; }));
  }

  test::TempFleet files_{{.workers = 3, .run_dir = "run"}};
  fs::path run_ = files_.fleet().run_dir;
};

// iceoryx 2287
TEST_F(SmallFileSystem, SharedMemoryThatIsTooSmallIsRefusedWithThePathAndTheBytes) {
  for (const std::uint64_t bytes : {kMiB / 256, kMiB / 4, 2 * kMiB, 12 * kMiB}) {
    EXPECT_EQ(0, in_child([&] {
                ASSERT_TRUE(mount_run_folder(bytes));
                const auto agent = Agent::start({files_.file(), "m0"});
                if (!agent) return expect_clear_refusal(agent.error());
                std::vector<std::unique_ptr<Worker>> workers;
                for (const WorkerEntry& entry : files_.fleet().workers) {
                  auto worker = Worker::open({files_.file(), entry.name});
                  if (!worker) return expect_clear_refusal(worker.error());
                  workers.push_back(std::move(*worker));
                }
                ADD_FAILURE() << "everything started";
              }))
        << bytes;
  }
}

// Aeron 290
TEST_F(SmallFileSystem, SharedMemoryFilledAfterAGoodStartHarmsNobodyWhoIsRunning) {
  EXPECT_EQ(0, in_child([&] {
              ASSERT_TRUE(mount_run_folder(256 * kMiB));
              const auto agent = must(Agent::start({files_.file(), "m0"}));
              const auto sender = must(Worker::open({files_.file(), "w0"}));
              const auto receiver = must(Worker::open({files_.file(), "w1"}));
              const std::string payload(kLargest, 'x');
              std::ofstream filler(run_ / "filler");
              while (filler << payload) continue;

              // Enough to touch every page of every ring.
              for (int round = 0; round < 100; ++round) {
                must(sender->send(1, as_bytes(payload), patiently()));
                ASSERT_TRUE(as_text(test::consume(*receiver, patiently()).payload) == payload);
              }
              EXPECT_EQ(receiver->freshest_all().size(), 3U);
              const auto late = Worker::open({files_.file(), "w2"});
              if (!late) expect_clear_refusal(late.error());
            }));
}

// To the two other workers, until both channels are full. Returns how many were accepted.
std::size_t burst(Worker& sender) {
  const std::vector<std::byte> payload(1000);
  std::size_t sent = 0;
  for (const WorkerId peer : {1, 2}) {
    while (sender.try_send(peer, payload)) ++sent;
  }
  return sent;
}

TEST_F(SmallFileSystem, SendBlocksThatTheAgentTookBackAreNotTouchedOnceItIsFull) {
  files_.edit([](Fleet& fleet) { fleet.settings.delivery_timeout = 1min; });
  EXPECT_EQ(0, in_child([&] {
              ASSERT_TRUE(mount_run_folder(256 * kMiB));
              const auto agent = must(Agent::start({files_.file(), "m0"}));
              const auto sender = must(Worker::open({files_.file(), "w0"}));
              const std::vector<std::byte> payload(1000);
              for (int count = 0; count < 4500; ++count) must(sender->try_send(1, payload));
              set_worker_memory(16 * kMiB);
              set_worker_memory(Settings().worker_memory);
              fill();
              burst(*sender);
              fs::remove(run_ / "filler");
              EXPECT_GT(burst(*sender), 0U);
            }));
}

TEST_F(SmallFileSystem, AMailboxThatShrankAfterItsWorkerDiedIsTakenOverOnceItIsFull) {
  files_.edit([](Fleet& fleet) { fleet.settings.delivery_timeout = 500ms; });
  EXPECT_EQ(0, in_child([&] {
              ASSERT_TRUE(mount_run_folder(256 * kMiB));
              auto agent = must(Agent::start({files_.file(), "m0"}));
              burst(*must(Worker::open({files_.file(), "w0"})));
              const auto mailbox_bytes = [&] {
                struct stat status {};
                stat((run_ / "m0/worker-0.mailbox").c_str(), &status);
                return static_cast<std::uint64_t>(status.st_blocks) * 512;
              };
              const std::uint64_t after_burst = mailbox_bytes();
              set_worker_memory(16 * kMiB);
              ASSERT_TRUE(test::eventually([&] { return mailbox_bytes() < after_burst / 2; }));
              fill();
              agent.reset();
              agent = must(Agent::start({files_.file(), "m0"}));
              EXPECT_GT(burst(*must(Worker::open({files_.file(), "w0"}))), 0U);
            }));
}

TEST_F(SmallFileSystem, AnAgentReloadsAndRestartsWhenItIsFullAndGrowsOnceThereIsRoom) {
  EXPECT_EQ(0, in_child([&] {
              ASSERT_TRUE(mount_run_folder(256 * kMiB));
              auto agent = must(Agent::start({files_.file(), "m0"}));
              const auto sender = must(Worker::open({files_.file(), "w0"}));
              const auto receiver = must(Worker::open({files_.file(), "w1"}));
              const auto pass = [&] {
                const MessageId id = must(sender->send(1, as_bytes("x"), patiently()));
                EXPECT_EQ(test::consume(*receiver, patiently()).id, id);
              };
              fill();
              set_worker_memory(64 * kMiB);
              pass();
              agent.reset();
              agent = must(Agent::start({files_.file(), "m0"}));
              pass();

              add_workers(1);
              ASSERT_TRUE(test::eventually(
                  [&] { return sender->status().metric("fleet_reloads_refused") > 0; }));
              pass();
              fs::remove(run_ / "filler");
              EXPECT_TRUE(Worker::open({.fleet = files_.file(), .name = "w3", .timeout = 60s}));
            }));
}

TEST_F(SmallFileSystem, AFullDiskRefusesSendsAndLosesNothing) {
  const test::TempFleet spilling({.workers = 2, .state_dir = run_ / "state"});
  EXPECT_EQ(0, in_child([&] {
              ASSERT_TRUE(mount_run_folder(16 * kMiB));
              const auto agent = must(Agent::start({spilling.file(), "m0"}));
              const auto sender = must(Worker::open({spilling.file(), "w0"}));
              const auto receiver = must(Worker::open({spilling.file(), "w1"}));
              const auto payload = [](std::uint64_t number) {
                return fmt::format("{:1000}", number);
              };
              std::uint64_t sent = 0;
              while (sender->send(1, as_bytes(payload(sent + 1)), Clock::now() + 2s)) ++sent;
              EXPECT_GT(sender->status().metric("spill_failures"), 0U);

              for (std::uint64_t number = 1; number <= sent; ++number) {
                ASSERT_EQ(as_text(test::consume(*receiver, patiently()).payload), payload(number));
              }
              EXPECT_FALSE(receiver->try_receive());
              EXPECT_TRUE(sender->flush(patiently()));
            }));
}

using SlowDisk = Scenario;

TEST_F(SlowDisk, AnAgentThatIsStoppedDuringASyncServesUntilThatHasEnded) {
  start({.plan = {.machines = 2, .workers = 2}});
  const fs::path hangs = fleet().folder() / "hangs";
  Service& agent = fleet().host(0).agent();
  agent.environment = {"LD_PRELOAD=" MOCK_DISK, "MOCK_DISK_HANGS=" + hangs.string()};
  agent.end(SIGKILL);
  fleet().tend();
  RecordedWorker& near = open(0);
  RecordedWorker& far = open(1);
  std::ofstream(hangs).close();
  must(near.publish(100));
  ASSERT_TRUE(until([&] { return fs::exists(hangs.string() + ".waiting"); }));
  agent.end(SIGTERM, kForever);
  wait(1s);
  exchange(near, far, 10);
  fs::remove(hangs);
  EXPECT_TRUE(until([&] { return !agent.running(); }));
  agent.heal();
}

// Worker 0 has sent worker 1 so much that most of it is on disk.
class Backlog : public Scenario {
 protected:
  void SetUp() override {
    start({.plan = {.machines = 2, .workers = 2}});
    sender_ = &open(0);
    receiver_ = &open(1);
    exchange(*sender_, *receiver_, 1);
    for (std::size_t sent = 0; sent < count_; ++sent) must(sender_->send(1, 256, patiently()));
    ASSERT_TRUE(until([&] { return receiver_->worker().stats().unread == count_; }));
    ASSERT_GT(allocated_bytes(fleet().host(1).state_folder()), kMiB);
  }

  // Reads until the sender knows the fate of every message. Returns how many failed.
  std::size_t drain() {
    std::size_t settled = 0;
    std::size_t failed = 0;
    EXPECT_TRUE(until([&] {
      while (receiver_ != nullptr && receiver_->receive(Clock::now() + 5ms)) continue;
      for (const Outcome& outcome : sender_->outcomes()) {
        const std::size_t count = outcome.last.number - outcome.first.number + 1;
        settled += count;
        failed += outcome.fate != Fate::delivered ? count : 0;
      }
      return settled == count_;
    }));
    EXPECT_TRUE(until([&] { return allocated_bytes(fleet().host(1).state_folder()) < kMiB; }));
    return failed;
  }

  std::size_t count_ = sized(10'000'000U, 100'000);
  RecordedWorker* sender_ = nullptr;
  RecordedWorker* receiver_ = nullptr;
};

TEST_F(Backlog, SurvivesKillsOfBothAgents) {
  for (const MachineId machine : {1, 0, 1}) {
    for (int read = 0; read < 20'000; ++read) must(receiver_->receive(patiently()));
    fleet().host(machine).agent().end(SIGKILL);
    fleet().tend();
  }
  EXPECT_EQ(drain(), 0U);
}

TEST_F(Backlog, FailsBackToItsSenderWhenTheReceiverDies) {
  receiver_ = nullptr;
  drop(1);
  EXPECT_EQ(drain(), count_);
}

TEST_F(Backlog, FailsBackToItsSenderWhenItsFilesVanishThoughNobodyReads) {
  RecordedWorker* const idle = std::exchange(receiver_, nullptr);
  std::error_code still_written;
  fs::remove_all(fleet().host(1).state_folder() / "spill", still_written);
  EXPECT_EQ(drain(), count_);
  EXPECT_EQ(idle->worker().stats().unread, 0U);
  exchange(*sender_, *idle, 100);
}

TEST_F(Backlog, DamageOnDiskGivesErrorsAndNoWrongPayload) {
  for (const fs::path& file : fs::recursive_directory_iterator(fleet().host(1).state_folder())) {
    if (!fs::is_regular_file(file) || fs::file_size(file) < kMiB) continue;
    std::fstream damaged(file, std::ios::in | std::ios::out | std::ios::binary);
    damaged.seekp(static_cast<std::streamoff>(fs::file_size(file) * 3 / 4)) << "damage";
  }
  EXPECT_GT(drain(), 0U);
  exchange(*sender_, *receiver_, 100);
}

}  // namespace
}  // namespace hearsay::chaos
