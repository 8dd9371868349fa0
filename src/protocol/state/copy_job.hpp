// One operation on the file of copies, which the host carries out off the agent's loop.
#pragma once

#include "protocol/state/copy_blocks.hpp"

namespace hearsay {

struct CopyJob {
  enum class Kind : std::uint8_t {
    // Opens or makes the file, and sees to it that later reads give only what is synced.
    open,
    // A block past the end comes as zeros. So does one that cannot be read, which `unread` lists.
    read,
    // Writes the blocks, sets the file's length, and syncs. After a failure those blocks may hold
    // anything, whatever a read or a later sync says.
    write,
  };

  Kind kind = Kind::open;
  std::span<const std::uint32_t> blocks = {};
  std::span<std::byte> bytes = {};  // Of those blocks, in order.
  std::uint32_t file_blocks = 0;    // The length that a write leaves.
};

struct CopyJobEnd {
  Result<> outcome = {};
  std::uint32_t file_blocks = 0;  // The length that `open` found.
  bool is_file_gone = false;      // It failed because the file was removed, replaced or cut short.
  BlockList unread = {};          // The disk gave an error, so they may hold anything.
};

}  // namespace hearsay
