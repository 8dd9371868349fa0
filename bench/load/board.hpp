// The memory that a host's processes share. The host makes it before it forks them, and it keeps
// what a worker recorded when that worker is killed.
#pragma once

#include <sys/mman.h>

#include <atomic>

#include "bench/load/failure.hpp"
#include "bench/load/note.hpp"
#include "bench/load/tally.hpp"
#include "bench/load/wait_split.hpp"

namespace hearsay::bench {

// Zeroed items that forked children share. A page costs nothing until it is touched.
template <class T>
class SharedArray {
 public:
  explicit SharedArray(std::size_t count) : bytes_(std::max<std::size_t>(count, 1) * sizeof(T)) {
    void* memory = mmap(nullptr, bytes_, PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) throw_errno("cannot map the benchmark's counters");
    items_ = static_cast<T*>(memory);
  }
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { munmap(items_, bytes_); }

  T& operator[](std::size_t index) const { return items_[index]; }
  T* operator->() const { return items_; }
  // Keeps the contents, but takes them out of this process's resident size.
  void drop_pages() const { madvise(items_, bytes_, MADV_DONTNEED); }

 private:
  std::size_t bytes_;
  T* items_;
};

// Written by one worker alone, and by its successor.
struct alignas(64) WorkerSlot {
  std::atomic<bool> opened;
  std::atomic<bool> settled;     // It has sent its last message, and read every outcome.
  std::atomic<bool> must_close;  // Only this one is the host's to write.
  std::atomic<std::uint64_t> sent;
  std::atomic<std::uint64_t> received;
  // These two are read once the worker has ended.
  Books books;
  std::uint64_t library_peak_bytes;
};

class Board {
 public:
  explicit Board(const Plan& plan);

  // Also corrects the clock of a run that has started.
  void start(Clock::time_point epoch) { control_->epoch = epoch; }
  [[nodiscard]] bool started() const { return epoch() != Clock::time_point{}; }
  [[nodiscard]] RunTime now() const { return Clock::now() - epoch(); }
  [[nodiscard]] Deadline deadline(RunTime time) const { return epoch() + time; }

  // When the sending stops. Always a whole second.
  [[nodiscard]] RunTime end() const { return control_->end.load(std::memory_order_relaxed); }
  void end_soon();
  // Nobody needs the workers to receive any longer.
  void finish() { control_->finished = true; }
  [[nodiscard]] bool finished() const { return control_->finished; }

  // Set before `start`, for machines that the run starts without.
  [[nodiscard]] bool& absent(MachineId machine) const { return absent_[machine]; }
  [[nodiscard]] WorkerSlot& slot(WorkerId worker) const { return slots_[worker]; }
  // Of the healthy messages that this worker received.
  [[nodiscard]] FineHistogram& waits(WorkerId receiver, std::uint32_t window) const {
    return waits_[std::size_t{receiver} * windows_ + window];
  }
  // Healthy messages from this host to any worker that were refused or failed.
  [[nodiscard]] std::atomic<std::uint64_t>& losses(WorkerId receiver, std::uint32_t window) const {
    return losses_[std::size_t{receiver} * windows_ + window];
  }

  // Of the healthy messages from that machine to this host, in the windows.
  void note_wait_from(MachineId sender, Duration wait) const {
    std::atomic<Duration>& longest = longest_from_[sender];
    for (Duration known = longest.load(std::memory_order_relaxed);
         wait > known && !longest.compare_exchange_weak(known, wait);) {
    }
  }
  [[nodiscard]] Duration longest_wait_from(MachineId sender) const { return longest_from_[sender]; }

  void add(std::uint32_t second, Tally Second::*part, const Tally& tally);
  [[nodiscard]] const Second& second(std::uint32_t index) const { return timeline_[index]; }
  void add(const WaitSplit& split);
  [[nodiscard]] const WaitSplit& split() const { return split_[0]; }
  // Of the messages from or to failing machines.
  void add_to_tenth(RunTime intended, std::uint64_t Tally::*count);
  void add_to_tenth(RunTime intended, Duration wait);
  [[nodiscard]] const Tally& tenth(std::size_t index) const { return tenths_[index]; }
  // Those that began in the warm-up are not counted.
  void chain_started(const Chain& chain) const;
  void chain_finished(const Chain& chain, RunTime now) const;
  [[nodiscard]] const Tally& chains(std::size_t kind) const { return chains_[kind]; }
  // So that a long run's records do not show as a worker's own growth.
  void drop_record_pages() const;

  // Counts it. The first few of a run are described on standard error.
  void violation(Violation kind, const std::string& description);
  [[nodiscard]] ViolationCounts violations() const;

  // Never waits for another process. On a swamped host each turn at a lock costs a wait for a core,
  // so thousands of workers would queue at it for seconds.
  void write(std::span<const Note> notes) const;
  void write(const Note& note) const { write({&note, 1}); }
  [[nodiscard]] std::vector<Note> notes() const;

 private:
  struct Control {
    std::atomic<Clock::time_point> epoch;
    std::atomic<RunTime> end;
    std::atomic<bool> finished;
    alignas(64) std::array<std::atomic<std::uint64_t>, kViolationNames.size()> violations;
    std::atomic<std::size_t> note_pages;  // Taken so far.
  };
  // Only the process that took it writes to it.
  struct alignas(4096) NotePage {
    std::atomic<std::uint32_t> count;
    std::array<Note, 4088 / sizeof(Note)> notes;
  };
  static constexpr std::size_t kMostNotePages = 1 << 20;

  [[nodiscard]] Clock::time_point epoch() const { return control_->epoch; }

  std::uint32_t windows_;
  RunTime warmup_;
  std::size_t tenth_count_;
  SharedArray<Control> control_{1};
  SharedArray<WaitSplit> split_{1};
  SharedArray<bool> absent_;
  SharedArray<WorkerSlot> slots_;
  SharedArray<FineHistogram> waits_;
  SharedArray<std::atomic<std::uint64_t>> losses_;
  SharedArray<std::atomic<Duration>> longest_from_;
  SharedArray<Second> timeline_;
  SharedArray<Tally> tenths_;
  SharedArray<Tally> chains_;
  SharedArray<NotePage> note_pages_{kMostNotePages};
  mutable NotePage* note_page_ = nullptr;  // This process's latest, or else its parent's.
  mutable pid_t note_writer_ = 0;
};

}  // namespace hearsay::bench
