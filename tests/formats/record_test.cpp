// The bytes of the fleet record, and what becomes of a file that has been harmed.
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "formats/golden.hpp"
#include "protocol/record/record_file.hpp"
#include "record/samples.hpp"

namespace hearsay::consensus {
namespace {

// A file of three frames, whose records have entries 1, 2 and 3. The last has a vote too.
class RecordFormat : public testing::Test, Surroundings {
 protected:
  RecordFormat() { write_file(3); }

  void write_file(std::size_t count) {
    ends_.clear();
    FleetRecord record;
    Pledge pledge;
    RecordFile writer(*this, {.has_strays = true}, record, pledge);
    for (const RecordEntry& entry : std::span(entries).first(count)) {
      apply_entry(record, entry);
      writer.note_entry(encode(entry));
      if (entry.number == 3) pledge = {4, {3, 0xb3}, {2, 0xb2}, encode(entries[3])};
      writer.note_pledge();
      writer.update();
    }
  }

  [[nodiscard]] Result<StoredRecord> load(Bytes bytes) const {
    return load_record_file(bytes, fleet_.id);
  }
  // How many frames end by that offset.
  [[nodiscard]] EntryNumber frames_within(std::size_t size) const {
    return std::ranges::upper_bound(ends_, size) - ends_.begin();
  }

  std::vector<RecordEntry> entries = sample_entries();
  Buffer stored;

 private:
  [[nodiscard]] MachineId self() const override { return 0; }
  [[nodiscard]] const RecordTuning& tuning() const override { return tuning_; }
  [[nodiscard]] Time now() const override { return 0; }
  std::uint64_t random() override { return ++drawn_; }
  void warn(std::string_view) override {}
  [[nodiscard]] const Fleet& file() const override { return fleet_; }
  [[nodiscard]] bool may_keep_strays(const MachineEntry&) const override { return false; }
  [[nodiscard]] std::optional<Identity> in_reach(MachineId) const override { return {}; }
  void send(MachineId, const Word&) override {}
  void tell(LinkId, const Tidings&) override {}
  void store(const StoreJob& job, Stores::Then then) override {
    if (!job.appends) stored.clear();
    stored.append(job.bytes);
    ends_.push_back(stored.size());
    then({});
  }
  [[nodiscard]] Latch<RecordInventory>& inventory() const override { return inventory_; }

  Fleet fleet_ = test::sample_fleet();
  RecordTuning tuning_;
  mutable Latch<RecordInventory> inventory_{};
  std::uint64_t drawn_ = 0xd0;
  std::vector<std::size_t> ends_;
};

TEST_F(RecordFormat, IsUnchanged) {
  std::string text;
  FleetRecord record;
  for (const RecordEntry& entry : entries) {
    text += test::dump("entry " + std::to_string(entry.number), encode(entry));
    for (const auto& refusal : apply_entry(record, entry).refusals)
      EXPECT_FALSE(refusal) << refusal->reason;
  }
  text += test::dump("a snapshot of entry 3", encode(sample_record()));
  for (const Word& word : sample_words(sample_record()))
    text += test::dump("word " + std::to_string(word.index()), encode(word));
  for (const Tidings& tidings : sample_tidings(sample_record()))
    text += test::dump("tidings " + std::to_string(tidings.index()), encode(tidings));
  test::expect_golden("record.txt", text + test::dump("a file of three frames", stored.bytes()));
}

TEST_F(RecordFormat, AFileGivesBackItsRecordAndItsVote) {
  const StoredRecord loaded = load(stored.bytes()).value();
  EXPECT_EQ(loaded.record, sample_record());
  EXPECT_EQ(loaded.pledge.promised, (Ballot{3, 0xb3}));
  EXPECT_EQ(loaded.pledge.value, encode(entries[3]));
  EXPECT_EQ(loaded.writes, 3);
  EXPECT_TRUE(loaded.has_strays);
}

TEST_F(RecordFormat, ACutOrAFlippedBitCostsTheFramesFromThereOn) {
  const auto entry_in = [&](Bytes bytes) {
    return load(bytes).value_or(StoredRecord()).record.entry;
  };
  for (std::size_t place = 0; place < stored.size(); ++place) {
    EXPECT_EQ(entry_in(stored.bytes().first(place)), frames_within(place)) << place;
    Blob harmed = blob_of(stored.bytes());
    harmed[place] ^= std::byte{4};
    EXPECT_EQ(entry_in(harmed), frames_within(place)) << place;
  }
}

TEST_F(RecordFormat, AFileOfLevel8HasLineagesAndAFormatThatLevel7Refuses) {
  const auto format = [&] { return Reader(stored.bytes().subspan(8)).fixed<std::uint32_t>(); };
  EXPECT_EQ(format(), 2U);
  constexpr std::uint32_t kLineage = 0xfedc'ba98;
  entries[3].proposals.push_back(
      {.change = AddMachine{{.id = 2, .lineage = kLineage, .name = "m", .joined = true}}});
  entries[3].proposals.push_back(
      {.change = AddWorker{{.id = 9, .joined = true, .name = "k", .lineage = kLineage}}});
  EXPECT_EQ(encode(decode_entry(encode(entries[3])).value()), encode(entries[3]));
  write_file(4);
  EXPECT_EQ(format(), 3U);
  const FleetRecord record = load(stored.bytes()).value().record;
  EXPECT_EQ(record.machines.find(2)->lineage, kLineage);
  EXPECT_EQ(record.workers.find(9)->lineage, kLineage);
}

TEST_F(RecordFormat, AFileOfLevel9HasSeamsAndAFormatThatLevel8Refuses) {
  for (const RecordChange& change : std::vector<RecordChange>{
           DeclareLevel{0, 9, 4}, DeclareLevel{1, 9, 4}, RaiseLevel{9}, MarkSeam(),
           AddWorker{{.joined = true, .name = "k"}, true}, AbandonStay{0, 0}})
    entries[3].proposals.push_back({.change = change});
  EXPECT_EQ(encode(decode_entry(encode(entries[3])).value()), encode(entries[3]));
  write_file(4);
  EXPECT_EQ(Reader(stored.bytes().subspan(8)).fixed<std::uint32_t>(), 4U);
  const FleetRecord record = load(stored.bytes()).value().record;
  EXPECT_EQ(record.seams, (std::vector<Seam>{{4, entries[3].mark}}));
  EXPECT_TRUE(record.workers.find("k")->is_awaited);
  EXPECT_EQ(decode_record(encode(record)), record);
}

TEST_F(RecordFormat, ALaterFormatAndAnotherFleetAreToldApart) {
  EXPECT_EQ(load_record_file(stored.bytes(), 1).error().code, Errc::io);
  stored.patch(8, kNewestFileFormat + 1);
  EXPECT_EQ(load(stored.bytes()).error().code, Errc::io) << "only damage changes that alone";
  stored.patch(20, ~(kNewestFileFormat + 1));
  EXPECT_EQ(load(stored.bytes()).error().code, Errc::incompatible);
}

// The same samples, as the first format's release wrote them.
Blob first_format_sample(std::string_view title) {
  std::ifstream file(HEARSAY_GOLDEN_FOLDER "/record-1.txt");
  std::string line;
  while (std::getline(file, line) && line != title) {
  }
  Blob bytes;
  while (std::getline(file, line) && line.starts_with(' ')) {
    std::istringstream words(line);
    for (unsigned value = 0; words >> std::hex >> value;)
      bytes.push_back(static_cast<std::byte>(value));
  }
  return bytes;
}

TEST_F(RecordFormat, TheFirstGivesOneRecordByEntriesOrSnapshotAndKeepsItsVote) {
  const StoredRecord loaded = load(first_format_sample("a file of three frames")).value();
  EXPECT_EQ(loaded.record, decode_record(first_format_sample("a snapshot of entry 3")));
  EXPECT_EQ(loaded.record.workers.find("w")->owner, owner_of({.name = "w"}));
  EXPECT_EQ(loaded.record.workers.find("w")->set, sample_record().workers.find("w")->set);
  FleetRecord record;
  for (const char* title : {"entry 1", "entry 2", "entry 3"})
    apply_entry(record, decode_entry(first_format_sample(title)).value());
  EXPECT_EQ(record, loaded.record);

  const RecordEntry voted = decode_entry(loaded.pledge.value).value();
  EXPECT_EQ(encode(voted), first_format_sample("entry 4"));
  apply_entry(record, voted);
  EXPECT_FALSE(record.workers.find("w")->held_by);
  EXPECT_TRUE(record.machines.find("beta")->written_off);
  EXPECT_EQ(record.machines.find("beta")->newest_level, 7);
  EXPECT_EQ(decode_record(encode(record)), record);
}

TEST_F(RecordFormat, TheFirstOpensAtALevelThatItsOwnReleaseIsRefusedAt) {
  const Level level = decode_record(first_format_sample("a snapshot of entry 3")).value().level;
  EXPECT_TRUE(Levels().check(level, "this agent"));
  const Result<> met = Levels().check_peer(level, 6, 6);
  ASSERT_FALSE(met);
  EXPECT_EQ(met.error().code, Errc::incompatible);
}

}  // namespace
}  // namespace hearsay::consensus
