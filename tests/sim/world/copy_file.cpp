#include "sim/world/copy_file.hpp"

#include "base/error.hpp"

namespace hearsay::sim {
namespace {

using Contents = std::array<std::byte, kCopyBlockBytes>;

}  // namespace

void CopyFile::put(const CopyJob& job, std::size_t index) {
  auto block = std::make_shared<Contents>();
  copy_bytes(job.bytes.subspan(index * kCopyBlockBytes, kCopyBlockBytes), block->data());
  dirty_[job.blocks[index]] = std::move(block);
  bad_blocks.erase(job.blocks[index]);
}

void CopyFile::write_without_sync(const CopyJob& job) {
  if (is_replaced_) return;
  const bool is_whole = random_.one_in(2);
  for (std::size_t index = 0; index < job.blocks.size(); ++index) {
    if (is_whole || random_.one_in(2)) put(job, index);
  }
}

// As in Linux, a page that could not be written is not tried again by a later sync.
void CopyFile::write_back(bool is_reliable) {
  const bool is_all_lost = !is_reliable && random_.one_in(2);
  for (auto& [index, block] : std::exchange(dirty_, {})) {
    if (is_all_lost || (!is_reliable && random_.one_in(2))) continue;
    if (index >= synced_.size()) synced_.resize(index + std::size_t{1});
    if (!is_reliable && random_.one_in(2)) {
      auto torn = std::make_shared<Contents>(synced_[index] ? *synced_[index] : Contents{});
      copy_bytes(Bytes(*block).first(512 * random_.below(8)), torn->data());
      block = std::move(torn);
    }
    synced_[index] = std::move(block);
  }
}

void CopyFile::lose_power() { write_back(false); }

CopyJobEnd CopyFile::perform(const CopyJob& job, bool is_full, bool do_syncs_fail) {
  if (job.kind == CopyJob::Kind::open) is_replaced_ = false;
  if (is_replaced_) return {fail(Errc::io, "the file was replaced"), 0, true};
  if (job.kind == CopyJob::Kind::read) {
    CopyJobEnd end;
    for (std::size_t index = 0; index < job.blocks.size(); ++index) {
      const std::uint32_t place = job.blocks[index];
      const bool fails = unreadable != 0 || bad_blocks.contains(place);
      if (fails) end.unread.push_back(place);
      const Block block = place < synced_.size() && !fails ? synced_[place] : nullptr;
      copy_bytes(block ? *block : Contents{}, job.bytes.data() + index * kCopyBlockBytes);
    }
    return end;
  }
  if (job.kind == CopyJob::Kind::write) {
    if (job.file_blocks < synced_.size()) synced_.resize(job.file_blocks);
    dirty_.erase(dirty_.lower_bound(job.file_blocks), dirty_.end());
    if (job.file_blocks > room_blocks) return {fail(Errc::io, "the disk is full")};
    if (is_full && !job.blocks.empty()) {
      write_without_sync(job);
      return {fail(Errc::io, "the disk is full")};
    }
    for (std::size_t index = 0; index < job.blocks.size(); ++index) put(job, index);
  }
  write_back(!do_syncs_fail);
  if (do_syncs_fail) return {fail(Errc::io, "the sync failed")};
  if (std::has_single_bit(++syncs_) || syncs_ % 256 == 0) backups_.push_back(synced_);
  return {{}, static_cast<std::uint32_t>(synced_.size())};
}

void CopyFile::replace(Image image) {
  synced_ = std::move(image);
  dirty_.clear();
  is_replaced_ = true;
}

CopyFile::Image CopyFile::any_backup() {
  return random_.one_in(2) ? Image{} : random_.pick(backups_);
}

CopyFile::Block CopyFile::damage() {
  if (synced_.empty()) return nullptr;
  Block& block = random_.pick(synced_);
  auto harmed = std::make_shared<Contents>(block ? *block : Contents{});
  (*harmed)[random_.below(kCopyBlockBytes)] ^= static_cast<std::byte>(1U << random_.below(8));
  return std::exchange(block, std::move(harmed));
}

}  // namespace hearsay::sim
