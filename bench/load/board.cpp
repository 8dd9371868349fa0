#include "bench/load/board.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <utility>

namespace hearsay::bench {
namespace {

void add_shared(std::uint64_t& total, std::uint64_t count) {
  if (count != 0) std::atomic_ref(total).fetch_add(count, std::memory_order_relaxed);
}

}  // namespace

Board::Board(const Plan& plan)
    : windows_(plan.windows),
      warmup_(std::chrono::seconds(plan.warmup)),
      tenth_count_(plan.tenths()),
      absent_(plan.machines),
      slots_(plan.workers()),
      waits_(plan.workers() * plan.windows),
      losses_(plan.workers() * plan.windows),
      longest_from_(plan.machines),
      timeline_(plan.total_seconds()),
      tenths_(tenth_count_),
      chains_(plan.chains.size()) {
  control_->end = std::chrono::seconds(plan.total_seconds());
}

void Board::end_soon() {
  // Far enough ahead that no worker has already sent past it.
  const RunTime soon = now() + std::chrono::milliseconds(200);
  control_->end = std::min<RunTime>(end(), std::chrono::ceil<std::chrono::seconds>(soon));
}

void Board::add(std::uint32_t second, Tally Second::*part, const Tally& tally) {
  (timeline_[second].*part).combine(tally, add_shared);
}

void Board::add(const WaitSplit& split) { split_->combine(split, add_shared); }

void Board::add_to_tenth(RunTime intended, std::uint64_t Tally::*count) {
  const auto index = static_cast<std::size_t>(intended / kTenth);
  if (index < tenth_count_) add_shared(tenths_[index].*count, 1);
}

void Board::add_to_tenth(RunTime intended, Duration wait) {
  const auto index = static_cast<std::size_t>(intended / kTenth);
  if (index >= tenth_count_) return;
  add_shared(tenths_[index].waits.counts[CoarseHistogram::bucket_of(wait)], 1);
}

void Board::chain_started(const Chain& chain) const {
  if (chain.began >= warmup_) add_shared(chains_[chain.kind].sent, 1);
}

void Board::chain_finished(const Chain& chain, RunTime now) const {
  if (chain.began < warmup_) return;
  Tally& tally = chains_[chain.kind];
  add_shared(tally.received, 1);
  add_shared(tally.waits.counts[CoarseHistogram::bucket_of(now - chain.began)], 1);
}

void Board::drop_record_pages() const {
  waits_.drop_pages();
  timeline_.drop_pages();
  tenths_.drop_pages();
  if (note_page_ != nullptr) note_pages_.drop_pages();
}

void Board::violation(Violation kind, const std::string& description) {
  constexpr std::uint64_t kDescribed = 5;
  const auto index = static_cast<std::size_t>(kind);
  if (control_->violations[index]++ < kDescribed) {
    fmt::print(stderr, "violation ({}): {}\n", kViolationNames[index], description);
  }
}

ViolationCounts Board::violations() const {
  ViolationCounts counts{};
  std::ranges::copy(control_->violations, counts.begin());
  return counts;
}

void Board::write(std::span<const Note> notes) const {
  if (const pid_t self = getpid(); std::exchange(note_writer_, self) != self) note_page_ = nullptr;
  for (const Note& note : notes) {
    if (note_page_ == nullptr || note_page_->count == note_page_->notes.size()) {
      const std::size_t index = control_->note_pages++;
      if (index >= kMostNotePages) throw Failure("the run has too many notes");
      note_page_ = &note_pages_[index];
    }
    note_page_->notes[note_page_->count] = note;
    ++note_page_->count;
  }
}

std::vector<Note> Board::notes() const {
  std::vector<Note> notes;
  const std::size_t pages = std::min(control_->note_pages.load(), kMostNotePages);
  for (std::size_t index = 0; index < pages; ++index) {
    const NotePage& page = note_pages_[index];
    notes.insert(notes.end(), page.notes.begin(), page.notes.begin() + page.count);
  }
  return notes;
}

}  // namespace hearsay::bench
