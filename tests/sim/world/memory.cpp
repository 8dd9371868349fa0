#include "sim/world/memory.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <new>

#include "ipc/view.hpp"

namespace hearsay::sim {

Mapping::Mapping()
    : base_(static_cast<std::byte*>(mmap(nullptr, kMappingReserve, PROT_NONE,
                                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
  if (base_ == MAP_FAILED) throw std::bad_alloc();
}

Mapping::~Mapping() { munmap(base_, kMappingReserve); }

std::size_t Mapping::page_bytes() { return getpagesize(); }

void Mapping::grow(std::size_t bytes) {
  if (bytes <= size_) return;
  if (bytes > kMappingReserve) throw std::bad_alloc();
  allocate({base_ + size_, bytes - size_});
}

void Mapping::mark(std::size_t first_page, std::size_t end_page, bool released) {
  for (std::size_t page = first_page; page < end_page; ++page) {
    released_pages_ = released_pages_ - released_[page] + released;
    released_[page] = released;
  }
  std::byte* const start = base_ + first_page * page_bytes();
  const std::size_t bytes = (end_page - first_page) * page_bytes();
  if (released) madvise(start, bytes, MADV_DONTNEED);
  if (mprotect(start, bytes, released ? PROT_NONE : PROT_READ | PROT_WRITE) != 0) {
    throw std::bad_alloc();
  }
}

void Mapping::allocate(std::span<std::byte> part) {
  front_ = std::max<std::size_t>(front_, part.data() + part.size() - base_);
  allocate_apart(part);
}

void Mapping::allocate_apart(std::span<std::byte> part) {
  const std::size_t start = part.data() - base_;
  if (start + part.size() > size_) {
    size_ = start + part.size();
    const std::size_t pages = (size_ + page_bytes() - 1) / page_bytes();
    const std::size_t first_new = released_.size();
    released_.resize(pages);
    mark(first_new, pages, true);
  }
  mark(start / page_bytes(), (start + part.size() + page_bytes() - 1) / page_bytes(), false);
}

std::size_t Mapping::lacking(std::span<std::byte> part) const {
  const std::size_t start = part.data() - base_;
  std::size_t pages = 0;
  for (std::size_t page = start / page_bytes(); page * page_bytes() < start + part.size(); ++page)
    pages += page >= released_.size() || released_[page] ? 1 : 0;
  return pages * page_bytes();
}

void Mapping::release(std::span<std::byte> part) {
  const std::size_t start = part.data() - base_;
  const std::size_t first = (start + page_bytes() - 1) / page_bytes();
  const std::size_t end = std::min((start + part.size()) / page_bytes(), released_.size());
  if (first < end) mark(first, end, true);
}

}  // namespace hearsay::sim

#ifndef HEARSAY_SANITIZED
namespace {

using hearsay::sim::Charge;

void* charged(void* block) {
  if (block == nullptr) throw std::bad_alloc();
  if (Charge::current != nullptr) *Charge::current += malloc_usable_size(block);
  return block;
}

void release(void* block) {
  if (Charge::current != nullptr) *Charge::current -= malloc_usable_size(block);
  std::free(block);
}

}  // namespace

// The array and non-throwing forms are defined by the standard in terms of these.
void* operator new(std::size_t bytes) { return charged(std::malloc(bytes)); }
void* operator new(std::size_t bytes, std::align_val_t alignment) {
  return charged(memalign(static_cast<std::size_t>(alignment), bytes));
}
void operator delete(void* block) noexcept { release(block); }
void operator delete(void* block, std::size_t) noexcept { release(block); }
void operator delete(void* block, std::align_val_t) noexcept { release(block); }
void operator delete(void* block, std::size_t, std::align_val_t) noexcept { release(block); }
#endif
