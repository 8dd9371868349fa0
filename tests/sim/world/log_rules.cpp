#include "sim/world/log_rules.hpp"

namespace hearsay::sim {
namespace {

std::optional<CopyScan::Copy> head_in(const Computer& computer, Bytes block) {
  constexpr std::size_t kFormatAt = 16;
  // Only to save time: no even format is a head's.
  if (Reader(block.subspan(kFormatAt)).fixed<std::uint16_t>() % 2 == 0) return std::nullopt;
  CopyScan scan(computer.fleet.id);
  std::ignore = scan.feed(block);
  std::vector<CopyScan::Copy> copies = scan.finish();
  if (copies.empty() || !copies.front().head) return std::nullopt;
  return std::move(copies.front());
}

bool are_pages_synced(const Computer& computer, Owner owner, const LogHead& head,
                      bool excuses_harm) {
  const std::uint32_t file_pages = computer.tuning.logs.file_pages;
  for (const NamedPages& named : head.runs) {
    std::uint64_t sum = named.last_sum;  // 0 after a page that is excused.
    for (PageNumber number = named.end; number-- != named.first;) {
      const LogFile file{{owner, named.run}, number / file_pages};
      if (excuses_harm && computer.disk.logs.was_harmed(file)) {
        sum = 0;
        continue;
      }
      const LogFiles::Page bytes =
          computer.disk.logs.synced(file, static_cast<std::uint32_t>(number % file_pages));
      const auto page = bytes ? LogPage::take(*bytes, named.run, number) : std::nullopt;
      if (!page || (sum != 0 && page->sum != sum)) return false;
      sum = page->previous;
    }
  }
  return true;
}

}  // namespace

bool has_synced_pages(const Computer& computer, Owner owner, const LogHead& head) {
  return are_pages_synced(computer, owner, head, false);
}

std::vector<CopyScan::Copy> synced_heads(const Computer& computer) {
  std::vector<CopyScan::Copy> heads;
  for (const CopyFile::Block& block : computer.disk.copies.synced()) {
    if (auto head = block ? head_in(computer, *block) : std::nullopt)
      heads.push_back(std::move(*head));
  }
  return heads;
}

void require_pages_first(const Computer& computer, const CopyJob& job) {
  if (job.kind != CopyJob::Kind::write) return;
  for (std::size_t at = 0; at < job.bytes.size(); at += kCopyBlockBytes) {
    const auto copy = head_in(computer, job.bytes.subspan(at, kCopyBlockBytes));
    if (copy && !are_pages_synced(computer, copy->label.owner, *copy->head, true)) {
      violate("unsynced pages", "c{} writes a head of w{} before its pages are synced",
              computer.index(), copy->label.subject);
    }
  }
}

void require_named_pages_stay(const Computer& computer, const LogJob& job) {
  const bool is_write = job.kind == LogJob::Kind::write;
  if (!is_write && job.kind != LogJob::Kind::remove) return;
  const std::uint32_t file_pages = computer.tuning.logs.file_pages;
  const auto harms = [&](PageNumber number) {
    const auto place = static_cast<std::uint32_t>(number % file_pages);
    const LogFiles::Page old = computer.disk.logs.synced(job.file, place);
    if (!old || !LogPage::take(*old, job.file.run.run, number)) return false;
    const std::size_t at = (place - job.first) * kPageBytes;
    return !is_write || (place >= job.first && at < job.bytes.size() &&
                         !starts_with(job.bytes.subspan(at), *old));
  };
  for (const CopyScan::Copy& copy : synced_heads(computer)) {
    for (const NamedPages& named : copy.head->runs) {
      if (RunKey{copy.label.owner, named.run} != job.file.run) continue;
      const PageNumber start = job.file.index * file_pages;
      for (PageNumber number = std::max(named.first, start);
           number < std::min(named.end, start + file_pages); ++number) {
        if (!harms(number)) continue;
        violate("named pages", "c{} {} page {}, which a head of w{} names", computer.index(),
                is_write ? "changes" : "removes", number, copy.label.subject);
      }
    }
  }
}

}  // namespace hearsay::sim
