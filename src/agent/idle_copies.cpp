#include "agent/idle_copies.hpp"

#include <numeric>

#include "base/error.hpp"

namespace hearsay::agent {
namespace {

constexpr std::size_t kBlocksInAPart = 256;

BlockList run_of_blocks(std::uint32_t first, std::size_t count) {
  BlockList blocks(count);
  std::iota(blocks.begin(), blocks.end(), first);
  return blocks;
}

}  // namespace

Result<IdleCopies> IdleCopies::open(const std::filesystem::path& path) {
  IdleCopies copies(path);
  const CopyJobEnd opened = copies.file_.perform({});
  if (!opened.outcome) return fail(opened.outcome.error());
  copies.blocks_ = opened.file_blocks;
  return copies;
}

Result<CopyScan> IdleCopies::scan(std::uint64_t fleet_id) {
  CopyScan scan(fleet_id);
  while (scan.blocks_fed() < blocks_) {
    const BlockList part = run_of_blocks(
        scan.blocks_fed(), std::min<std::size_t>(kBlocksInAPart, blocks_ - scan.blocks_fed()));
    std::vector<std::byte> bytes(part.size() * kCopyBlockBytes);
    Result<> fed = file_.perform({CopyJob::Kind::read, part, bytes}).outcome;
    if (fed) fed = scan.feed(bytes);
    if (!fed) return fail(fed.error());
  }
  return scan;
}

Result<> IdleCopies::append(std::span<std::byte> blocks) {
  const BlockList places = run_of_blocks(blocks_, blocks.size() / kCopyBlockBytes);
  blocks_ += static_cast<std::uint32_t>(places.size());
  return file_.perform({CopyJob::Kind::write, places, blocks, blocks_}).outcome;
}

Result<> IdleCopies::move_to(IdleCopies& other, std::uint64_t fleet_id) {
  const Result<BlockList> found = scan(fleet_id).map(&CopyScan::loose_blocks);
  if (!found) return fail(found.error());
  for (std::span<const std::uint32_t> rest = *found; !rest.empty();) {
    const auto part = rest.first(std::min(rest.size(), kBlocksInAPart));
    rest = rest.subspan(part.size());
    std::vector<std::byte> bytes(part.size() * kCopyBlockBytes);
    const CopyJobEnd read = file_.perform({CopyJob::Kind::read, part, bytes});
    if (!read.unread.empty()) return fail(Errc::io, "a block could not be read");
    Result<> moved = read.outcome.and_then([&] { return other.append(bytes); }).and_then([&] {
      std::ranges::fill(bytes, std::byte{});
      return file_.perform({CopyJob::Kind::write, part, bytes, blocks_}).outcome;
    });
    if (!moved) return moved;
  }
  return {};
}

}  // namespace hearsay::agent
