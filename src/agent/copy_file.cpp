#include "agent/copy_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "os/folders.hpp"

namespace hearsay::agent {
namespace {

constexpr std::size_t kMostBlocksAtOnce = 32;

off_t offset_of(std::uint32_t block) { return static_cast<off_t>(block * kCopyBlockBytes); }

// The end of the run of neighbouring blocks that starts at that place in the job.
std::size_t end_of_run(const CopyJob& job, std::size_t first) {
  std::size_t end = first + 1;
  while (end < job.blocks.size() && job.blocks[end] == job.blocks[end - 1] + 1) ++end;
  return end;
}

}  // namespace

Result<> CopyFile::open() {
  if (Result<> made = os::make_private_folder(path_.parent_path()); !made) return made;
  auto file = os::open_file(path_, O_RDWR | O_CREAT);
  if (!file) return fail(file.error());
  const auto folder = os::open_file(path_.parent_path() / ".", O_RDONLY | O_DIRECTORY);
  if (!folder) return fail(folder.error());
  // The last agent may have died before its sync.
  struct stat status {};
  if (fsync(file->get()) != 0 || fsync(folder->get()) != 0 || fstat(file->get(), &status) != 0)
    return os::refused("sync", path_.native());
  // Pages whose sync failed stay in the cache, marked as clean, though the disk never got them.
  posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  file_ = std::move(*file);
  uncached_ = os::open_file(path_, O_RDONLY | O_DIRECT).value_or(os::Descriptor());
  blocks_ = static_cast<std::uint32_t>(static_cast<std::size_t>(status.st_size) / kCopyBlockBytes);
  return {};
}

// The system's cache would hide damage. Advice to drop a part of it is not taken where that is a
// part of a large folio.
bool CopyFile::read_run(std::uint32_t first, std::span<std::byte> into) {
  struct alignas(kCopyBlockBytes) Page {
    std::array<std::byte, kCopyBlockBytes> bytes;
  };
  std::vector<Page> pages(into.size() / kCopyBlockBytes);
  const auto read_from = [&](const os::Descriptor& file) {
    return TEMP_FAILURE_RETRY(pread(file.get(), pages.data(), into.size(), offset_of(first)));
  };
  ssize_t count = uncached_ ? read_from(uncached_) : 0;
  if (count < 0 && errno == EINVAL) uncached_.close();
  if (!uncached_) {
    posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
    count = read_from(file_);
  }
  // Short of the file's end, a short read hides an error.
  const off_t there = std::max<off_t>(0, offset_of(blocks_) - offset_of(first));
  const bool is_read = count >= std::min<off_t>(there, std::ssize(into));
  std::ranges::fill(into, std::byte{});
  if (is_read) std::memcpy(into.data(), pages.data(), static_cast<std::size_t>(count));
  return is_read;
}

BlockList CopyFile::read(const CopyJob& job) {
  const auto read_part = [&](std::size_t first, std::size_t end) {
    return read_run(job.blocks[first],
                    job.bytes.subspan(first * kCopyBlockBytes, (end - first) * kCopyBlockBytes));
  };
  BlockList unread;
  for (std::size_t first = 0, end = 0; first < job.blocks.size(); first = end) {
    end = std::min(end_of_run(job, first), first + kMostBlocksAtOnce);
    if (read_part(first, end)) continue;
    // One bad sector must not cost its neighbours.
    for (std::size_t one = first; one < end; ++one) {
      if (end - first == 1 || !read_part(one, one + 1)) unread.push_back(job.blocks[one]);
    }
  }
  return unread;
}

// With no journal, a failed sync may have lost the disk's note of where new blocks are, and a write
// to the same blocks would not make that note again. So the file gives them up: at once, in case
// this agent ends, and again before the next try.
Result<> CopyFile::write(const CopyJob& job) {
  if (job.file_blocks < blocks_ || has_failed_) {
    blocks_ = std::min(blocks_, job.file_blocks);
    if (ftruncate(file_.get(), offset_of(blocks_)) != 0) return os::refused("cut", path_.native());
  }
  const std::uint32_t synced = blocks_;
  Result<> outcome = put_and_sync(job);
  has_failed_ = !outcome;
  if (has_failed_) {
    blocks_ = synced;
    std::ignore = ftruncate(file_.get(), offset_of(blocks_));
  }
  return outcome;
}

Result<> CopyFile::put_and_sync(const CopyJob& job) {
  for (std::size_t first = 0, end = 0; first < job.blocks.size(); first = end) {
    end = end_of_run(job, first);
    Bytes rest = job.bytes.subspan(first * kCopyBlockBytes, (end - first) * kCopyBlockBytes);
    for (off_t at = offset_of(job.blocks[first]); !rest.empty();) {
      const ssize_t count = TEMP_FAILURE_RETRY(pwrite(file_.get(), rest.data(), rest.size(), at));
      if (count <= 0) return os::refused("write", path_.native());
      rest = rest.subspan(static_cast<std::size_t>(count));
      at += count;
    }
    blocks_ = std::max(blocks_, job.blocks[end - 1] + 1);
  }
  if (fdatasync(file_.get()) != 0) return os::refused("sync", path_.native());
  return {};
}

// Writes to a file that has lost its name succeed, and are lost with the agent.
Result<bool> CopyFile::is_gone() const {
  struct stat opened {};
  struct stat named {};
  if (fstat(file_.get(), &opened) != 0 || stat(path_.c_str(), &named) != 0) {
    if (errno == ENOENT || errno == ENOTDIR || errno == ESTALE) return true;
    return os::refused("look at", path_.native());
  }
  return opened.st_dev != named.st_dev || opened.st_ino != named.st_ino ||
         opened.st_size < offset_of(blocks_);
}

CopyJobEnd CopyFile::perform(const CopyJob& job) {
  if (job.kind == CopyJob::Kind::open) return {open(), blocks_};
  CopyJobEnd end;
  // Before a write too, which would make a file that was cut short long again.
  Result<bool> gone = is_gone();
  if (job.kind == CopyJob::Kind::read) {
    // Checksums vouch for what is read, even if the file cannot be looked at.
    if (!gone.value_or(false)) end.unread = read(job);
    gone = gone.value_or(false) || is_gone().value_or(false);
  } else if (gone && !*gone) {
    end.outcome = write(job);
    gone = is_gone();
  }
  if (!gone) return {fail(gone.error())};
  if (!*gone) return end;
  return {fail(Errc::io, path_.string() + " was removed, replaced or cut short"), 0, true};
}

}  // namespace hearsay::agent
