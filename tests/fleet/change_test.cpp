#include "fleet/files.hpp"
#include "fleet/keys.hpp"
#include "fleet/namesakes.hpp"
#include "fleet/save.hpp"
#include "sample.hpp"

namespace hearsay::test {
namespace {

namespace fs = std::filesystem;

Fleet grown() {
  Fleet next = sample();
  next.machines.push_back({.id = 8, .name = "c", .address = "c:1", .listen = "c:1"});
  next.workers.push_back({.id = 6, .name = "new", .machine = 8});
  next.workers[1].retired = true;
  next.workers[2].machine = 8;
  next.workers[2].moves = 3;
  return next;
}

TEST(Successor, MayAddMoveRetireAndRetune) {
  Fleet next = grown();
  next.machines[0].address = "elsewhere:1";
  next.settings.delivery_timeout *= 2;
  next.key_file = "/other.key";
  EXPECT_TRUE(check_successor(sample(), next));
}

TEST(Successor, MayNotContradict) {
  const auto after = [](auto change) {
    Fleet next = sample();
    change(next);
    return check_successor(sample(), next);
  };
  EXPECT_TRUE(fails_with(after([](Fleet& f) { ++f.id; }), "fleet's id"));
  EXPECT_TRUE(fails_with(after([](Fleet& f) { f.run_dir = "/x"; }), "run_dir"));
  EXPECT_TRUE(fails_with(after([](Fleet& f) { f.state_dir = "/x"; }), "state_dir"));
  EXPECT_TRUE(after([](Fleet& f) { ++f.settings.agent_memory; }));
  EXPECT_TRUE(after([](Fleet& f) { ++f.settings.worker_memory; }));
  EXPECT_TRUE(fails_with(after([](Fleet& f) { ++f.settings.max_message_bytes; }), "max_message"));
  EXPECT_TRUE(
      fails_with(after([](Fleet& f) { f.machines.pop_back(); }), "\"b\" (id 7) is missing"));
  EXPECT_TRUE(fails_with(after([](Fleet& f) { f.workers.pop_back(); }), "(id 5) is missing"));
  EXPECT_TRUE(fails_with(after([](Fleet& f) { f.workers[1].name = "x"; }), "is now named \"x\""));
  EXPECT_TRUE(
      fails_with(after([](Fleet& f) { f.workers[0].retired = false; }), "cannot come back"));
  EXPECT_TRUE(fails_with(after([](Fleet& f) { f.workers[2].machine = 2; }), "needs moves = 3"));
  EXPECT_TRUE(fails_with(after([](Fleet& f) { f.workers[2].moves = 1; }), "needs moves = 2"));
}

TEST(PatchFleet, KeepsCommentsAndOrder) {
  std::string expected = replaced(kSample, "\"b\", moves = 2", "\"c\", moves = 3");
  expected = replaced(expected, "machine = \"a\"", "machine = \"a\", retired = true");
  expected = replaced(expected, "[workers]", "c = { id = 8, address = \"c:1\" }\n[workers]");
  expected += "new = { id = 6, machine = \"c\" }\n";
  EXPECT_EQ(patch_fleet(kSample, grown(), kSampleFile), expected);
}

TEST(PatchFleet, DeclinesOtherLayouts) {
  const std::string text = replaced(kSample, "db = { id = 1, machine = \"a\" }", "") +
                           "[workers.db]\nid = 1\nmachine = 'a'\n";
  ASSERT_EQ(must(parse_fleet(text, kSampleFile)), sample());
  EXPECT_EQ(patch_fleet(text, grown(), kSampleFile), std::nullopt);
}

TEST(SaveFleet, KeepsTheOldFileIfTheNewOneWouldNotLoad) {
  TempFleet temp({.machines = 2, .workers = 2});
  Fleet broken = temp.fleet();
  broken.workers[1].id = 0;
  EXPECT_TRUE(fails_with(save_fleet(broken, temp.file()), "already taken"));
  EXPECT_EQ(must(load_fleet(temp.file())), temp.fleet());
}

TEST(WriteConfig, KeepsLinksAndModes) {
  const TempFolder folder;
  must(write_config(folder.path() / "real", "one", Readers::anyone));
  fs::permissions(folder.path() / "real", fs::perms{0640});
  fs::create_symlink("real", folder.path() / "link");
  must(write_config(folder.path() / "link", "two", Readers::anyone));
  EXPECT_EQ(must(read_config(folder.path() / "real", Readers::anyone)), "two");
  EXPECT_EQ(fs::status(folder.path() / "real").permissions(), fs::perms{0640});
}

TEST(CreateFleet, WritesTheLargestSupportedFleetAndAKeyOnce) {
  const TempFolder folder;
  const fs::path file = folder.path() / "a \"new\" folder" / "big.toml";
  const Fleet fleet = must(create_fleet(file, {.machines = 1000, .workers = 8000}));
  EXPECT_EQ(must(load_fleet(file)), fleet);
  EXPECT_EQ(fleet.worker("w7999")->machine, fleet.machine("m999")->id);
  EXPECT_EQ(fleet.key_file, file.parent_path() / "big.key");
  EXPECT_EQ(must(load_keys(fleet.key_file)).size(), 1U);
  EXPECT_TRUE(fails_with(create_fleet(file, {}), "big.toml already exists"));
  fs::remove(file);
  EXPECT_TRUE(fails_with(create_fleet(file, {}), "big.key already exists"));
}

TEST(Namesakes, AreToldApartInFoundingsThatDrawTheSameEdits) {
  const auto joiner = [](std::uint64_t lineage, Level level) {
    WorkerEntry worker{.id = 6, .joined = true, .name = "joiner"};
    mark_joiner(worker, 0, lineage, level);
    return worker;
  };
  constexpr std::uint64_t kOne = 0x1234'5678'0000'0007;
  constexpr std::uint64_t kOther = 0x1234'5679'0000'0007;
  ASSERT_EQ(joiner(kOne, kLevel8).edits, joiner(kOther, kLevel8).edits);
  EXPECT_TRUE(is_same_joiner(joiner(kOne, kLevel8), joiner(kOne, kLevel8)));
  EXPECT_FALSE(is_same_joiner(joiner(kOne, kLevel8), joiner(kOther, kLevel8)));
  EXPECT_FALSE(is_same_joiner(joiner(7, kFirstLevel), joiner(7, kLevel8)));
  EXPECT_EQ(joiner(kOne, kFirstLevel).lineage, 0U) << "an agent of level 7 could not read it";
}

}  // namespace
}  // namespace hearsay::test
