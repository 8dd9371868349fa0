// Keeps a reader's resident share of a large shared mapping under a limit.
#pragma once

#include <bitset>
#include <cstdint>

namespace hearsay {

// The reader says what it is about to touch. When that would pass the limit, all of its pages are
// unmapped. The file keeps them, so a later access costs only a minor fault. For one thread.
class PageBudget {
 public:
  // On a fault, Linux maps all the pages of the aligned window around it.
  static constexpr std::size_t kWindowBytes = 64 << 10;

  explicit PageBudget(std::function<void()> unmap_all) : unmap_all_(std::move(unmap_all)) {}

  // What was touched before the first call is not known, so a new limit starts afresh.
  void set_limit(std::size_t bytes) {
    if (most_windows_ == bytes / kWindowBytes) return;
    most_windows_ = bytes / kWindowBytes;
    start_afresh();
  }

  template <class T>
  void touch(const T& object) {
    static_assert(sizeof(T) <= kWindowBytes);
    const auto address = reinterpret_cast<std::uintptr_t>(&object);
    const std::size_t first = address / kWindowBytes % kWindows;
    const std::size_t last = (address + sizeof(T) - 1) / kWindowBytes % kWindows;
    if (touched_[first] && touched_[last]) return;
    if (windows_ + 2 > most_windows_) start_afresh();
    for (const std::size_t window : {first, last}) {
      windows_ += touched_[window] ? 0 : 1;
      touched_[window] = true;
    }
  }

  // Counts what a copy has touched too.
  void add(const PageBudget& copy) {
    touched_ |= copy.touched_;
    windows_ = touched_.count();
    if (windows_ > most_windows_) start_afresh();
  }

 private:
  static constexpr std::size_t kWindows = 8192;  // More than any mapping spans.

  void start_afresh() {
    unmap_all_();
    touched_.reset();
    windows_ = 0;
  }

  std::function<void()> unmap_all_;
  std::bitset<kWindows> touched_;
  std::size_t windows_ = 0;
  std::size_t most_windows_ = 0;
};

}  // namespace hearsay
