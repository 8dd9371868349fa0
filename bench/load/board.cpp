#include "bench/load/board.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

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
      chains_(plan.chains.size()),
      notes_fd_(memfd_create("hearsay-bench-notes", MFD_CLOEXEC)) {
  // O_APPEND keeps the writes of different processes apart.
  if (notes_fd_ < 0 || fcntl(notes_fd_, F_SETFL, O_APPEND) < 0) {
    throw_errno("cannot make the benchmark's notes");
  }
  control_->end = std::chrono::seconds(plan.total_seconds());
}

Board::~Board() { close(notes_fd_); }

void Board::end_soon() {
  // Far enough ahead that no worker has already sent past it.
  const RunTime soon = now() + std::chrono::milliseconds(200);
  control_->end = std::min<RunTime>(end(), std::chrono::ceil<std::chrono::seconds>(soon));
}

void Board::add(std::uint32_t second, Tally Second::*part, const Tally& tally) {
  (timeline_[second].*part).combine(tally, add_shared);
}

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
  const auto written = ::write(notes_fd_, notes.data(), notes.size_bytes());
  if (written != static_cast<ssize_t>(notes.size_bytes())) throw_errno("cannot write a note");
}

std::vector<Note> Board::notes() const {
  struct stat status {};
  if (fstat(notes_fd_, &status) < 0) throw_errno("cannot read the notes");
  std::vector<Note> notes(static_cast<std::size_t>(status.st_size) / sizeof(Note));
  const std::size_t bytes = notes.size() * sizeof(Note);
  if (pread(notes_fd_, notes.data(), bytes, 0) != static_cast<ssize_t>(bytes)) {
    throw_errno("cannot read the notes");
  }
  return notes;
}

}  // namespace hearsay::bench
