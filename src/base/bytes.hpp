// Reading and writing the little-endian integers and varints that every format is made of.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <hearsay/types.hpp>
#include <memory>
#include <utility>

#include "base/prefetch.hpp"

namespace hearsay {

static_assert(std::endian::native == std::endian::little, "the formats are little-endian");

constexpr std::uint64_t zigzag(std::int64_t value) {
  return (static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63);
}

constexpr std::int64_t unzigzag(std::uint64_t value) {
  return static_cast<std::int64_t>((value >> 1) ^ (0 - (value & 1)));
}

inline bool starts_with(Bytes bytes, Bytes start) {
  return bytes.size() >= start.size() && std::memcmp(bytes.data(), start.data(), start.size()) == 0;
}

// The C library's copy. In g++ 12, `std::ranges::copy` moves constant bytes one at a time, and a
// `memcpy` that is known to be short becomes `rep movs`, which is slow to start.
inline void copy_bytes(Bytes from, std::byte* to) {
  if (!from.empty()) std::memmove(to, from.data(), from.size());
}

inline constexpr std::size_t kLongestVarint = 10;

// Writes as a `Buffer` does, into room that is known to be there. A byte that is stored could be a
// part of any object, so a buffer's own fields are loaded again after each. This one's are not.
class Cursor {
 public:
  explicit Cursor(std::byte* place) : place_(place) {}

  [[nodiscard]] std::byte* place() const { return place_; }
  template <class T>
  [[gnu::always_inline]] void fixed(T value) {
    std::memcpy(place_, &value, sizeof value);
    place_ += sizeof value;
  }
  [[gnu::always_inline]] void byte(unsigned value) { fixed(static_cast<std::uint8_t>(value)); }
  [[gnu::always_inline]] void varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) byte(static_cast<unsigned>(value | 0x80));
    byte(static_cast<unsigned>(value));
  }
  // The step from `from` to `to`, in either direction, modulo 2^64.
  [[gnu::always_inline]] void step(std::uint64_t from, std::uint64_t to) {
    varint(zigzag(static_cast<std::int64_t>(to - from)));
  }

 private:
  std::byte* place_;
};

// A queue of bytes: appended at the back, dropped from the front. It keeps its memory, so a
// buffer in steady use allocates nothing. Offsets count from the front.
class Buffer {
 public:
  Buffer() = default;
  Buffer(Buffer&& other) noexcept { *this = std::move(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    memory_ = std::move(other.memory_);
    capacity_ = std::exchange(other.capacity_, 0);
    begin_ = std::exchange(other.begin_, 0);
    end_ = std::exchange(other.end_, 0);
    return *this;
  }

  [[nodiscard]] std::size_t size() const { return end_ - begin_; }
  [[nodiscard]] bool empty() const { return end_ == begin_; }
  [[nodiscard]] std::size_t capacity() const { return capacity_; }
  [[nodiscard]] std::byte* data() { return memory_.get() + begin_; }
  [[nodiscard]] Bytes bytes() const { return {memory_.get() + begin_, size()}; }

  // Room for `count` more bytes, of which `commit` then keeps some.
  std::byte* prepare(std::size_t count) {
    if (capacity_ - end_ < count) make_room(count);
    return memory_.get() + end_;
  }
  void commit(std::size_t count) { end_ += count; }

  void append(Bytes more) {
    if (more.empty()) return;
    std::memcpy(prepare(more.size()), more.data(), more.size());
    commit(more.size());
  }
  // With its length in front.
  void sized(Bytes more) {
    varint(more.size());
    append(more);
  }
  template <class T>
  void fixed(T value) {
    std::memcpy(prepare(sizeof value), &value, sizeof value);
    commit(sizeof value);
  }
  void byte(unsigned value) { fixed(static_cast<std::uint8_t>(value)); }
  // Calls `write(cursor)`, which may put so many fields, none longer than a varint can be.
  template <class Write>
  [[gnu::always_inline]] void compose(std::size_t fields, Write write) {
    std::byte* const start = prepare(fields * kLongestVarint);
    Cursor cursor(start);
    write(cursor);
    commit(static_cast<std::size_t>(cursor.place() - start));
  }
  void varint(std::uint64_t value) {
    compose(1, [value](Cursor& out) { out.varint(value); });
  }
  void step(std::uint64_t from, std::uint64_t to) {
    varint(zigzag(static_cast<std::int64_t>(to - from)));
  }
  template <class T>
  void patch(std::size_t offset, T value) {
    std::memcpy(data() + offset, &value, sizeof value);
  }

  // Starts loading the place of the next appends.
  void prefetch_end() const {
    prefetch_to_write(memory_.get() + end_, std::min(capacity_ - end_, kMostPrefetchBytes));
  }

  void drop_front(std::size_t count) {
    begin_ += count;
    if (begin_ == end_) clear();
  }
  void truncate(std::size_t new_size) { end_ = begin_ + new_size; }
  void clear() { begin_ = end_ = 0; }
  // Gives the memory back if the buffer is empty and holds more than `keep` bytes.
  void trim(std::size_t keep) {
    if (empty() && capacity_ > keep) *this = {};
  }

 private:
  void make_room(std::size_t count) {
    const std::size_t used = size();
    // Sliding only when it frees half as much as it moves keeps appends amortised O(1).
    if (used + count <= capacity_ && begin_ >= used / 2) {
      std::memmove(memory_.get(), data(), used);
    } else {
      const std::size_t capacity = std::max<std::size_t>(256, used + used / 2 + count);
      auto larger = std::make_unique_for_overwrite<std::byte[]>(capacity);
      if (used != 0) std::memcpy(larger.get(), data(), used);
      memory_ = std::move(larger);
      capacity_ = capacity;
    }
    begin_ = 0;
    end_ = used;
  }

  std::unique_ptr<std::byte[]> memory_;
  std::size_t capacity_ = 0;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

// Reads untrusted bytes. Past the end or after `fail`, every read gives zeros and `ok` is false,
// so a decoder checks once, before it acts.
class Reader {
 public:
  explicit Reader(Bytes bytes) : rest_(bytes) {}

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] bool empty() const { return rest_.empty(); }
  [[nodiscard]] Bytes rest() const { return rest_; }
  void fail() {
    ok_ = false;
    rest_ = {};
  }

  Bytes take(std::uint64_t count) {
    if (count > rest_.size()) {
      fail();
      return {};
    }
    const Bytes taken = rest_.first(count);
    rest_ = rest_.subspan(count);
    return taken;
  }
  Bytes sized() { return take(varint()); }
  template <class T>
  T fixed() {
    T value{};
    if (const Bytes taken = take(sizeof value); !taken.empty()) {
      std::memcpy(&value, taken.data(), sizeof value);
    }
    return value;
  }
  std::uint8_t byte() { return fixed<std::uint8_t>(); }
  std::uint64_t varint() {
    const Bytes rest = rest_;
    std::uint64_t value = 0;
#pragma GCC unroll 10
    for (std::size_t length = 0; length < kLongestVarint; ++length) {
      if (length == rest.size()) break;
      const auto next = std::to_integer<std::uint64_t>(rest[length]);
      value |= (next & 0x7f) << 7 * length;
      if (next >= 0x80) continue;
      rest_ = rest.subspan(length + 1);
      return value;
    }
    fail();
    return 0;
  }
  // A varint that must be below `limit`.
  template <class T = std::size_t>
  T below(std::uint64_t limit) {
    const std::uint64_t value = varint();
    if (value < limit) return static_cast<T>(value);
    fail();
    return T{};
  }
  std::uint64_t step(std::uint64_t from) {
    return from + static_cast<std::uint64_t>(unzigzag(varint()));
  }

 private:
  Bytes rest_;
  bool ok_ = true;
};

}  // namespace hearsay
