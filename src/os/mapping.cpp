#include "os/mapping.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "os/cancellation.hpp"
#include "os/folders.hpp"
#include "os/procfs.hpp"

namespace hearsay::os {
namespace {

struct flock bytes_at(short type, std::uint64_t start, std::uint64_t length) {
  return {.l_type = type,
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(start),
          .l_len = static_cast<off_t>(length)};
}

// On failure `errno` is kept.
Result<std::byte*> map(const std::filesystem::path& path, const Descriptor& file, bool writable,
                       std::size_t offset, std::size_t bytes) {
  // After `mlockall`, a mapping that can be read is filled at once, holes and all.
  void* data = mmap(nullptr, bytes, PROT_NONE, MAP_SHARED, file.get(), static_cast<off_t>(offset));
  if (data != MAP_FAILED) {
    munlock(data, bytes);
    // The files are sparse, and the bounds count small pages. It fails where there are no others.
    madvise(data, bytes, MADV_NOHUGEPAGE);
    if (mprotect(data, bytes, PROT_READ | (writable ? PROT_WRITE : 0)) == 0 &&
        madvise(data, bytes, MADV_DONTFORK) == 0)
      return static_cast<std::byte*>(data);
  }
  const int cause = errno;
  auto error = refused("map", path.native());
  if (cause == ENOMEM) error.value().detail += address_limit_hint(bytes);
  if (data != MAP_FAILED) munmap(data, bytes);
  errno = cause;
  return error;
}

}  // namespace

Result<Mapping> Mapping::open(const std::filesystem::path& file, Access access,
                              std::size_t reserve) {
  const bool writable = access != Access::read;
  auto opened =
      open_file(file, (writable ? O_RDWR : O_RDONLY) | (access == Access::create ? O_CREAT : 0));
  if (!opened) return fail(opened.error());
  if (struct stat status{}; reserve == kAsItIs && fstat(opened->get(), &status) == 0)
    reserve = static_cast<std::size_t>(status.st_size);
  return map(file, *opened, writable, 0, reserve).map([&](std::byte* data) {
    return Mapping(file, std::move(*opened), data, reserve);
  });
}

Result<std::shared_ptr<std::byte>> Mapping::map_part(std::size_t offset, std::size_t bytes) const {
  const std::size_t before = offset % static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  return map(path_, file_, true, offset - before, before + bytes).map([&](std::byte* data) {
    const auto unmap = [data, size = before + bytes, origin = origin_](std::byte*) {
      if (!origin.forked()) munmap(data, size);
    };
    return std::shared_ptr<std::byte>(data + before, unmap);
  });
}

Mapping::Mapping(std::filesystem::path path, Descriptor file, std::byte* data, std::size_t reserve)
    : path_(std::move(path)), file_(std::move(file)), data_(data), reserve_(reserve) {}

Mapping::Mapping(Mapping&& other) noexcept
    : path_(std::move(other.path_)),
      file_(std::move(other.file_)),
      data_(std::exchange(other.data_, nullptr)),
      reserve_(other.reserve_),
      allocated_(other.allocated_),
      origin_(other.origin_) {}

void Mapping::limit_to(std::size_t reserve) {
  if (reserve < reserve_ && mremap(data_, reserve_, reserve, 0) != MAP_FAILED) reserve_ = reserve;
}

Mapping::~Mapping() {
  // In a child these addresses are free, and may hold something else by now.
  if (data_ != nullptr && !origin_.forked()) munmap(data_, reserve_);
}

std::size_t Mapping::size() const {
  struct stat status {};
  if (fstat(file_.get(), &status) != 0) return 0;
  return std::min(static_cast<std::size_t>(status.st_size), reserve_);
}

Result<> Mapping::grow(std::size_t bytes) {
  if (bytes <= allocated_) return {};
  if (bytes > reserve_) {
    errno = EFBIG;
    return refused(fmt::format("allocate {} bytes for", bytes), path_.native());
  }
  if (const std::size_t old = size(); old < bytes) {
    if (Result<> added = allocate({data_ + old, bytes - old}); !added) return added;
  }
  allocated_ = bytes;
  return {};
}

Result<> Mapping::allocate(std::span<std::byte> part) const {
  struct stat status {};
  const bool has_huge_pages = fstat(file_.get(), &status) == 0 &&
                              status.st_blksize > sysconf(_SC_PAGESIZE) && tmpfs_id(path_);
  if (has_huge_pages && populate(part, status.st_size)) return {};
  const Uncancelled uncancelled;
  // On older kernels a signal undoes the call's work, so under a timer a long one would never end.
  constexpr std::size_t kLeastPiece = 64 << 10;
  for (std::size_t done = 0, piece = part.size(); done < part.size();) {
    piece = std::min(piece, part.size() - done);
    if (fallocate(file_.get(), 0, part.data() + done - data_, static_cast<off_t>(piece)) == 0) {
      done += piece;
    } else if (errno == EINTR) {
      piece = std::max(piece / 2, kLeastPiece);
    } else {
      return refused(fmt::format("allocate {} bytes for", part.size()), path_.native());
    }
  }
  return {};
}

// On a tmpfs with huge pages, `fallocate` rounds each stretch up to those. Only a fault heeds the
// mapping's wish for small ones. False if there is no room, or before Linux 5.14.
bool Mapping::populate(std::span<std::byte> part, std::int64_t file_size) const {
  const auto page = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  const auto offset = static_cast<std::size_t>(part.data() - data_);
  const auto end = static_cast<off_t>(offset + part.size());
  if (end > file_size && ftruncate(file_.get(), end) != 0) return false;
  if (madvise(part.data() - offset % page, offset % page + part.size(), MADV_POPULATE_WRITE) == 0) {
    unmap_pages(part);
    return true;
  }
  if (end > file_size) std::ignore = ftruncate(file_.get(), file_size);
  return false;
}

void Mapping::read(const std::byte* from, std::span<std::byte> into) const {
  const Uncancelled uncancelled;
  if (pread(file_.get(), into.data(), into.size(), from - data_) != std::ssize(into))
    std::memset(into.data(), 0, into.size());
}

void Mapping::release(std::span<std::byte> part) const {
  // tmpfs never fails here. On a file system that cannot punch holes, the part stays allocated.
  const Uncancelled uncancelled;
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, part.data() - data_,
            std::ssize(part));
}

void Mapping::mark(std::uint64_t number) const {
  const struct flock byte = bytes_at(F_RDLCK, number, 1);
  fcntl(file_.get(), F_OFD_SETLK, &byte);
}

void Mapping::unmark(std::uint64_t number) const {
  const struct flock byte = bytes_at(F_UNLCK, number, 1);
  if (!origin_.forked()) fcntl(file_.get(), F_OFD_SETLK, &byte);
}

bool Mapping::is_marked_below(std::uint64_t number) const {
  struct flock probe = bytes_at(F_WRLCK, 0, number);
  return fcntl(file_.get(), F_OFD_GETLK, &probe) == 0 && probe.l_type != F_UNLCK;
}

// A later `mlockall` locks the mapping, and locked pages cannot be dropped.
void Mapping::drop_pages(std::byte* start, std::size_t bytes) const {
  if (madvise(start, bytes, MADV_DONTNEED) != 0 && munlock(data_, reserve_) == 0)
    madvise(start, bytes, MADV_DONTNEED);
}

void Mapping::unmap_pages() const { drop_pages(data_, reserve_); }

void Mapping::unmap_pages(std::span<std::byte> part) const {
  const auto page = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  const auto offset = static_cast<std::size_t>(part.data() - data_);
  const std::size_t start = (offset + page - 1) / page * page;
  const std::size_t end = (offset + part.size()) / page * page;
  if (start < end) drop_pages(data_ + start, end - start);
}

Result<> Mapping::detach(Bytes part) {
  if (part.empty()) return {};
  const auto page = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  const auto offset = static_cast<std::size_t>(part.data() - data_);
  std::byte* const start = data_ + offset / page * page;
  const std::size_t size = (offset % page + part.size() + page - 1) / page * page;
  void* copy = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (copy == MAP_FAILED) return refused("copy part of", path_.native());
  std::memcpy(copy, start, size);
  if (madvise(copy, size, MADV_DONTFORK) == 0 &&
      mremap(copy, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, start) != MAP_FAILED) {
    return {};
  }
  auto error = refused("copy part of", path_.native());
  munmap(copy, size);
  return error;
}

}  // namespace hearsay::os
