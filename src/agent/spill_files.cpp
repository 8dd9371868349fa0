#include "agent/spill_files.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "agent/disk_room.hpp"
#include "fleet/text.hpp"
#include "os/descriptor.hpp"
#include "os/folders.hpp"
#include "protocol/residents/spill_end.hpp"

namespace hearsay::agent {
namespace {

// A reader that has not tried again for so long had given up, and a new error is a new matter.
constexpr std::chrono::seconds kErrorsApart{2};

// Call while `errno` still has the cause. A refusal proves nothing about what the file holds. Nor
// does an error such as EIO or ESTALE until it has lasted, and that is `timed_out` meanwhile.
tl::unexpected<Error> sorted(tl::unexpected<Error> error) {
  constexpr std::array kPassing{EMFILE, ENFILE, ENOMEM, ENOBUFS, EINTR, EAGAIN, EACCES, EPERM};
  constexpr std::array kGone{ENOENT, ENOTDIR, EISDIR};
  if (std::ranges::count(kPassing, errno) != 0) {
    error.value().code = Errc::no_room;
  } else if (std::ranges::count(kGone, errno) == 0) {
    error.value().code = Errc::timed_out;
  }
  return error;
}

// `move` is pread or pwrite. Opening a segment each time costs little beside a transfer, and
// holds no descriptor for a queue.
template <class Byte, class Move>
Result<> transfer(const std::filesystem::path& folder, std::uint64_t offset, std::span<Byte> bytes,
                  int flags, Move move) {
  while (!bytes.empty()) {
    const auto file = folder / std::to_string(offset / SpillFiles::kSegmentBytes);
    const std::uint64_t at = offset % SpillFiles::kSegmentBytes;
    const auto segment = os::open_file(file, flags);
    if (!segment) return sorted(fail(segment.error()));
    const ssize_t moved =
        move(segment->get(), bytes.data(), std::min(bytes.size(), SpillFiles::kSegmentBytes - at),
             static_cast<off_t>(at));
    if (moved < 0) return sorted(os::refused(flags == O_RDONLY ? "read" : "write", file.native()));
    if (moved == 0) return fail(Errc::io, file.string() + " is cut short");
    offset += static_cast<std::uint64_t>(moved);
    bytes = bytes.subspan(static_cast<std::size_t>(moved));
  }
  return {};
}

}  // namespace

std::filesystem::path SpillFiles::folder_of(WorkerId worker) const {
  return folder_ / std::to_string(worker);
}

Result<> SpillFiles::write(WorkerId worker, std::uint64_t offset, Bytes bytes) {
  Result<> written = try_write(worker, offset, bytes);
  if (!written && written.error().code == Errc::timed_out) written.error().code = Errc::io;
  return written;
}

Result<> SpillFiles::try_write(WorkerId worker, std::uint64_t offset, Bytes bytes) {
  const auto folder = folder_of(worker);
  Result<DiskRoom> room = DiskRoom::of(folder);
  if (!room) {
    mkdir(folder_.c_str(), 0700);
    if (mkdir(folder.c_str(), 0700) != 0) return os::refused("make", folder.native());
    if (room = DiskRoom::of(folder); !room) return fail(room.error());
  }
  if (const std::uint64_t left = spare_bytes_.value_or(room->left_by_spills());
      room->free_above(left) < bytes.size()) {
    return fail(Errc::io, fmt::format("cannot write to {}: under {} MiB would stay free",
                                      folder.native(), left >> 20));
  }
  // Writing on past the end of a lost file would leave a hole, which `check` cannot see.
  if (std::exchange(ends_[worker], 0) == offset && offset % kSegmentBytes != 0) {
    if (auto whole = check(worker, offset - 1, 1); !whole) return whole;
  }
  return transfer(folder, offset, bytes, O_WRONLY | O_CREAT, pwrite).map([&] {
    ends_[worker] = offset + bytes.size();
  });
}

Result<> SpillFiles::check(WorkerId worker, std::uint64_t offset, std::uint64_t count) const {
  const std::uint64_t end = offset + count;
  for (std::uint64_t start = offset - offset % kSegmentBytes; start < end; start += kSegmentBytes) {
    const auto file = folder_of(worker) / std::to_string(start / kSegmentBytes);
    struct stat status {};
    if (stat(file.c_str(), &status) != 0) {
      tl::unexpected<Error> error = sorted(os::refused("find", file.native()));
      // Only reading tells whether it lasts.
      if (error.value().code == Errc::timed_out) error.value().code = Errc::no_room;
      return error;
    }
    if (static_cast<std::uint64_t>(status.st_size) < std::min(end - start, kSegmentBytes)) {
      return fail(Errc::io, file.string() + " is cut short");
    }
  }
  return {};
}

Result<> SpillFiles::read(WorkerId worker, std::uint64_t offset, std::span<std::byte> into) const {
  const auto began_at = std::chrono::steady_clock::now();
  Result<> result = transfer(folder_of(worker), offset, into, O_RDONLY, pread);
  if (result || result.error().code != Errc::timed_out) {
    if (result) errors_.erase(worker);
    return result;
  }
  const auto now = std::chrono::steady_clock::now();
  Errors& errors = errors_.try_emplace(worker, Errors{now, now}).first->second;
  if (began_at - std::exchange(errors.last, now) > kErrorsApart) errors.first = now;
  result.error().code = now - errors.first < patience_ ? Errc::no_room : Errc::io;
  return result;
}

void SpillFiles::discard_below(WorkerId worker, std::uint64_t offset) {
  const std::uint64_t first = offset / kSegmentBytes;
  // A file system without holes refuses, and then gives the space back with the whole segment.
  if (const auto segment = os::open_file(folder_of(worker) / std::to_string(first), O_WRONLY)) {
    fallocate(segment->get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
              static_cast<off_t>(offset % kSegmentBytes));
  }
  if (std::exchange(first_segments_[worker], first) == first) return;
  os::remove_entries(folder_of(worker), [&](const std::filesystem::path& file) {
    return parse_number<std::uint64_t>(file.filename().native()).value_or(0) < first;
  });
}

void SpillFiles::discard(WorkerId worker) {
  first_segments_.erase(worker);
  ends_.erase(worker);
  errors_.erase(worker);
  std::error_code ignored;
  std::filesystem::remove_all(folder_of(worker), ignored);
}

void SpillFiles::discard_all() {
  first_segments_.clear();
  ends_.clear();
  errors_.clear();
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

}  // namespace hearsay::agent
