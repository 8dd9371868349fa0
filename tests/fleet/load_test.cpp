#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "fleet/save.hpp"
#include "sample.hpp"

namespace hearsay::test {
namespace {

using namespace std::chrono_literals;

TEST(LoadFleet, SortsByIdAndFillsInDefaults) {
  const Fleet expected{
      .id = 0xab,
      .key_file = "/etc/hearsay/fleet.key",
      .state_dir = "/etc/hearsay/fleet.state",
      .run_dir = "/dev/shm/hearsay-00000000000000ab",
      .settings = {.delivery_timeout = 1500ms, .worker_memory = 16 << 20},
      .machines = {{2, 0, "a", "a.example:7400", "a.example:7400", "", "east", true, false},
                   {3, 0, "old", "a.example:7400", "a.example:7400", "", "", false, true},
                   {7, 0, "b", "[2001:db8::1]:7400", "[::]:7400", "", "", false, false}},
      .workers = {{.id = 0, .name = "gone", .machine = 3, .retired = true},
                  {.id = 1, .name = "db", .machine = 2},
                  {.id = 5, .name = "web.1", .machine = 7, .moves = 2}},
      .written = {"fleet.key", "fleet.state", "/dev/shm/hearsay-00000000000000ab"}};
  const Fleet fleet = sample();
  EXPECT_EQ(fleet, expected);
  EXPECT_EQ(fleet.worker(5), fleet.worker("web.1"));
  EXPECT_EQ(fleet.worker(4), nullptr);
  EXPECT_EQ(fleet.state_dir_of(*fleet.machine(7)), "/etc/hearsay/fleet.state/b");
}

TEST(LoadFleet, ReadsWindowsTextLikeClean) {
  std::string text = "\xEF\xBB\xBF";
  for (const char c : kSample) text += c == '\n' ? "  \r\n" : std::string(1, c);
  EXPECT_EQ(must(parse_fleet(text, kSampleFile)), sample());
}

std::string repeated(std::string_view text, std::size_t count) {
  std::string all;
  while (count-- > 0) all += text;
  return all;
}

TEST(LoadFleet, RefusesWhatWouldExhaustTheParsersStackOrMemory) {
  const std::string deep = repeated("a.", 300'000) + "a";
  for (const std::string& line : {
           deep + " = 1",
           "[" + deep + "]",
           "[[" + deep + "]]",
           "x = { " + deep + " = 1 }",
           repeated("'=' . ", 300'000) + "a = 1",
           repeated("\"\\\",\".", 300'000) + "a = 1",
           "x = { y = \"\"\"#\"\"\"\", " + deep + " = 1 }",
           "x = { y = '\\', " + deep + " = 1 }",
           "x = " + repeated("[", 300'000),
           "x = " + repeated("{ a = ", 300'000),
           "x = [" + repeated("1,", 3'000'000) + "]",
       }) {
    const auto fleet = parse_fleet("# It's \"\n" + line + '\n' + std::string(kSample), kSampleFile);
    ASSERT_FALSE(fleet);
    const std::string& error = fleet.error().detail;
    EXPECT_NE(error.find("fleet.toml:2: "), std::string::npos) << error;
    EXPECT_EQ(error.find("unknown key"), std::string::npos) << error;
  }
}

// Enough of them for many batches.
class ManyWorkers : public testing::TestWithParam<std::string_view> {
 protected:
  static constexpr int kCount = 2000;

  static std::string entry(int name, int id) {
    return fmt::format(fmt::runtime(GetParam()), fmt::format("\"w.{}\"", name), id);
  }
  // The machines come last, so that a misplaced cut would lose them.
  static std::string file_with(std::string_view last_entry) {
    std::string text = "format = 1\nid = '1'\n[workers] # [machines]\n";
    for (int id = 0; id < kCount; ++id) text += entry(id, id);
    return text.append(last_entry) + "[machines]\nm = { id = 0, address = 'a:1' }\n";
  }
  static std::string place_of_last_entry() {
    return fmt::format("fleet.toml:{}: ", 4 + kCount * std::ranges::count(GetParam(), '\n'));
  }
};

TEST_P(ManyWorkers, AreAllReadInEachLayout) {
  const Fleet fleet = must(parse_fleet(file_with(""), kSampleFile));
  ASSERT_EQ(fleet.workers.size(), kCount);
  for (const WorkerEntry& worker : fleet.workers) {
    EXPECT_EQ(worker.name, fmt::format("w.{}", worker.id));
  }
}

TEST_P(ManyWorkers, MayNotShareANameOrAnIdHoweverFarApart) {
  EXPECT_TRUE(fails_with(parse_fleet(file_with(entry(kCount, 0)), kSampleFile),
                         "id: already taken by \"w.0\""));
  EXPECT_FALSE(parse_fleet(file_with(entry(0, kCount)), kSampleFile));
}

TEST_P(ManyWorkers, HaveTheirMistakesPlaced) {
  for (const char* line : {"x = { id = 2000\n", "x = 'm\n", "x = 1\n", "x = \"\n", "x = }\n"}) {
    EXPECT_TRUE(fails_with(parse_fleet(file_with(line), kSampleFile), place_of_last_entry()));
  }
}

INSTANTIATE_TEST_SUITE_P(Layouts, ManyWorkers,
                         testing::Values("{0} = {{ id = {1}, machine = 'm' }} # }}'\n",
                                         "  {0}={{id={1},machine=\"\"\"\r\nm\"\"\"}}\r\n\r\n",
                                         "[workers.{0}]\nid = {1}\n\nmachine = 'm'\n",
                                         "[ workers . {0} ]\nid = {1}\nmachine = 'm'\n",
                                         "{0}.id = {1}\n{0}.machine = 'm'\n"));

TEST(LoadFleet, CountsNoDotsInCommentsOrText) {
  const std::string dots = repeated("../", 100);
  EXPECT_TRUE(parse_fleet("key_file = '" + dots + "k' # " + dots + '\n' + std::string(kSample),
                          kSampleFile));
}

TEST(LoadFleet, NamesTheLineAndCauseOfEachMistake) {
  struct Case {
    std::string_view from, to, error;
  };
  for (const auto& [from, to, error] : std::to_array<Case>({
           {"format = 1", "format = 2", "fleet.toml:1: format: this version reads only"},
           {"format = 1", "", "\"format\" is missing"},
           {"00000000000000ab", "xyz", ":2: id: expected up to 16 hex"},
           {"[settings]", "run_dir = '~/run'\n[settings]", ":3: run_dir: expected an absolute"},
           {"[settings]", "run_dir = 'fleet.state/'\n[settings]", ":3: run_dir: run_dir and state"},
           {"[settings]", "[setings]", ":3: unknown key \"setings\""},
           {"delivery_timeout", "timeout", ":4: settings: unknown key \"timeout\""},
           {"\"1.5 s\"", "5", ":4: settings: delivery_timeout: \"5\" is not a duration"},
           {"16 MiB", "1 MiB", ":5: settings: worker_memory: 1 MiB is out of range"},
           {"16 MiB", "4 MiB", "needs a worker_memory of at least 8 MiB"},
           {"id = 7", "id = 2", ":8: machine \"a\": id: already taken by \"b\" on line 7"},
           {"id = 7", "id = 8192", ":7: machine \"b\": id: expected a whole number from 0 to 8191"},
           {"id = 7, ", "", ":7: machine \"b\": \"id\" is missing"},
           {"[2001:DB8:0::1]", "a.EXAMPLE", ":8: machine \"a\": address: already taken by \"b\""},
           {"A.example:7400", "A.example", ":8: machine \"a\": address: \"A.example\" is not"},
           {"A.example", "0.0.0.0", "other machines cannot dial 0.0.0.0"},
           {"zone = \"east\"", "metrics = 'a.example:7400'", "needs a port of its own"},
           {"witness = true", "witness = 'yes'", ":8: machine \"a\": witness: expected true or"},
           {"id = 3,", "id = 3, witness = true,", ":9: machine \"old\": a retired machine cannot"},
           {"\"web.1\"", "web.1", "a name with a dot needs quotes"},
           {"\"web.1\"", "\"../\\u001b\"", ":11: \"../\\x1b\" is not a valid name"},
           {"moves = 2", "moves = 18014398509481984",
            ":11: worker \"web.1\": moves: expected a whole number"},
           {"db =", "gone =", "fleet.toml:13: "},
           {"id = 1,", "id = 5,", ":12: worker \"db\": id: already taken by \"web.1\" on line 11"},
           {"machine = \"a\"", "machine = \"c\"", ":12: worker \"db\": machine: \"c\" is not in"},
           {"machine = \"a\"", "machine = \"old\"", "\"old\" is retired; move or retire"},
           {"{ id = 1, machine = \"a\" }", "1", ":12: worker \"db\": expected a table"},
           {"[workers]", "[workers", "fleet.toml:10: "},
       })) {
    EXPECT_TRUE(fails_with(parse_fleet(replaced(kSample, from, to), kSampleFile), error));
  }
  EXPECT_TRUE(fails_with(parse_fleet("format = 1\nid = '1'", "f"), "at least one machine"));
  EXPECT_TRUE(fails_with(load_fleet(TempFolder().path()), "Is a directory"));
  EXPECT_TRUE(fails_with(load_fleet(TempFolder().path() / "none"), "No such file"));
}

// A worker's host program must survive whatever the file holds.
TEST(LoadFleet, RefusesOrRoundTripsEveryDamagedFile) {
  constexpr std::string_view kAlphabet = "[]{}=,.\"'#\n\r \\-+_:0a9eTZ\xC3\xA9\xFF";
  std::mt19937 random(1);
  for (int round = 0; round < 20000; ++round) {
    std::string text(kSample);
    for (auto edits = 1 + random() % 3; edits > 0; --edits) {
      const std::size_t place = random() % text.size();
      const std::size_t removed = random() % 3;
      text.replace(place, removed, 1, kAlphabet[random() % kAlphabet.size()]);
    }
    if (const auto fleet = parse_fleet(text, kSampleFile)) {
      ASSERT_EQ(must(parse_fleet(format_fleet(*fleet, kSampleFile), kSampleFile)), *fleet) << text;
    } else {
      ASSERT_TRUE(fails_with(fleet, "fleet.toml:")) << text;
    }
  }
}

TEST(Witnesses, AreFiveSpreadOverZonesOrAllOfASmallFleet) {
  std::vector<MachineEntry> machines(12);
  for (std::size_t index = 0; index < machines.size(); ++index) {
    machines[index].zone = std::to_string(index / 4);
  }
  machines[0].retired = true;
  choose_witnesses(machines);
  std::string marks;
  for (const MachineEntry& machine : machines) marks += machine.witness ? 'W' : '.';
  EXPECT_EQ(marks, ".WW.WW..W...");

  const Fleet small = must(parse_fleet(replaced(kSample, ", witness = true", ""), kSampleFile));
  EXPECT_EQ(std::ranges::count_if(small.machines, &MachineEntry::witness), 2);
}

}  // namespace
}  // namespace hearsay::test
