// The format of the file in which a machine keeps copies of published state.
//
// The file is a row of equal blocks. Each says which part of which version it holds and has its own
// checksum, so the file needs no index, a torn write harms no neighbour, and any block that is not
// part of a wanted version is free. docs/internals/formats/disk.md draws the layout.
#pragma once

#include <compare>
#include <functional>
#include <map>
#include <vector>

#include "ipc/log_format.hpp"
#include "protocol/record/owner.hpp"

namespace hearsay {

inline constexpr std::size_t kCopyBlockBytes = 4096;
inline constexpr std::size_t kCopyHeaderBytes = 64;
inline constexpr std::size_t kCopyPieceBytes = kCopyBlockBytes - kCopyHeaderBytes;

static_assert(LogHead::bytes_for(LogHead::kMostRuns) <= kCopyPieceBytes);

using BlockList = std::vector<std::uint32_t>;
// Null for a plain version.
using SharedHead = std::shared_ptr<const LogHead>;

// Null if the bytes are no head.
SharedHead share_head(Bytes bytes);

constexpr std::size_t copy_blocks_for(std::size_t state_bytes) {
  return std::max<std::size_t>(1, (state_bytes + kCopyPieceBytes - 1) / kCopyPieceBytes);
}

// Which history a copy was written in, or taken over by. The default value names none.
struct CopyHistory {
  std::uint32_t founding = 0;
  std::uint16_t recoveries = 0;

  static CopyHistory of(std::uint64_t first_lineage, std::uint16_t recoveries);
  [[nodiscard]] bool is_named() const { return founding != 0; }
  friend auto operator<=>(const CopyHistory&, const CopyHistory&) = default;
};

// What every block of one version has in common.
struct CopyLabel {
  WorkerId subject = 0;
  Owner owner = kAnyOwner;
  Stamp stamp;
  std::uint32_t length = 0;
  bool is_event = false;       // Otherwise the stamp was ahead of the worker's events.
  bool is_head = false;        // Of a log.
  std::uint32_t checksum = 0;  // Of the whole version.
  CopyHistory history = {};

  static CopyLabel of(WorkerId subject, Stamp stamp, bool is_event, Bytes state,
                      Owner owner = kAnyOwner);
  [[nodiscard]] std::uint64_t hash() const;
  // No stamp is below those of a first stay, so only such a copy can outrank another history's.
  [[nodiscard]] bool is_of_later_stay() const;
  friend auto operator<=>(const CopyLabel&, const CopyLabel&) = default;
};

// Appends the version's blocks.
void put_copy(Buffer& out, std::uint64_t fleet_id, const CopyLabel& label, Bytes state);
// The reverse. False unless `blocks` are exactly that version's, whole.
bool take_copy(Bytes blocks, std::uint64_t fleet_id, const CopyLabel& label,
               std::vector<std::byte>& state);

// Finds the whole versions in a file, which may hold any bytes.
class CopyScan {
 public:
  struct Copy {
    CopyLabel label;
    BlockList blocks;
    SharedHead head = {};
  };

  explicit CopyScan(std::uint64_t fleet_id) : fleet_id_(fleet_id) {}
  // The file's next blocks. Fails with `incompatible` at a block of another format.
  Result<> feed(Bytes blocks);
  // The same for blocks at those places, which were fed as zeros before.
  Result<> feed_again(Bytes blocks, const BlockList& places);
  [[nodiscard]] std::uint32_t blocks_fed() const { return fed_; }
  // The last version of each incarnation and history, in rising order of subject and stamp.
  // `visit`, if any, is given each block that begins a whole version, even a replaced one.
  std::vector<Copy> finish(const std::function<void(const CopyLabel&, std::uint32_t)>& visit = {});
  // After that, the blocks of the versions that were not whole. The next `finish` has only those,
  // and what is fed again.
  [[nodiscard]] BlockList loose_blocks() const;

 private:
  struct Piece {
    CopyLabel label;
    std::uint32_t index = 0;  // In the version.
    std::uint32_t block = 0;  // In the file.

    friend auto operator<=>(const Piece&, const Piece&) = default;
  };

  Result<> take(Bytes bytes, std::uint32_t place);

  std::uint64_t fleet_id_;
  std::uint32_t fed_ = 0;
  std::vector<Piece> pieces_;
  std::map<std::uint32_t, SharedHead> heads_;  // Of those, by block.
};

}  // namespace hearsay
