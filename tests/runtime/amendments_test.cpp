// A fleet that is changed entry by entry must come to what a fleet made afresh has.
#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <random>

#include "agent/name_files.hpp"
#include "base/bytes.hpp"
#include "fleet/files.hpp"
#include "fleet/name_table.hpp"
#include "protocol/common/census.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay {
namespace {

class Amendments : public testing::Test {
 protected:
  Amendments() {
    std::ofstream(folder.view()).close();
    amend(fleet, draw(400));
    test::must(files.publish(fleet, digest_of(fleet), FleetNews(fleet), 0));
  }

  Amendment draw(std::size_t count) {
    std::map<WorkerId, WorkerEntry> workers;
    while (workers.size() < count) {
      const auto id = static_cast<WorkerId>(random() % 600);
      const WorkerEntry* old = fleet.worker(id);
      workers[id] = {.id = id,
                     .name = old != nullptr && random() % 2 == 0
                                 ? old->name
                                 : std::to_string(++names) + std::string(random() % 30, 'w'),
                     .machine = static_cast<MachineId>(random() % 3),
                     .moves = static_cast<std::uint32_t>(random() % 3),
                     .retired = random() % 4 == 0};
    }
    Amendment amendment;
    for (const auto& [id, worker] : workers) amendment.workers.push_back(worker);
    if (random() % 4 == 0) {
      amendment.machines.push_back({.id = static_cast<MachineId>(random() % 40),
                                    .name = "m" + std::to_string(++names),
                                    .retired = random() % 4 == 0});
    }
    return amendment;
  }

  void publish(const Amendment& amendment) {
    const std::uint64_t in_force = digest_of(fleet);
    amend(fleet, amendment);
    test::must(files.publish(fleet, digest_of(fleet), FleetNews(amendment), in_force));
  }

  std::string bytes() { return test::must(read_config(file(), Readers::anyone)); }
  std::filesystem::path file() { return folder.names(digest_of(fleet)); }

  std::mt19937 random{1};
  std::size_t names = 0;
  Fleet fleet{.id = 7};
  test::TempFolder temporary;
  os::RunFolder folder{temporary.path()};
  agent::NameFiles files{folder};
};

TEST_F(Amendments, KeepTheCensusAndCanBeTakenBack) {
  Census census(fleet, 1);
  for (int round = 0; round < 500; ++round) {
    const Fleet before = fleet;
    const Amendment amendment = draw(random() % 4);
    const Amendment replaced = replaced_by(amendment, fleet);
    amend(fleet, amendment);
    census.follow(fleet, amendment, replaced);
    ASSERT_EQ(census, Census(fleet, 1));
    Fleet restored = fleet;
    take_back(restored, amendment, replaced);
    ASSERT_EQ(restored, before);
  }
}

TEST_F(Amendments, LeaveClientsTheNewNamesAndThoseInForce) {
  std::size_t rewrites = 0;
  for (int round = 0; round < 200; ++round) {
    const Fleet before = fleet;
    const std::string old_bytes = bytes();
    publish(draw(1 + random() % 3));
    const std::string table_bytes = bytes();
    rewrites += table_bytes.starts_with(old_bytes) ? 0 : 1;
    ASSERT_EQ(files.read(digest_of(fleet)), fleet);
    ASSERT_EQ(files.read(digest_of(before)), before);
    const NameTable table =
        NameTable::over(as_bytes(table_bytes), digest_of(fleet)).value_or(NameTable());
    for (const Fleet* asked : std::array<const Fleet*, 2>{&before, &fleet}) {
      for (const WorkerEntry& worker : asked->workers) {
        const bool is_kept = fleet.worker(worker.id)->name == worker.name;
        ASSERT_EQ(table.worker(worker.name), is_kept ? table.worker(worker.id) : nullptr);
      }
    }
  }
  EXPECT_GT(rewrites, 0);
  EXPECT_LT(rewrites, 20);
  const auto is_table = [](const auto& entry) { return entry.path().extension() == ".names"; };
  EXPECT_EQ(std::ranges::count_if(std::filesystem::directory_iterator(folder.path), is_table), 2);
}

TEST_F(Amendments, CountOnlyOnceTheyAreWhole) {
  const Fleet before = fleet;
  const std::size_t old_size = bytes().size();
  publish(draw(2));
  const std::string table_bytes = bytes();
  for (std::size_t size = old_size; size < table_bytes.size(); ++size) {
    const Bytes torn = as_bytes(table_bytes).first(size);
    ASSERT_FALSE(NameTable::over(torn, digest_of(fleet)));
    ASSERT_EQ(NameTable::over(torn, digest_of(before)).value_or(NameTable()).fleet(), before);
  }
}

// A restarted agent publishes what it has read, before it follows the record again.
TEST_F(Amendments, KeepADrainingWorkerFromOwningKeysAfterARestart) {
  publish({.workers = {{.id = 700, .name = "leaver", .group = GroupName("g"), .drainer = 5}}});
  agent::NameFiles next(folder);
  const Fleet taken_over = next.read(digest_of(fleet)).value_or(Fleet());
  ASSERT_EQ(digest_of(taken_over), digest_of(fleet));
  test::must(next.publish(taken_over, digest_of(fleet), FleetNews(taken_over), digest_of(fleet)));
  const std::string table_bytes = bytes();
  const NameTable table =
      NameTable::over(as_bytes(table_bytes), digest_of(fleet)).value_or(NameTable());
  ASSERT_NE(table.worker("leaver"), nullptr);
  EXPECT_TRUE(table.worker("leaver")->has(NameTable::Entry::kDraining));
}

// Its run folder may be full.
TEST_F(Amendments, AreNotWrittenAgainByTheNextAgent) {
  publish(draw(2));
  const std::string before = bytes();
  const std::uint64_t digest = digest_of(fleet);
  test::must(agent::NameFiles(folder).publish(fleet, digest, FleetNews(fleet), digest));
  EXPECT_EQ(bytes(), before);
}

}  // namespace
}  // namespace hearsay
