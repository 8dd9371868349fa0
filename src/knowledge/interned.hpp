#pragma once

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

namespace hearsay {

// Makes equal values the same pointer, for as long as any is held. It must outlive them.
//
// While knowledge fills in, it has tens of thousands of short-lived values. The table is flat, with
// linear probing, so that a look costs one cache miss where a chained one costs several.
template <class T>
class Interned {
 public:
  Interned() = default;
  Interned(const Interned&) = delete;
  Interned& operator=(const Interned&) = delete;

  std::shared_ptr<const T> intern(std::uint64_t hash, const T& value) {
    for (std::size_t at = wrap(hash); slots_[at].value != nullptr; at = wrap(at + 1)) {
      if (slots_[at].hash == hash && *slots_[at].value == value) return slots_[at].owner.lock();
    }
    T* const copy = retired_ ? &(*retired_.release() = value) : new T(value);
    std::shared_ptr<const T> made(copy, [this, hash](T* unused) {
      erase(hash, unused);
      retired_.reset(unused);
    });
    if (++size_ * 4 > slots_.size() * 3) {
      for (Slot& slot : std::exchange(slots_, std::vector<Slot>(2 * slots_.size()))) {
        if (slot.value != nullptr) place(std::move(slot));
      }
    }
    place({hash, copy, made});
    ++made_;
    return made;
  }
  [[nodiscard]] std::size_t size() const { return size_; }
  // Counts the values that were not there yet.
  [[nodiscard]] std::uint64_t made() const { return made_; }

 private:
  struct Slot {
    std::uint64_t hash = 0;
    const T* value = nullptr;
    std::weak_ptr<const T> owner;
  };

  [[nodiscard]] std::size_t wrap(std::uint64_t index) const { return index & (slots_.size() - 1); }

  void place(Slot slot) {
    std::size_t at = wrap(slot.hash);
    while (slots_[at].value != nullptr) at = wrap(at + 1);
    slots_[at] = std::move(slot);
  }

  // Later slots move back into the hole, unless that would put one before its home.
  void erase(std::uint64_t hash, const T* value) {
    std::size_t hole = wrap(hash);
    while (slots_[hole].value != value) hole = wrap(hole + 1);
    for (std::size_t at = wrap(hole + 1); slots_[at].value != nullptr; at = wrap(at + 1)) {
      if (wrap(at - slots_[at].hash) < wrap(at - hole)) continue;
      slots_[hole] = std::move(slots_[at]);
      hole = at;
    }
    slots_[hole] = {};
    --size_;
  }

  std::vector<Slot> slots_ = std::vector<Slot>(16);  // A power of two, and never full.
  std::size_t size_ = 0;
  std::uint64_t made_ = 0;
  std::unique_ptr<T> retired_;  // Its memory is likely to be in the cache still.
};

}  // namespace hearsay
