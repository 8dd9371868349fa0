#include <xxhash.h>

#include "fuzz/targets.hpp"
#include "record/chamber.hpp"
#include "record/samples.hpp"

namespace hearsay::fuzz {
namespace {

using consensus::Blob;

Blob harmed(Blob bytes, Reader& script) {
  for (int left = script.byte() % 4; left != 0; --left) scribble(bytes, script);
  return bytes;
}

// Any record that can be read must stay so under any entry that can.
void apply_harmed_entries(Reader& script) {
  FleetRecord record;
  for (const RecordEntry& sample : consensus::sample_entries()) {
    RecordEntry entry =
        consensus::decode_entry(harmed(consensus::encode(sample), script)).value_or(sample);
    entry.number = record.entry + 1;
    entry.follows = record.mark;
    apply_entry(record, entry);
    const Blob snapshot = consensus::encode(record);
    if (record.entry < kEntryLimit && consensus::decode_record(snapshot) != record)
      sim::violate("garbled record", "entry {} leaves a record that does not read back",
                   entry.number);
    record = consensus::decode_record(harmed(snapshot, script)).value_or(record);
  }
}

// With true checksums, or nothing behind them would be parsed.
Blob harmed_file(Bytes file, std::uint64_t checksum, Reader& script) {
  constexpr std::size_t kHeadBytes = 20;
  Blob bytes = harmed(consensus::blob_of(file), script);
  Reader in(bytes);
  for (in.take(kHeadBytes); !in.empty();) {
    const std::size_t place = bytes.size() - in.rest().size();
    in.take(sizeof checksum);
    const Bytes body = in.take(in.fixed<std::uint32_t>());
    if (!in.ok()) break;
    checksum = XXH3_64bits_withSeed(body.data(), body.size(), checksum);
    std::memcpy(&bytes[place], &checksum, sizeof checksum);
  }
  return bytes;
}

void mislead(sim::Chamber& chamber, Reader& script) {
  sim::Member& member = chamber[script.byte() % 3];
  const std::uint8_t how = script.byte();
  const auto any_of = [&](const auto& samples) {
    return harmed(consensus::encode(samples[script.byte() % samples.size()]), script);
  };
  if (how % 8 == 0) {
    const Blob file =
        harmed_file(member.disk.record().fleet_record.bytes(), chamber.file.id, script);
    if (!consensus::load_record_file(file, chamber.file.id)) return;
    member.kill();
    member.disk.restore({{}, sim::FileImage(file)});
    member.start();
  } else if (!member.runs()) {
    member.start();
  } else if (how % 2 == 0) {
    const auto tidings =
        consensus::decode_tidings(any_of(consensus::sample_tidings(member.record())));
    if (tidings) member.keeper->on_tidings(1 + how / 8 % 3, *tidings);
  } else if (const auto word =
                 consensus::decode_word(any_of(consensus::sample_words(member.record())))) {
    member.keeper->on_word(how / 8 % 4, *word);
  }
  member.wake();
}

}  // namespace

void fleet_record(Bytes input) {
  Reader script(input);
  if (script.byte() % 2 == 0) return apply_harmed_entries(script);
  sim::Chamber chamber(sim::make_fleet(3, 3));
  chamber.is_honest = false;
  chamber.timeline.run_for(script.byte() * kMillisecond);
  while (!script.empty()) {
    mislead(chamber, script);
    chamber.timeline.run_for((Time{1} << script.byte() % 16) * 10 * kMicrosecond);
  }
  chamber.timeline.run_for(kSecond);
}

}  // namespace hearsay::fuzz
