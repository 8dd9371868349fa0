// Ways for one process to publish values that others read without locks. All-zero memory is a
// valid, empty instance of each.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <cstring>
#include <thread>

#include "base/prefetch.hpp"
#include "fleet/fleet.hpp"
#include "ipc/register.hpp"
#include "knowledge/row.hpp"

namespace hearsay {

static_assert(std::atomic<std::uint64_t>::is_always_lock_free);

// A small value with one writer. It is kept twice, and one release store switches copies, so it
// is whole wherever the writer dies and a stopped writer delays no reader.
template <class T>
class Latch {
 public:
  void store(const T& value) {
    const std::uint64_t next = version_.load(std::memory_order_relaxed) + 1;
    // Pairs with the fence in `read`: whoever sees these bytes sees that their copy was retired.
    std::atomic_thread_fence(std::memory_order_release);
    copy_words<sizeof value>(&value, &copies_[next & 1]);
    version_.store(next, std::memory_order_release);
  }

  // Calls `look` on the value until it ran undisturbed, and returns its result. `look` may see a
  // torn value, and must stay in bounds if it does.
  template <class Look>
  auto read(Look look) const {
    // Only a writer that does nothing else could outrun this many tries.
    for (int tries = 0; tries < 10000; ++tries) {
      const std::uint64_t version = version_.load(std::memory_order_acquire);
      auto result = look(copies_[version & 1]);
      std::atomic_thread_fence(std::memory_order_acquire);
      if (version_.load(std::memory_order_relaxed) == version) return result;
    }
    return decltype(look(copies_[0])){};
  }
  [[nodiscard]] T load() const {
    return read([](const T& value) { return value; });
  }

  // For the writer: the live copy, for changes that are valid word by word.
  T& live() { return copies_[version_.load(std::memory_order_relaxed) & 1]; }

 private:
  std::atomic<std::uint64_t> version_;
  std::array<T, 2> copies_;
};

// A larger value with one writer, edited in place. A reader gives up on a writer that died or
// stopped in an edit, so this holds only what may go unanswered.
template <class T>
class Seqlock {
 public:
  template <class Change>
  void edit(Change change) {
    const std::uint64_t odd = version_.load(std::memory_order_relaxed) | 1;
    version_.store(odd, std::memory_order_relaxed);
    std::atomic_thread_fence(std::memory_order_release);
    change(value_);
    version_.store(odd + 1, std::memory_order_release);
  }
  // For the writer.
  [[nodiscard]] const T& peek() const { return value_; }
  [[nodiscard]] bool torn() const { return (version_.load(std::memory_order_relaxed) & 1) != 0; }

  // Calls `copy` until it ran undisturbed, and says whether it did.
  template <class Copy>
  bool read(Copy copy) const {
    for (int tries = 0; tries < 2000; ++tries) {
      const std::uint64_t version = version_.load(std::memory_order_acquire);
      if ((version & 1) != 0) {
        // On a single core, the writer cannot finish until the reader gives way.
        std::this_thread::yield();
        continue;
      }
      copy(value_);
      std::atomic_thread_fence(std::memory_order_acquire);
      if (version_.load(std::memory_order_relaxed) == version) return true;
    }
    return false;
  }
  [[nodiscard]] T copy() const {
    T result;
    return read([&](const T& value) { result = value; }) ? result : T{};
  }

 private:
  std::atomic<std::uint64_t> version_;
  T value_;
};

// The ids whose entries one side has changed. It never fills. A mark can be lost when
// either side dies, so whoever takes over looks at every entry.
template <std::size_t Ids>
class DirtyAmong {
 public:
  void mark(std::size_t id) {
    words_[id / 64].fetch_or(std::uint64_t{1} << (id % 64));
    // A reader that has yet to clear this bit will find the word as it now is.
    const std::uint64_t bit = std::uint64_t{1} << (id / 64 % 64);
    if ((summary_[id / 4096].load() & bit) == 0) summary_[id / 4096].fetch_or(bit);
  }

  // Starts loading what `mark` will change.
  void expect(std::size_t id) const { prefetch_to_write(&words_[id / 64 % words_.size()], 1); }

  // Cheaper where the id is often marked already. A sequentially consistent fence must come between
  // the change and this, so that a reader which has yet to clear the mark will see the change.
  void mark_after_fence(std::size_t id) {
    if ((words_[id / 64].load() >> (id % 64) & 1) == 0 ||
        (summary_[id / 4096].load() >> (id / 64 % 64) & 1) == 0)
      mark(id);
  }

  [[nodiscard]] bool any() const {
    std::uint64_t all = 0;
#pragma GCC unroll 16
    for (const auto& word : summary_) all |= word.load(std::memory_order_acquire);
    return all != 0;
  }

  // Starts loading what `drain` will change.
  void expect_drain() const {
    for_each_bit(tops(), [&](std::size_t top) {
      for_each_bit(summary_[top].load(std::memory_order_relaxed),
                   [&](std::size_t middle) { expect((top * 64 + middle) * 64); });
    });
  }
  template <class Visit>
  void drain(Visit visit) {
    for_each_bit(tops(), [&](std::size_t top) {
      const std::uint64_t marked = summary_[top].exchange(0);
      // An exchange waits for its line before the next can ask for its own.
      for_each_bit(marked, [&](std::size_t middle) { expect((top * 64 + middle) * 64); });
      for_each_bit(marked, [&](std::size_t middle) {
        const std::size_t word = top * 64 + middle;
        if (word >= words_.size()) return;
        for_each_bit(words_[word].exchange(0), [&](std::size_t bit) { visit(word * 64 + bit); });
      });
    });
  }

 private:
  // The words of the summary that have a mark. In most fleets only the first can.
  [[nodiscard]] std::uint64_t tops() const {
    std::uint64_t later = 0;
#pragma GCC unroll 16
    for (std::size_t top = 1; top < summary_.size(); ++top)
      later |= summary_[top].load(std::memory_order_acquire);
    std::uint64_t tops = summary_[0].load(std::memory_order_acquire) != 0 ? 1 : 0;
    for (std::size_t top = 1; later != 0 && top < summary_.size(); ++top)
      tops |= std::uint64_t{summary_[top].load(std::memory_order_relaxed) != 0} << top;
    return tops;
  }

  alignas(64) std::array<std::atomic<std::uint64_t>, (Ids + 4095) / 4096> summary_;
  std::array<std::atomic<std::uint64_t>, (Ids + 63) / 64> words_;
};
using DirtySet = DirtyAmong<kMaxWorkers>;
// For a set that is seldom used, whose own bits are in the groups of 64 ids, and grow with those.
using DirtyGroups = DirtyAmong<blocks_for(kMaxWorkers)>;

}  // namespace hearsay
