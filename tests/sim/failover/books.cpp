#include "sim/failover/books.hpp"

#include <algorithm>
#include <ranges>

#include "ipc/state.hpp"

namespace hearsay::sim {

void Items::add(std::size_t item) {
  bits_.resize(std::max(bits_.size(), item / 8 + 1));
  bits_[item / 8] |= std::byte{1} << item % 8;
}

bool Items::has(std::size_t item) const {
  return item / 8 < bits_.size() && (bits_[item / 8] & std::byte{1} << item % 8) != std::byte{};
}

std::optional<std::size_t> Items::lacked_of(const Items& others) const {
  for (std::size_t at = 0; at < others.bits_.size(); ++at) {
    const std::byte lacked = others.bits_[at] & ~(at < bits_.size() ? bits_[at] : std::byte{});
    if (lacked != std::byte{}) return 8 * at + std::countr_zero(static_cast<unsigned>(lacked));
  }
  return std::nullopt;
}

void Items::merge(std::size_t offset, Bytes bits) {
  while (!bits.empty() && bits.back() == std::byte{}) bits = bits.first(bits.size() - 1);
  bits_.resize(std::max(bits_.size(), offset + bits.size()));
  for (const std::byte one : bits) bits_[offset++] |= one;
}

void Digest::add(Bytes record) {
  ++records;
  sum = Random(sum + record.size()).next() ^ publication_checksum(record);
}

Books::Career& Books::opened(WorkerId worker, Incarnation incarnation) {
  const auto [career, is_new] = careers_[worker].try_emplace(incarnation, worker, incarnation);
  if (!is_new) violate("reused", "{:#x} has incarnation {:#x} twice", worker, incarnation);
  ++tally.incarnations;
  return career->second;
}

// Whichever came first: the resume, or the save.
void Books::require_carried(const Career& earlier, const Career& later) {
  if (!later.resumed) return;
  if (const auto item = later.resumed->lacked_of(earlier.saved)) {
    violate("lost save", "{:#x}/{:x} has saved item {}, and {:x} has resumed without it",
            earlier.worker, earlier.incarnation, *item, later.incarnation);
  }
}

void Books::resumed(Career& career, Items items) {
  career.resumed = std::move(items);
  ++tally.resumes;
  for (const auto& [incarnation, earlier] : careers_[career.worker]) {
    if (incarnation == career.incarnation) break;
    require_carried(earlier, career);
    tally.resumes_beside_old += earlier.is_open ? 1 : 0;
  }
}

void Books::saved(Career& career, Items items) {
  career.saved = std::move(items);
  for (const auto& [incarnation, later] : careers_[career.worker] | std::views::reverse) {
    if (incarnation == career.incarnation) break;
    require_carried(career, later);
    ++tally.saves_beside_new;
  }
}

Items Books::saved_of(WorkerId worker) {
  Items all;
  for (const auto& [incarnation, career] : careers_[worker]) all.merge(0, career.saved.bytes());
  return all;
}

void Books::read(WorkerId worker, Stamp stamp, Digest digest, const Items& items,
                 const Items& least) {
  const auto commit = commits_.find({worker, stamp});
  if (stamp.known() ? commit == commits_.end() || commit->second != digest : digest != Digest()) {
    violate("garbled log", "a read of {:#x} gives {} records, which are not those of {:x}:{}",
            worker, digest.records, stamp.incarnation, stamp.event);
  }
  if (const auto item = items.lacked_of(least))
    violate("lost save", "a read of {:#x} lacks item {}, which was saved", worker, *item);
  ++tally.log_reads;
}

void Books::received(WorkerId reader, std::size_t item) {
  if (received_[reader].has(item)) violate("duplicate", "{:#x} got item {} twice", reader, item);
  if (denied_[reader].has(item)) violate("outcome", "{:#x} got item {}, once denied", reader, item);
  received_[reader].add(item);
}

void Books::told(const Outcome& outcome) {
  const WorkerId reader = outcome.first.receiver;
  for (const auto& [id, item] : std::ranges::subrange(messages_.lower_bound(outcome.first),
                                                      messages_.upper_bound(outcome.last))) {
    const auto has_saved_it = [item = item](const auto& one) { return one.second.saved.has(item); };
    if ((outcome.fate == Fate::delivered && std::ranges::none_of(careers_[reader], has_saved_it)) ||
        (outcome.fate == Fate::not_delivered && received_[reader].has(item)))
      violate("outcome", "item {} of {:#x} is wrongly {}", item, reader, name(outcome.fate));
    if (outcome.fate == Fate::not_delivered) denied_[reader].add(item);
    tally.delivered += outcome.fate == Fate::delivered ? 1 : 0;
  }
}

}  // namespace hearsay::sim
