#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <unordered_map>

namespace hearsay {

// Makes equal values the same pointer, for as long as any is held. It must outlive them.
template <class T>
class Interned {
 public:
  Interned() = default;
  Interned(const Interned&) = delete;
  Interned& operator=(const Interned&) = delete;

  std::shared_ptr<const T> intern(std::uint64_t hash, const T& value) {
    for (auto [entry, end] = by_hash_.equal_range(hash); entry != end; ++entry) {
      if (auto found = entry->second.lock(); *found == value) return found;
    }
    T* const copy = retired_ ? &(*retired_.release() = value) : new T(value);
    std::shared_ptr<const T> made(copy, [this, hash](T* unused) {
      const auto [first, end] = by_hash_.equal_range(hash);
      const auto entry = std::find_if(first, end, [](auto& pair) { return pair.second.expired(); });
      if (entry != end) by_hash_.erase(entry);
      retired_.reset(unused);
    });
    by_hash_.emplace(hash, made);
    return made;
  }
  [[nodiscard]] std::size_t size() const { return by_hash_.size(); }

 private:
  std::unordered_multimap<std::uint64_t, std::weak_ptr<const T>> by_hash_;
  std::unique_ptr<T> retired_;  // Its memory is likely to be in the cache still.
};

}  // namespace hearsay
