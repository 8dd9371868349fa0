#include "agent/copy_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "os/folders.hpp"

namespace hearsay::agent {
namespace {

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
  blocks_ = static_cast<std::uint32_t>(static_cast<std::size_t>(status.st_size) / kCopyBlockBytes);
  return {};
}

void CopyFile::read(const CopyJob& job) const {
  const auto read_run = [&](std::size_t first, std::size_t end) {
    const std::span run =
        job.bytes.subspan(first * kCopyBlockBytes, (end - first) * kCopyBlockBytes);
    const off_t at = offset_of(job.blocks[first]);
    // The system's cache would hide damage.
    posix_fadvise(file_.get(), at, std::ssize(run), POSIX_FADV_DONTNEED);
    const bool is_whole =
        TEMP_FAILURE_RETRY(pread(file_.get(), run.data(), run.size(), at)) == std::ssize(run);
    if (!is_whole) std::ranges::fill(run, std::byte{});
    return is_whole;
  };
  for (std::size_t first = 0, end = 0; first < job.blocks.size(); first = end) {
    end = end_of_run(job, first);
    if (read_run(first, end)) continue;
    // One bad sector must not cost its neighbours.
    for (std::size_t one = first; one < end; ++one) read_run(one, one + 1);
  }
}

Result<> CopyFile::write(const CopyJob& job) {
  if (job.file_blocks < blocks_) {
    blocks_ = job.file_blocks;
    if (ftruncate(file_.get(), offset_of(blocks_)) != 0) return os::refused("cut", path_.native());
  }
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
bool CopyFile::is_gone() const {
  struct stat opened {};
  struct stat named {};
  return fstat(file_.get(), &opened) != 0 || stat(path_.c_str(), &named) != 0 ||
         opened.st_dev != named.st_dev || opened.st_ino != named.st_ino ||
         opened.st_size < offset_of(blocks_);
}

CopyJobEnd CopyFile::perform(const CopyJob& job) {
  if (job.kind == CopyJob::Kind::open) return {open(), blocks_};
  Result<> outcome;
  // Before a write too, which would make a file that was cut short long again.
  if (!is_gone()) {
    if (job.kind == CopyJob::Kind::read) read(job);
    if (job.kind == CopyJob::Kind::write) outcome = write(job);
  }
  if (!is_gone()) return {outcome};
  return {fail(Errc::io, path_.string() + " was removed, replaced or cut short"), 0, true};
}

}  // namespace hearsay::agent
