// Small values in great numbers, each with one writer, that others read without locks.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <span>

namespace hearsay {

// A value that was just put together is still in the processor's queue of stores. A load as wide as
// one of those takes its bytes from there, but a wider one waits for all of them to reach the
// cache.
template <std::size_t Size>
void copy_words(const void* from, void* to) {
  if constexpr (Size > 64 || Size % 4 != 0) {
    std::memcpy(to, from, Size);
  } else if constexpr (Size != 0) {
    std::conditional_t<Size == 4, std::uint32_t, std::uint64_t> word = 0;
    std::memcpy(&word, from, sizeof word);
    asm("" : "+r"(word));  // Keeps the compiler from joining the loads.
    std::memcpy(to, &word, sizeof word);
    copy_words<Size - sizeof word>(static_cast<const std::byte*>(from) + sizeof word,
                                   static_cast<std::byte*>(to) + sizeof word);
  }
}

// A writer's last write to any of its registers.
struct alignas(64) Redo {
  std::atomic<std::uint32_t> target;  // How far the register's version lies past this.
  std::atomic<std::uint32_t> size;
  std::array<std::byte, 120> value;

  // A writer's successor calls this before it writes any register. The target must lie in
  // `registers`, since whoever shares the memory may have changed it. Returns whether it does.
  bool finish(std::span<std::byte> registers) {
    std::byte* const end = reinterpret_cast<std::byte*>(this) + target.load() / 4 * 4;
    const std::size_t count = std::min<std::size_t>(size.load(), value.size());
    if (end < registers.data() + count || end >= registers.data() + registers.size()) return false;
    auto& version = *reinterpret_cast<std::atomic<std::uint32_t>*>(end);
    if (version.load() % 2 == 0) return true;
    std::memcpy(end - count, value.data(), count);
    version.fetch_add(1);
    return true;
  }
};

// A seqlock whose writer first puts the new value in its `Redo`. A reader that finds a write under
// way takes the value from there. So, like a `Latch`, a register is whole wherever its writer dies
// or stops, but it is kept once and not twice. All-zero memory is a valid instance. Only the first
// `Size` bytes of a value are kept, which spares its padding.
template <class T, std::size_t Size = sizeof(T)>
class Register {
  static_assert(Size % 4 == 0 && Size <= sizeof(T) && Size <= sizeof(Redo::value));

 public:
  // A register together with its writer's `Redo`.
  class Ref {
   public:
    Ref(Register& target, Redo& redo) : target_(target), redo_(redo) {}

    void store(const T& value) const {
      std::atomic<std::uint32_t>& version = target_.version_;
      const std::uint32_t odd = version.load(std::memory_order_relaxed) | 1;
      // These fences pair with the one in `load`: whoever sees the bytes that follow one also sees
      // that the version has moved.
      std::atomic_thread_fence(std::memory_order_release);
      redo_.target.store(
          reinterpret_cast<std::byte*>(&version) - reinterpret_cast<std::byte*>(&redo_),
          std::memory_order_relaxed);
      redo_.size.store(Size, std::memory_order_relaxed);
      copy_words<Size>(&value, redo_.value.data());
      version.store(odd, std::memory_order_release);
      std::atomic_thread_fence(std::memory_order_release);
      copy_words<Size>(&value, target_.bytes_.data());
      version.store(odd + 1, std::memory_order_release);
    }

    [[nodiscard]] T load() const {
      // Only a writer that does nothing else could outrun this many tries.
      for (int tries = 0; tries < 10000; ++tries) {
        const std::uint32_t version = target_.version_.load(std::memory_order_acquire);
        const T value = copy_of(version % 2 == 0 ? target_.bytes_.data() : redo_.value.data());
        std::atomic_thread_fence(std::memory_order_acquire);
        if (target_.version_.load(std::memory_order_relaxed) == version) return value;
      }
      return {};
    }

    // For the writer.
    [[nodiscard]] T live() const { return copy_of(target_.bytes_.data()); }

   private:
    static T copy_of(const std::byte* bytes) {
      T value;
      copy_words<Size>(bytes, &value);
      return value;
    }

    Register& target_;
    Redo& redo_;
  };

 private:
  std::array<std::byte, Size> bytes_;
  std::atomic<std::uint32_t> version_;
};

}  // namespace hearsay
