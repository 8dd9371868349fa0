#include "ipc/log_format.hpp"

// Clients link no hashing library.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/assert.hpp"

namespace hearsay {
namespace {

constexpr std::uint16_t kPageFormat = 1;
constexpr std::uint32_t kHeadFormat = 1;
constexpr std::uint16_t kOutlivesEarlier = 1;
using RecordLength = std::uint32_t;

std::uint64_t sum_of_page(Bytes page) {
  const Bytes covered = page.subspan(sizeof(std::uint64_t));
  return XXH3_64bits(covered.data(), covered.size());
}

template <class T>
std::byte* put_field(std::byte* to, T value) {
  std::memcpy(to, &value, sizeof value);
  return to + sizeof value;
}

}  // namespace

std::optional<LogPage> LogPage::take(Bytes page, RunId run, PageNumber number) {
  if (page.size() != kPageBytes) return std::nullopt;
  Reader in(page);
  LogPage taken{
      .sum = in.fixed<std::uint64_t>(), .previous = in.fixed<std::uint64_t>(), .payload = {}};
  if (in.fixed<RunId>() != run || in.fixed<PageNumber>() != number ||
      in.fixed<std::uint16_t>() != kPageFormat)
    return std::nullopt;
  taken.payload = in.take(in.fixed<std::uint16_t>());
  if (taken.payload.empty() || taken.sum != sum_of_page(page)) return std::nullopt;
  return taken;
}

std::optional<LogHead> LogHead::take(Bytes bytes) {
  Reader in(bytes);
  const auto format = in.fixed<std::uint32_t>();
  const auto flags = in.fixed<std::uint16_t>();
  const auto count = in.fixed<std::uint16_t>();
  if (format != kHeadFormat || flags > kOutlivesEarlier || count > kMostRuns ||
      bytes.size() != bytes_for(count))
    return std::nullopt;
  LogHead head{.runs = {},
               .outlives_earlier = flags == kOutlivesEarlier,
               .saved = {in.fixed<std::uint64_t>(), in.fixed<std::uint64_t>()}};
  head.runs.reserve(count);
  while (!in.empty()) {
    const NamedPages named{in.fixed<RunId>(), in.fixed<PageNumber>(), in.fixed<PageNumber>(),
                           in.fixed<std::uint64_t>()};
    if (named.run == 0 || named.first >= named.end || named.end > kPageLimit ||
        std::ranges::count(head.runs, named.run, &NamedPages::run) != 0)
      return std::nullopt;
    head.runs.push_back(named);
  }
  return head;
}

void LogHead::put(Buffer& out) const {
  HEARSAY_ASSERT(runs.size() <= kMostRuns);
  out.fixed(kHeadFormat);
  out.fixed(outlives_earlier ? kOutlivesEarlier : std::uint16_t{0});
  out.fixed(static_cast<std::uint16_t>(runs.size()));
  out.fixed(saved.incarnation);
  out.fixed(saved.event);
  for (const NamedPages& named : runs) {
    out.fixed(named.run);
    out.fixed(named.first);
    out.fixed(named.end);
    out.fixed(named.last_sum);
  }
}

std::uint64_t LogHead::pages() const {
  std::uint64_t total = 0;
  for (const NamedPages& named : runs) total += named.end - named.first;
  return total;
}

void PageWriter::append(Bytes record, const Emit& emit) {
  HEARSAY_ASSERT(record.size() <= kMostLogRecordBytes);
  const auto length = static_cast<RecordLength>(record.size());
  add(std::as_bytes(std::span(&length, 1)), emit);
  add(record, emit);
}

void PageWriter::add(Bytes bytes, const Emit& emit) {
  while (!bytes.empty()) {
    const Bytes piece = bytes.first(std::min(bytes.size(), kPagePayloadBytes - used_));
    copy_bytes(piece, &page_[kPageHeaderBytes + used_]);
    used_ += piece.size();
    bytes = bytes.subspan(piece.size());
    if (used_ == kPagePayloadBytes) pad(emit);
  }
}

void PageWriter::pad(const Emit& emit) {
  if (used_ == 0) return;
  std::ranges::fill(std::span(page_).subspan(kPageHeaderBytes + used_), std::byte{});
  std::byte* next = put_field(&page_[sizeof last_sum_], last_sum_);
  next = put_field(next, run_);
  next = put_field(next, end_);
  next = put_field(next, kPageFormat);
  put_field(next, static_cast<std::uint16_t>(std::exchange(used_, 0)));
  last_sum_ = sum_of_page(page_);
  put_field(page_.data(), last_sum_);
  emit(end_++, page_);
}

std::size_t PageWriter::pages_to_commit(std::size_t record_bytes) const {
  return (used_ + sizeof(RecordLength) + record_bytes + kPagePayloadBytes - 1) / kPagePayloadBytes;
}

std::optional<Bytes> PageReader::next() {
  stream_.drop_front(std::exchange(given_, 0));
  if (is_broken_ || run_ == head_.runs.size()) return std::nullopt;
  Reader in(stream_.bytes());
  const auto length = in.fixed<RecordLength>();
  const Bytes record = in.take(length);
  is_broken_ = length > kMostLogRecordBytes;
  if (in.ok() && !is_broken_) {
    given_ = sizeof length + length;
    return record;
  }
  if (const NamedPages rest = wanted(); rest.first == rest.end) {
    is_broken_ |= !stream_.empty();
    ++run_;
    fed_ = 0;
  }
  return std::nullopt;
}

PageReader::Status PageReader::status() const {
  if (is_broken_) return Status::broken;
  return run_ == head_.runs.size() ? Status::done : Status::reading;
}

NamedPages PageReader::wanted() const {
  NamedPages rest = head_.runs.at(run_);
  rest.first += fed_;
  return rest;
}

bool PageReader::feed(Bytes page) {
  const NamedPages rest = wanted();
  HEARSAY_ASSERT(rest.first < rest.end && given_ == 0);
  const std::optional<LogPage> taken = LogPage::take(page, rest.run, rest.first);
  if (!taken || (fed_ != 0 && taken->previous != last_sum_) ||
      (rest.first + 1 == rest.end && taken->sum != rest.last_sum))
    return false;
  last_sum_ = taken->sum;
  ++fed_;
  stream_.append(taken->payload);
  return true;
}

}  // namespace hearsay
