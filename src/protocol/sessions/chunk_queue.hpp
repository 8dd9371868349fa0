// A queue of bytes that takes over whole buffers, and so never moves a byte. One long `Buffer`
// would slide its contents down again and again, which for a fast stream is more copying than all
// the rest.
#pragma once

#include <vector>

#include "base/bytes.hpp"

namespace hearsay {

class ChunkQueue {
 public:
  [[nodiscard]] std::size_t size() const { return size_; }
  // The memory of the chunks that have bytes, and of those that are kept to be used again.
  [[nodiscard]] std::size_t held_bytes() const { return lists_ ? capacity_of(lists_->full) : 0; }
  [[nodiscard]] std::size_t spare_bytes() const { return lists_ ? capacity_of(lists_->used) : 0; }

  // Takes the bytes of `chunk`, and leaves it empty, with a used chunk's memory if there is one.
  void push(Buffer& chunk) {
    if (!lists_) lists_ = std::make_unique<Lists>();
    size_ += chunk.size();
    lists_->full.push_back(std::move(chunk));
    if (lists_->used.empty()) return;
    chunk = std::move(lists_->used.back());
    lists_->used.pop_back();
  }

  // From this offset, which must be below `size`, to the end of its chunk.
  [[nodiscard]] Bytes from(std::size_t offset) const {
    auto chunk = lists_->full.begin();
    for (; offset >= chunk->size(); ++chunk) offset -= chunk->size();
    return chunk->bytes().subspan(offset);
  }

  // Returns how many of them it did not have.
  std::size_t drop_front(std::size_t count) {
    while (count != 0 && size_ != 0) {
      Buffer& first = lists_->full.front();
      const std::size_t dropped = std::min(count, first.size());
      first.drop_front(dropped);
      count -= dropped;
      size_ -= dropped;
      if (!first.empty()) break;
      if (lists_->used.size() < kMostUsed) lists_->used.push_back(std::move(first));
      lists_->full.erase(lists_->full.begin());
    }
    return count;
  }

  void shed_spare() {
    if (lists_) lists_->used.clear();
  }
  // Gives back all memory if it is empty.
  void trim() {
    if (size_ == 0) lists_.reset();
  }

 private:
  static constexpr std::size_t kMostUsed = 2;

  static std::size_t capacity_of(const std::vector<Buffer>& chunks) {
    std::size_t bytes = 0;
    for (const Buffer& chunk : chunks) bytes += chunk.capacity();
    return bytes;
  }

  // Apart, since most streams never need them.
  struct Lists {
    std::vector<Buffer> full;
    std::vector<Buffer> used;
  };
  std::unique_ptr<Lists> lists_;
  std::size_t size_ = 0;
};

}  // namespace hearsay
