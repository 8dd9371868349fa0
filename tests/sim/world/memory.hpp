// Shared memory, and a meter for an agent's heap.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "ipc/view.hpp"

namespace hearsay::sim {

// A zeroed file that grows in place. Touching it past its end is a fault, as with a real one.
class Mapping {
 public:
  Mapping();
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  void grow(std::size_t bytes);
  [[nodiscard]] std::byte* base() const { return base_; }
  // Without what was allocated apart.
  [[nodiscard]] std::size_t size() const { return front_; }

  [[nodiscard]] bool contains(std::span<std::byte> part) const {
    return part.data() >= base_ && part.data() + part.size() <= base_ + kMappingReserve;
  }
  // The whole pages of a released part are zeroed, and touching them is a fault, as in a full
  // tmpfs. Allocating past the end leaves a hole.
  void allocate(std::span<std::byte> part);
  // For the parts of a mailbox that only agents map, far past all the rest.
  void allocate_apart(std::span<std::byte> part);
  void release(std::span<std::byte> part);
  // What allocating it would take.
  [[nodiscard]] std::size_t lacking(std::span<std::byte> part) const;
  [[nodiscard]] bool is_hole(const void* address) const {
    return released_.at((static_cast<const std::byte*>(address) - base_) / page_bytes());
  }
  [[nodiscard]] std::size_t allocated() const { return size_ - released_pages_ * page_bytes(); }

 private:
  static std::size_t page_bytes();
  void mark(std::size_t first_page, std::size_t end_page, bool released);

  std::byte* base_;
  std::vector<bool> released_;
  std::size_t released_pages_ = 0;
  std::size_t size_ = 0;
  std::size_t front_ = 0;
};

// While it lives, `new` adds to the account and `delete` takes from it. Null charges nobody.
// Sanitizers need their own `new`, so under them the account stays at 0.
class Charge {
 public:
  explicit Charge(std::int64_t* account) : outer_(std::exchange(current, account)) {}
  Charge(const Charge&) = delete;
  Charge& operator=(const Charge&) = delete;
  ~Charge() { current = outer_; }

  static inline std::int64_t* current = nullptr;

 private:
  std::int64_t* outer_;
};

}  // namespace hearsay::sim
