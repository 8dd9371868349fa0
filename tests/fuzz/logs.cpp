// The decoders of a log's heads and pages.
#include <xxhash.h>

#include "fuzz/targets.hpp"
#include "protocol/state/copy_blocks.hpp"

namespace hearsay::fuzz {
namespace {

using Blob = std::vector<std::byte>;

struct WrittenLog {
  LogHead head;
  std::vector<Blob> records;
  std::vector<Blob> pages;
};

WrittenLog write_log(Reader& script) {
  sim::Random random(script.byte());
  WrittenLog log;
  const auto keep = [&](PageNumber, Bytes page) {
    log.pages.emplace_back(page.begin(), page.end());
  };
  for (std::uint64_t runs = 1 + random.below(3); runs != 0; --runs) {
    PageWriter writer(random.next() | 1);
    for (std::uint64_t left = 1 + random.below(6); left != 0; --left) {
      Blob& record = log.records.emplace_back(random.spread(1, 3 * kPageBytes) - 1);
      for (std::byte& byte : record) byte = static_cast<std::byte>(random.next());
      writer.append(record, keep);
      if (random.one_in(3)) writer.pad(keep);
    }
    writer.pad(keep);
    log.head.runs.push_back({writer.run(), 0, writer.end(), writer.last_sum()});
  }
  return log;
}

std::uint64_t give_true_sum(Blob& page) {
  const std::uint64_t sum = XXH3_64bits(&page[sizeof sum], page.size() - sizeof sum);
  std::memcpy(page.data(), &sum, sizeof sum);
  return sum;
}

// As a worker with a bug would: every sum is true, and the head names the result.
void chain_afresh(WrittenLog& log) {
  auto page = log.pages.begin();
  for (NamedPages& named : log.head.runs) {
    named.last_sum = 0;
    for (PageNumber number = 0; number < named.end; ++number, ++page) {
      std::memcpy(&(*page)[sizeof named.last_sum], &named.last_sum, sizeof named.last_sum);
      named.last_sum = give_true_sum(*page);
    }
  }
}

}  // namespace

void log_head(Bytes input) {
  Reader script(input);
  Buffer bytes;
  write_log(script).head.put(bytes);
  const unsigned how = script.byte();
  for (unsigned edits = how % 4; edits != 0; --edits)
    scribble({bytes.data(), bytes.size()}, script);
  if (how >= 224) bytes.truncate(script.byte() % bytes.size());
  if (how >= 240)
    bytes.append(script.rest().first(std::min<std::size_t>(script.rest().size(), 200)));
  const std::optional<LogHead> head = LogHead::take(bytes.bytes());
  Buffer again;
  if (head) head->put(again);
  if (head && !std::ranges::equal(again.bytes(), bytes.bytes()))
    sim::violate("garbled state", "two sequences of bytes are one head");

  CopyLabel label = CopyLabel::of(1, {1, 1}, true, bytes.bytes(), 1);
  label.is_head = true;
  Buffer block;
  put_copy(block, 1, label, bytes.bytes());
  CopyScan scan(1);
  if (!scan.feed(block.bytes())) sim::violate("agent failed", "a head's block was refused");
  const std::vector<CopyScan::Copy> copies = scan.finish();
  if (head ? copies.size() != 1 || *copies[0].head != *head : !copies.empty())
    sim::violate("garbled state", "the scan finds another head than was written");
}

void log_pages(Bytes input) {
  Reader script(input);
  WrittenLog log = write_log(script);
  const bool is_forged = script.byte() % 2 == 0;
  for (unsigned edits = script.byte() % 4; edits != 0; --edits) {
    const unsigned how = script.byte();
    Blob& page = log.pages[script.byte() % log.pages.size()];
    if (how % 8 == 0) page = Blob(log.pages[script.byte() % log.pages.size()]);
    scribble(std::span(page).first(how < 128 ? kPageHeaderBytes + 8 : kPageBytes), script);
    if (how % 2 == 0) give_true_sum(page);
  }
  if (is_forged) chain_afresh(log);

  PageReader reader(log.head);
  std::vector<Blob> records;
  for (const Blob& page : log.pages) {
    if (reader.status() != PageReader::Status::reading || !reader.feed(page)) break;
    while (const std::optional<Bytes> record = reader.next())
      records.emplace_back(record->begin(), record->end());
  }
  if (!is_forged && reader.status() == PageReader::Status::done && records != log.records)
    sim::violate("garbled state", "a read ended well with other records than were committed");
}

}  // namespace hearsay::fuzz
