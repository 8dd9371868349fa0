#include "check/life.hpp"

#include <xxhash.h>
#include <zlib.h>

#include <algorithm>

#include "record/words.hpp"

namespace hearsay::chaos {
namespace {

using GzFile = std::unique_ptr<gzFile_s, int (*)(gzFile)>;

// A column at a time, which compresses to three quarters of what rows do.
template <class T>
void write_table(Buffer& out, const std::vector<T>& rows) {
  out.varint(rows.size());
  for (std::size_t column = 0; column < WordsOf<T>().size(); ++column) {
    Word previous = 0;
    for (const T& row : rows) {
      const Word next = std::bit_cast<WordsOf<T>>(row)[column];
      out.step(std::exchange(previous, next), next);
    }
  }
}

template <class T>
void read_table(Reader& in, std::vector<T>& rows) {
  std::vector<WordsOf<T>> words(in.below(in.rest().size() + 1));
  for (std::size_t column = 0; column < WordsOf<T>().size(); ++column) {
    Word previous = 0;
    for (WordsOf<T>& row : words) previous = row[column] = in.step(previous);
  }
  rows.reserve(words.size());
  for (const WordsOf<T>& row : words) rows.push_back(std::bit_cast<T>(row));
}

void for_each_table(auto& life, auto action) {
  std::apply(
      [&](auto&... tables) { (action(tables), ...); },
      std::tie(life.sent, life.told, life.read, life.knows, life.claimed, life.judged, life.named,
               life.unheard, life.active, life.lively, life.purges, life.taken_in_time,
               life.reading, life.held, life.offsets, life.holds, life.holds_made, life.keepers,
               life.best_kept, life.published, life.copied, life.fetched, life.in_hand,
               life.rejected, life.confirmed_alone, life.disks_lost, life.requested,
               life.requests_taken, life.reassigned, life.requests_read));
}

void write_life(Buffer& out, const Life& life) {
  write_steps(out, LifeSummary{}, life.summary);
  for_each_table(life, [&](const auto& rows) { write_table(out, rows); });
  for (const Tally& tally : life.findings.tallies) {
    out.varint(tally.checked);
    out.varint(tally.violated);
    out.varint(tally.examples.size());
    for (const std::string& example : tally.examples) {
      out.varint(example.size());
      out.append(as_bytes(example));
    }
  }
}

Life read_life(Reader& in) {
  Life life;
  life.summary = read_steps(in, LifeSummary{});
  for_each_table(life, [&](auto& rows) { read_table(in, rows); });
  for (Tally& tally : life.findings.tallies) {
    tally.checked = in.varint();
    tally.violated = in.varint();
    tally.examples.resize(in.below(Findings::kExamples + 1));
    for (std::string& example : tally.examples) example = as_text(in.take(in.varint()));
  }
  return life;
}

}  // namespace

bool ChannelSample::has(Word sender, Word receiver) const {
  const Word channel = sender << 32 | receiver;
  return XXH3_64bits_withSeed(&channel, sizeof channel, seed) % one_in == 0;
}

std::span<const Knows> Life::readings_of(Word subject) const {
  return {std::ranges::lower_bound(knows, subject, {}, &Knows::subject),
          std::ranges::upper_bound(knows, subject, {}, &Knows::subject)};
}

Stamp Life::reading_by(Word subject, Micros time) const {
  const std::span<const Knows> readings = readings_of(subject);
  const auto later = std::ranges::upper_bound(readings, time, {}, &Knows::answered);
  return later == readings.begin() ? Stamp{} : later[-1].stamp;
}

void save_digest(const std::filesystem::path& file, const std::vector<Life>& lives) {
  Buffer out;
  out.varint(lives.size());
  for (const Life& life : lives) write_life(out, life);
  GzFile zipped(gzopen(file.c_str(), "wb"), gzclose);
  if (!zipped || gzfwrite(out.data(), 1, out.size(), zipped.get()) != out.size() ||
      gzclose(zipped.release()) != Z_OK) {
    throw std::runtime_error(fmt::format("cannot write {}", file.string()));
  }
}

std::vector<Life> load_digest(const std::filesystem::path& file) {
  constexpr unsigned kChunk = 1 << 20;
  const GzFile zipped(gzopen(file.c_str(), "rb"), gzclose);
  Buffer bytes;
  int count = -1;
  while (zipped && (count = gzread(zipped.get(), bytes.prepare(kChunk), kChunk)) > 0) {
    bytes.commit(static_cast<std::size_t>(count));
  }
  Reader in(bytes.bytes());
  std::vector<Life> lives;
  for (Word left = in.varint(); left > 0 && in.ok(); --left) lives.push_back(read_life(in));
  if (count < 0 || !in.ok() || !in.empty()) {
    throw std::runtime_error(fmt::format("{} is not a whole digest", file.string()));
  }
  return lives;
}

}  // namespace hearsay::chaos
