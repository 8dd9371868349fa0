// The memory that rings and desks take, and what a ring survives.
#include <list>

#include "client/log_reader.hpp"
#include "client/log_writer.hpp"
#include "sim/saved_fixture.hpp"
#include "sim/world/log_process.hpp"

namespace hearsay::sim::log_room_test {
namespace {

class LogRooms : public Saved {
 protected:
  explicit LogRooms(const Fleet& fleet = make_fleet(3, 3)) : Saved(fleet) {}

  LogAccess room() {
    std::optional<LogAccess> access;
    rig.run_until([&] { return (access = visit_log_room(rig.computers[0])).has_value(); }, kSecond);
    return access.value();
  }
  Result<std::size_t> claim(WorkerId worker) {
    const Incarnation own = rig.endpoint(worker).incarnation();
    std::ignore = claim_ring(room(), worker, own);
    rig.run_for(200 * kMillisecond);
    return claim_ring(room(), worker, own);
  }
  std::size_t areas() {
    return (rig.computers[0].log_room_file->allocated() - LogRoom::kHeaderBytes) /
           room().room.area_bytes();
  }
};

TEST_F(LogRooms, TakeMemoryOnlyWhileTheyAreUsed) {
  EXPECT_FALSE(rig.computers[0].log_room_file);
  ASSERT_TRUE(claim(0));
  LogReader reader(room(), 0);
  ASSERT_TRUE(
      rig.run_until([&] { return reader.try_open(rig.timeline.now()).has_value(); }, kSecond));
  EXPECT_EQ(areas(), 2U);
  rig.run_for(3 * kSecond);
  EXPECT_EQ(areas(), 1U);
  rig.computers[0].kill_agent();
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.run_for(kSecond);
  EXPECT_EQ(areas(), 1U);
  rig.workers[0].reset();
  rig.run_for(kSecond);
  EXPECT_EQ(areas(), 0U);
}

TEST_F(LogRooms, AreRefusedWhileTheRunFolderIsFull) {
  room();
  rig.computers[0].run_folder_room = 0;
  EXPECT_EQ(claim(0).error().code, Errc::no_room);
  rig.computers[0].run_folder_room = SIZE_MAX;
  EXPECT_TRUE(claim(0));
}

class OpenRing : public LogRooms {
 protected:
  OpenRing() {
    for (Computer& computer : rig.computers) computer.tuning.logs.linger = 0;
  }
  void SetUp() override {
    LogRooms::SetUp();
    ring = claim(0).value();
    ASSERT_TRUE(rig.endpoint(0).begin_log());
    writer.emplace(room(), ring, LogHead(), LogLimits());
    // It is long enough to go to the disk before any commit.
    ASSERT_TRUE(writer->try_append(as_bytes(record)));
  }
  void commit() {
    ASSERT_TRUE(rig.endpoint(0).publish(writer->head_to_commit().value(), home.now(), true));
    rig.workers[0]->ring_if_needed();
  }
  void expect_failed_for_good() {
    EXPECT_FALSE(is_copied_within(0, 3 * kSecond));
    EXPECT_EQ(writer->try_append({}).error().code, Errc::io);
    EXPECT_EQ(writer->head_to_commit().error().code, Errc::io);
  }

  Computer& home = rig.computers[0];
  const std::string record = text_of(1, kMostLogRecordBytes);
  std::size_t ring = 0;
  std::optional<LogWriter> writer;
};

TEST_F(OpenRing, KeepsItsPagesThroughAFullDiskAndACrashOfTheAgent) {
  home.disk.logs.full = 1;
  commit();
  rig.run_for(kSecond);
  const Result<> refused = writer->try_append(as_bytes(record));
  EXPECT_EQ(refused ? "" : refused.error().detail, error_of(LogTrouble::disk_full).detail);
  home.kill_agent();
  home.disk.logs.remove_folder();  // With whatever the failed writes have left.
  home.disk.logs.full = 0;
  ASSERT_TRUE(home.start_agent());
  EXPECT_TRUE(is_copied_within(0, 5 * kSecond)) << "its pages are lost";
}

TEST_F(OpenRing, KeepsTheFilesOfPagesThatAreNotYetCommitted) {
  rig.run_for(5 * kSecond);
  commit();
  EXPECT_TRUE(is_copied_within(0, 5 * kSecond)) << "its pages are lost";
}

TEST_F(OpenRing, IsReadAsFarAsItWasAskedForThoughAnotherReaderWaits) {
  commit();
  ASSERT_TRUE(is_copied_within(0, 5 * kSecond));
  LogReader reader(room(), 0);
  ASSERT_TRUE(
      rig.run_until([&] { return reader.try_open(rig.timeline.now()).has_value(); }, kSecond));
  // The agent stays behind this reader's clock, so its first answer comes after a whole turn.
  Time now = rig.timeline.now();
  ASSERT_FALSE(reader.try_next(now));
  ASSERT_FALSE(reader.try_next(now += 2 * LogReader::kTurn));
  rig.run_for(100 * kMillisecond);
  room().room.header().desk_wanted_at.store(now);
  EXPECT_TRUE(reader.try_next(now));
}

TEST_F(OpenRing, FailsIfAPageIsScribbledOn) {
  commit();
  room().room.ring_page(ring, 1).back() ^= std::byte{1};
  expect_failed_for_good();
}

TEST_F(OpenRing, FailsIfTheDiskLosesUnsavedPages) {
  rig.run_for(kSecond);
  home.disk.logs.remove_folder();
  commit();
  expect_failed_for_good();
}

class CrowdedRoom : public LogRooms {
 public:
  explicit CrowdedRoom(WorkerId workers) : LogRooms(fleet_of(workers)), workers_(workers) {}

  // False unless some of its workers get a ring, and others none.
  bool reaches_its_bound() {
    SetUp();
    while (refused_ < workers_ && claim(refused_)) ++refused_;
    return refused_ != 0 && refused_ != workers_;
  }
  void TestBody() override {
    EXPECT_EQ(claim(refused_).error().code, Errc::no_room);
    EXPECT_EQ(areas(), refused_);
    std::list<LogReader> readers;
    while (readers.size() < kLogDesks) readers.emplace_back(room(), 0);
    const auto have_all_read = [&] {
      const Time now = rig.timeline.now();
      for (auto one = readers.begin(); one != readers.end();)
        one = one->try_open(now) && one->try_next(now) ? readers.erase(one) : std::next(one);
      return readers.empty();
    };
    EXPECT_TRUE(rig.run_until(have_all_read, kSecond));
    EXPECT_EQ(areas(), refused_ + 1);
    EXPECT_LE(rig.computers[0].agent()->memory(), Settings().agent_memory);
    rig.workers[0].reset();
    rig.run_for(kSecond);
    EXPECT_TRUE(claim(refused_));
  }

 private:
  static Fleet fleet_of(WorkerId workers) {
    Fleet fleet = make_fleet(1, workers);
    fleet.settings = {};
    return fleet;
  }

  WorkerId workers_;
  WorkerId refused_ = 0;
};

TEST(CrowdedLogRooms, RefuseRingsAtTheAgentsBoundAndKeepADesk) {
  for (WorkerId workers = 20; workers <= 32; ++workers) {
    if (CrowdedRoom room(workers); room.reaches_its_bound()) return room.TestBody();
  }
  FAIL() << "no machine has room for only some logs";
}

class EarlyLogRooms : public LogRooms {
 protected:
  EarlyLogRooms() {
    for (Computer& computer : rig.computers) computer.tuning.record.levels = {7, 7};
  }
};

TEST_F(EarlyLogRooms, AreRefusedBelowLevel8) {
  EXPECT_EQ(claim(0).error().code, Errc::incompatible);
}

}  // namespace
}  // namespace hearsay::sim::log_room_test
