// Logs, through real rings, desks and files.
#include "client/log.hpp"

#include <random>

#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

using Records = std::vector<std::string>;

class Logs : public testing::Test {
 protected:
  void SetUp() override {
    for (MachineId machine = 0; machine < 4; ++machine)
      ASSERT_TRUE(fleet.counts(machine, "record_entry", 1));
    restart();
  }

  void restart() {
    log.reset();
    worker.reset();
    worker = fleet.open(0);
    log = must(open_log(*worker, patiently()));
  }
  // Of every size, from empty to the largest.
  void append(std::size_t bytes) {
    while (bytes != 0) {
      const std::size_t size = std::min(bytes, kMostLogRecordBytes >> random() % 21);
      std::string& record = records.emplace_back(size, '\0');
      std::ranges::generate(record, [&] { return static_cast<char>(random()); });
      must(log->append(as_bytes(record), patiently()));
      bytes -= size;
    }
  }
  Stamp save() {
    const Stamp version = must(log->commit());
    must(worker->wait_for_copies(version, patiently()));
    return version;
  }
  static Records all_of(LogStream& stream) {
    Records all;
    while (const auto record = must(stream.next(patiently()))) all.emplace_back(as_text(*record));
    return all;
  }
  Records read_on(MachineId machine) {
    const auto observer = fleet.observe(machine);
    return all_of(*must(read_log(*observer, 0, patiently())));
  }

  RunningFleet fleet{{.machines = 4, .workers = 4, .settings = kPatient}};
  std::unique_ptr<Worker> worker;
  std::unique_ptr<Log> log;
  Records records;
  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(Logs, AreResumedUpToTheLastCommitAndReadOnEveryMachine) {
  EXPECT_FALSE(log->stamp().known());
  EXPECT_TRUE(all_of(*log).empty());
  append(18 << 20);  // Past the end of a file.
  const Stamp first = save();
  must(log->append(as_bytes(std::string(100'000, 'x')), patiently()));
  restart();
  EXPECT_EQ(log->stamp(), first);
  EXPECT_TRUE(all_of(*log) == records);
  append(100);
  save();
  for (MachineId machine = 0; machine < 4; ++machine) EXPECT_TRUE(read_on(machine) == records);
}

TEST_F(Logs, AreTrimmedOnlyByTheNextCommit) {
  append(2 << 20);
  save();
  EXPECT_TRUE(log->wants_rewrite());
  const LogMark mark = must(log->mark());
  const auto dropped = std::ssize(records);
  append(10'000);
  save();
  must(log->trim(mark));
  EXPECT_FALSE(log->wants_rewrite());
  EXPECT_TRUE(read_on(1) == records);
  save();
  records.erase(records.begin(), records.begin() + dropped);
  EXPECT_TRUE(read_on(1) == records);
  restart();
  EXPECT_EQ(code_of(log->trim(mark)), Errc::invalid_argument);
  EXPECT_TRUE(all_of(*log) == records);
}

TEST_F(Logs, WaitInTheRingWhileTheAgentIsDown) {
  append(100'000);
  fleet.stop(0);
  const std::string record(100'000, 'x');
  Result<> appended;
  while ((appended = log->append(as_bytes(record), Clock::now()))) records.push_back(record);
  EXPECT_EQ(code_of(appended), Errc::timed_out);
  const Stamp version = must(log->commit());
  fleet.start(0);
  must(worker->wait_for_copies(version, patiently()));
  EXPECT_TRUE(read_on(2) == records);
}

TEST_F(Logs, AreTakenOverFromAWorkerThatRunsOn) {
  append(3 << 20);
  save();
  fleet.stop(0);
  must(log->append(as_bytes("never saved"), patiently()));
  const Stamp unsaved = must(log->commit());
  const auto heir = must(Worker::open({.fleet = fleet.run_folder(3),
                                       .name = "w0",
                                       .timeout = 60s,
                                       .take_over = true,
                                       .join = true}));
  const auto its_log = must(open_log(*heir, patiently()));
  EXPECT_TRUE(all_of(*its_log) == records);
  must(its_log->append(as_bytes(records.emplace_back("later")), patiently()));
  must(heir->wait_for_copies(must(its_log->commit()), patiently()));
  fleet.start(0);
  EXPECT_EQ(code_of(worker->wait_for_copies(unsaved, patiently())), Errc::evicted);
  EXPECT_EQ(code_of(log->append({}, patiently())), Errc::evicted);
  EXPECT_EQ(code_of(log->commit()), Errc::evicted);
  EXPECT_TRUE(read_on(0) == records);
}

TEST_F(Logs, AndPublishedStateAreNeverTakenForEachOther) {
  EXPECT_EQ(code_of(worker->publish(as_bytes("state"))), Errc::invalid_argument);
  EXPECT_EQ(code_of(open_log(*worker, patiently())), Errc::invalid_argument);
  EXPECT_EQ(code_of(log->append(std::vector<std::byte>(kMostLogRecordBytes + 1), patiently())),
            Errc::too_large);
  save();
  EXPECT_EQ(code_of(worker->fetch(0, patiently())), Errc::out_of_reach);

  auto publisher = fleet.open(1);
  must(publisher->wait_for_copies(must(publisher->publish(as_bytes("state"))), patiently()));
  EXPECT_EQ(code_of(read_log(*worker, 1, patiently())), Errc::incompatible);
  EXPECT_EQ(code_of(read_log(*worker, 9, patiently())), Errc::unknown_worker);
  publisher.reset();
  EXPECT_EQ(code_of(open_log(*fleet.open(1), patiently())), Errc::incompatible);
}

}  // namespace
}  // namespace hearsay::test
