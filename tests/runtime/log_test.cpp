// Logs, through real rings, desks and files.
#include <fstream>
#include <future>
#include <random>

#include "ipc/log_room.hpp"
#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

using Records = std::vector<std::string>;

Records all_of(LogStream& stream) {
  Records all;
  while (const auto record = must(stream.next(patiently()))) all.emplace_back(as_text(*record));
  return all;
}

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
    log = must(worker->open_log(patiently()));
  }
  // Of every size, from empty to the largest.
  void append(std::size_t bytes) {
    while (bytes != 0) {
      const std::size_t size = std::min(bytes, StateLog::kMostRecordBytes >> random() % 21);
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
  Records read_on(MachineId machine) {
    const auto observer = fleet.observe(machine);
    return all_of(*must(observer->read_log(0, patiently())));
  }

  RunningFleet fleet{{.machines = 4, .workers = 4, .settings = kPatient}};
  std::unique_ptr<Worker> worker;
  std::unique_ptr<StateLog> log;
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
  must(log->begin_rewrite());
  const auto dropped = std::ssize(records);
  append(10'000);
  save();
  must(log->end_rewrite());
  EXPECT_FALSE(log->wants_rewrite());
  EXPECT_TRUE(read_on(1) == records);
  save();
  records.erase(records.begin(), records.begin() + dropped);
  EXPECT_TRUE(read_on(1) == records);
  restart();
  EXPECT_EQ(code_of(log->end_rewrite()), Errc::invalid_argument);
  EXPECT_EQ(code_of(log->begin_rewrite()), Errc::invalid_argument) << "it has not been read";
  EXPECT_TRUE(all_of(*log) == records);
  must(log->begin_rewrite());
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
  const auto its_log = must(heir->open_log(patiently()));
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
  EXPECT_EQ(code_of(worker->open_log(patiently())), Errc::invalid_argument);
  EXPECT_EQ(
      code_of(log->append(std::vector<std::byte>(StateLog::kMostRecordBytes + 1), patiently())),
      Errc::too_large);
  const Stamp version = save();
  const Result<State> fetched = worker->fetch(0, patiently());
  ASSERT_EQ(code_of(fetched), Errc::incompatible);
  EXPECT_NE(fetched.error().detail.find("read_log"), std::string::npos);
  EXPECT_EQ(code_of(worker->resume(patiently())), Errc::incompatible);
  const auto entry = [&](bool with_bytes) {
    const WorkerId self = 0;
    return must(must(worker->snapshot(patiently(), {{&self, 1}, 0, with_bytes}))->next()).value();
  };
  const State lacking = entry(true);
  EXPECT_TRUE(lacking.out_of_reach && !lacking.stamp.known() && lacking.newer == version);
  const State described = entry(false);
  EXPECT_TRUE(!described.out_of_reach && described.stamp == version && !described.newer.known());
  EXPECT_NE(described.copies, 0U);
  for (const State& one : {lacking, described}) EXPECT_EQ(one.obstacle, StateObstacle::kept_as_log);

  auto publisher = fleet.open(1);
  must(publisher->wait_for_copies(must(publisher->publish(as_bytes("state"))), patiently()));
  EXPECT_EQ(code_of(worker->read_log(1, patiently())), Errc::incompatible);
  EXPECT_EQ(code_of(worker->read_log(9, patiently())), Errc::unknown_worker);
  publisher.reset();
  EXPECT_EQ(code_of(fleet.open(1)->open_log(patiently())), Errc::incompatible);
}

TEST_F(Logs, ChangeToPublishedStateAndBackWithNoLoss) {
  append(1000);
  save();
  log.reset();
  worker.reset();
  worker = fleet.open(0);
  EXPECT_TRUE(all_of(*must(worker->read_log(0, patiently()))) == records);
  const Stamp published = must(worker->publish(as_bytes("state")));
  must(worker->wait_for_copies(published, patiently()));
  for (const bool commits : {false, true}) {
    log.reset();
    worker.reset();
    worker = fleet.open(0);
    const State state = must(worker->resume(patiently()));
    ASSERT_EQ(state.stamp, published);
    const Stamp other{published.incarnation, published.event + 1};
    EXPECT_EQ(code_of(worker->open_log(patiently(), other)), Errc::superseded);
    log = must(worker->open_log(patiently(), state.stamp));
    EXPECT_TRUE(all_of(*log).empty());
    must(log->append(state.bytes, patiently()));
    if (commits) save();
  }
  restart();
  EXPECT_EQ(all_of(*log), Records{"state"});
}

TEST_F(Logs, HaveOnlySoManyReadersOnAHandle) {
  append(1 << 20);
  save();
  std::vector<std::unique_ptr<LogStream>> streams;
  while (streams.size() + 1 < LogStream::kMostOpen)
    streams.push_back(must(worker->read_log(0, patiently())));
  EXPECT_EQ(code_of(worker->read_log(0, patiently())), Errc::no_room);
  streams.pop_back();
  streams.push_back(must(worker->read_log(0, patiently())));
  for (const auto& stream : streams) EXPECT_TRUE(all_of(*stream) == records);
}

TEST_F(Logs, AreReadWhileSlowReadersHaveEveryDesk) {
  constexpr std::size_t kRecords = 400;
  const std::vector<std::byte> record(64 << 10);
  for (std::size_t count = 0; count < kRecords; ++count) must(log->append(record, patiently()));
  save();
  const auto observer = fleet.observe(0);
  std::vector<std::unique_ptr<LogStream>> slow;
  while (slow.size() < kLogDesks) slow.push_back(must(observer->read_log(0, patiently())));
  const auto read_on_slowly = [&] {
    return std::ranges::all_of(slow,
                               [](auto& one) { return must(one->next(patiently())).has_value(); });
  };
  ASSERT_TRUE(read_on_slowly());
  auto late =
      std::async(std::launch::async, [&] { return worker->read_log(0, patiently()).has_value(); });
  while (late.wait_for(50ms) != std::future_status::ready)
    ASSERT_TRUE(read_on_slowly()) << "it has waited for them to finish";
  EXPECT_TRUE(late.get());
}

TEST_F(Logs, SayWhyACommitIsNotSaved) {
  fleet.stop(0);
  append(100);
  const Stamp version = must(log->commit());
  log.reset();
  std::fstream room(fleet.run_folder(0) / "log-room", std::ios::in | std::ios::out);
  // As the agent would, had it found its disk full.
  room.seekp(offsetof(LogRoomHeader, rings) + offsetof(LogRing, trouble));
  ASSERT_TRUE(room.put(static_cast<char>(LogTrouble::disk_full)).flush());
  const Result<> late = worker->wait_for_copies(version, Clock::now());
  ASSERT_EQ(code_of(late), Errc::timed_out);
  EXPECT_NE(late.error().detail.find("disk is full"), std::string::npos);

  const LogRoom parts{nullptr, kMostAreaPages};
  room.seekp(static_cast<std::streamoff>(LogRoom::kHeaderBytes + kLogDesks * parts.area_bytes()));
  ASSERT_TRUE(room << "scribble" << std::flush);
  fleet.start(0);
  const Result<> saved = worker->wait_for_copies(version, patiently());
  ASSERT_EQ(code_of(saved), Errc::io);
  EXPECT_NE(saved.error().detail.find("overwritten"), std::string::npos);
}

TEST(LogQuota, RefusesAppendsUntilARewrite) {
  const RunningFleet fleet({.machines = 1, .workers = 1, .settings = {.log_quota = 1 << 20}});
  const auto worker = fleet.open(0);
  const auto log = must(worker->open_log(patiently()));
  const std::vector<std::byte> record(100'000);
  for (int count = 0; count < 10; ++count) must(log->append(record, patiently()));
  const Result<> refused = log->append(record, patiently());
  ASSERT_EQ(code_of(refused), Errc::too_large);
  EXPECT_NE(refused.error().detail.find("log_quota"), std::string::npos);
  EXPECT_TRUE(log->wants_rewrite());
  must(log->begin_rewrite());
  must(log->append(record, patiently()));
  must(log->end_rewrite());
  must(log->append(record, patiently()));
  must(worker->wait_for_copies(must(log->commit()), patiently()));
}

TEST(LogQuota, IsNearAfterARestartToo) {
  const RunningFleet fleet({.machines = 1, .workers = 1, .settings = {.log_quota = 1 << 20}});
  for (const bool is_first : {true, false}) {
    const auto worker = fleet.open(0);
    const auto log = must(worker->open_log(patiently()));
    EXPECT_EQ(log->wants_rewrite(), !is_first);
    for (int count = 0; is_first && count < 9; ++count)
      must(log->append(std::vector<std::byte>(100'000), patiently()));
    must(worker->wait_for_copies(must(log->commit()), patiently()));
  }
}

TEST_F(Logs, CanBeHeldOnceTheyAreRead) {
  append(100);
  const Stamp saved = save();
  const auto keeper =
      must(Worker::open({.fleet = fleet.file(), .name = "keeper", .timeout = 30s, .join = true}));
  all_of(*must(keeper->read_log(0, patiently())));
  EXPECT_EQ(keeper->knows(0).incarnation, saved.incarnation);
  EXPECT_TRUE(keeper->hold(0, saved));
}

TEST_F(Logs, MapOnlyTheirOwnRing) {
  const auto stream = must(worker->read_log(0, patiently()));
  const std::string room = fleet.run_folder(0) / "log-room";
  std::size_t whole_rooms = 0;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    const auto address = [&](std::size_t at) { return std::stoull(line.substr(at), nullptr, 16); };
    if (line.ends_with(room) && address(line.find('-') + 1) - address(0) > 2 << 20) ++whole_rooms;
  }
  EXPECT_LE(whole_rooms, 1) << "only the agent's";
}

// Each incarnation rewrites a row with each commit, and all but the last end before they are done.
TEST(LogQuota, StopsNoCommitAfterManyUnfinishedRewrites) {
  constexpr std::size_t kRows = 5;
  constexpr std::size_t kLives = 12;
  const RunningFleet fleet(
      {.machines = 1, .workers = 1, .settings = {.max_state_bytes = 200, .log_quota = 1 << 20}});
  ASSERT_LT(LogHead::bytes_for(4), 200);
  ASSERT_GT(LogHead::bytes_for(kLives - 1), 200);
  Records records;
  for (std::size_t life = 1; life <= kLives; ++life) {
    const auto worker = fleet.open(0);
    const auto log = must(worker->open_log(patiently()));
    ASSERT_TRUE(all_of(*log) == records) << life;
    must(log->begin_rewrite());
    for (std::size_t row = 1; row <= (life == kLives ? kRows : kRows - 1); ++row) {
      must(log->append(as_bytes(records.emplace_back(100'000 + row, 'a' + life)), patiently()));
      if (row == kRows) must(log->end_rewrite());
      const Result<Stamp> version = log->commit();
      ASSERT_TRUE(version) << life << ": " << version.error().message();
      must(worker->wait_for_copies(*version, patiently()));
    }
  }
  const auto observer = fleet.observe(0);
  EXPECT_TRUE(all_of(*must(observer->read_log(0, patiently()))) ==
              Records(records.end() - kRows, records.end()));
}

TEST(LogFolds, GoOnWithTheNextOpenOnceOneHasTimedOut) {
  const RunningFleet fleet({.machines = 1, .workers = 1, .settings = {.max_state_bytes = 128}});
  Records records;
  for (std::size_t life = 0; LogHead::bytes_for(life) <= 128; ++life) {
    const auto worker = fleet.open(0);
    // The last must first copy 32 MB.
    Result<std::unique_ptr<StateLog>> log;
    const auto open = [&] {
      return worker->open_log(Clock::now() + std::chrono::milliseconds(life < 3 ? 30'000 : 20));
    };
    ASSERT_TRUE(eventually([&] { return (log = open()) || code_of(log) != Errc::timed_out; }));
    ASSERT_TRUE(log) << log.error().message();
    for (int count = 0; count < 32; ++count)
      must((*log)->append(as_bytes(records.emplace_back(500'000, 'a' + life)), patiently()));
    must(worker->wait_for_copies(must((*log)->commit()), patiently()));
  }
  const auto observer = fleet.observe(0);
  EXPECT_TRUE(all_of(*must(observer->read_log(0, patiently()))) == records);
}

}  // namespace
}  // namespace hearsay::test
