// Shared memory was last touched by another core, and the state of one channel among thousands is
// seldom still in the cache. These ask for what later messages need while this one is handled, so
// that the misses overlap. Any address is harmless.
#pragma once

#include <algorithm>
#include <cstddef>
#include <tuple>

namespace hearsay {

inline constexpr std::size_t kCacheLine = 64;
// Past this the processor sees the pattern by itself.
inline constexpr std::size_t kMostPrefetchBytes = 512;
// How many messages ahead to ask.
inline constexpr std::size_t kMostExpected = 8;
// The items between one hint of a `Lookahead` and the next.
inline constexpr std::size_t kLookaheadSpacing = 8;

inline void prefetch_line(const void* place) {
  __builtin_prefetch(place);
  // g++ takes a function that only prefetches to have no effect, and removes the calls to it.
  asm volatile("");
}

template <class T>
void prefetch(const T* object) {
  if (object == nullptr) return;
  const auto* start = reinterpret_cast<const std::byte*>(object);
  for (std::size_t at = 0; at < sizeof(T); at += kCacheLine) prefetch_line(start + at);
  if (alignof(T) < kCacheLine) prefetch_line(start + sizeof(T) - 1);
}

inline void prefetch_to_read(const std::byte* start, std::size_t bytes) {
  for (std::size_t at = 0; at < std::min(bytes, kMostPrefetchBytes); at += kCacheLine) {
    prefetch_line(start + at);
  }
}

inline void prefetch_to_write(const void* place, std::size_t bytes) {
  const auto* start = static_cast<const std::byte*>(place);
  for (std::size_t at = 0; at < std::min(bytes, kMostPrefetchBytes); at += kCacheLine) {
#ifdef __x86_64__
    // Without -mprfchw the builtin fetches a shared copy, and the write would still wait.
    asm volatile("prefetchw (%0)" : : "r"(start + at));
#else
    prefetch_line(start + at);
#endif
  }
}

// Runs ahead of a loop over a list, for items whose state lies at the end of a chain of misses.
// Each hint is called with an item's index, and may follow what the hint before it asked for, since
// that one is some items further on. So an item costs the same however long the list is.
template <class... Hints>
class Lookahead {
 public:
  explicit Lookahead(std::size_t count, Hints... hints) : count_(count), hints_(hints...) {
    for_each_hint([&](auto& hint, std::size_t lead) {
      for (std::size_t index = 0; index < std::min(lead, count); ++index) hint(index);
    });
  }
  // Call before each item.
  void advance() {
    for_each_hint([&](auto& hint, std::size_t lead) {
      if (next_ + lead < count_) hint(next_ + lead);
    });
    ++next_;
  }

 private:
  template <class Visit>
  void for_each_hint(Visit visit) {
    std::size_t lead = (sizeof...(Hints) + 1) * kLookaheadSpacing;
    std::apply([&](auto&... each) { (visit(each, lead -= kLookaheadSpacing), ...); }, hints_);
  }

  std::size_t count_;
  std::size_t next_ = 0;
  std::tuple<Hints...> hints_;
};

}  // namespace hearsay
