#include "agent/log_files.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <charconv>

#include "os/folders.hpp"

namespace hearsay::agent {
namespace {

off_t offset_of_page(std::size_t page) { return static_cast<off_t>(page * kPageBytes); }

std::string name_of(const LogFile& file) {
  return fmt::format("{:016x}-{:016x}-{}", file.run.owner, file.run.run, file.index);
}

std::optional<LogFile> log_file_named(std::string_view name) {
  if (name.size() < 35) return std::nullopt;
  LogFile file;
  std::from_chars(&name[0], &name[16], file.run.owner, 16);
  std::from_chars(&name[17], &name[33], file.run.run, 16);
  std::from_chars(&name[34], name.data() + name.size(), file.index);
  return name_of(file) == name ? std::optional(file) : std::nullopt;
}

// One bad sector must not cost the pages after it. Leaves `errno` at the last error.
bool read_pages(const os::Descriptor& file, off_t at, std::span<std::byte> into) {
  bool is_read = true;
  while (!into.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(pread(file.get(), into.data(), into.size(), at));
    if (count < 0 && into.size() > kPageBytes) {
      const std::size_t half = into.size() / kPageBytes / 2 * kPageBytes;
      is_read &= read_pages(file, at, into.first(half));
      return read_pages(file, at + static_cast<off_t>(half), into.subspan(half)) && is_read;
    }
    const std::size_t whole = count < 0 ? 0 : static_cast<std::size_t>(count) / kPageBytes;
    if (whole == 0) {
      std::ranges::fill(into, std::byte{});
      return count >= 0;
    }
    into = into.subspan(whole * kPageBytes);
    at += offset_of_page(whole);
  }
  return is_read;
}

Result<> put_and_sync(const os::Descriptor& file, const LogJob& job, const std::string& path) {
  Bytes rest = job.bytes;
  for (off_t at = offset_of_page(job.first); !rest.empty();) {
    const ssize_t count = TEMP_FAILURE_RETRY(pwrite(file.get(), rest.data(), rest.size(), at));
    if (count <= 0) return os::refused("write", path);
    rest = rest.subspan(static_cast<std::size_t>(count));
    at += count;
  }
  if (fdatasync(file.get()) != 0) return os::refused("sync", path);
  return {};
}

}  // namespace

std::filesystem::path LogFiles::folder_of(const std::filesystem::path& state,
                                          std::uint64_t fleet_id) {
  return state / ("logs-" + format_fleet_id(fleet_id));
}

std::filesystem::path LogFiles::path_of(const LogFile& file) const {
  return folder_ / name_of(file);
}

Result<std::uint64_t> LogFiles::free_pages() const {
  struct statvfs disk {};
  if (statvfs(folder_.c_str(), &disk) != 0) return os::refused("look at", folder_.native());
  // A file system that has no size, as some over the network, says 0 for both.
  if (disk.f_blocks == 0) return kPageLimit;
  const std::uint64_t free = std::uint64_t{disk.f_bavail} * disk.f_frsize;
  return (free - std::min(free, left_free_)) / kPageBytes;
}

LogJobEnd LogFiles::list() const {
  LogJobEnd end;
  std::error_code error;
  std::filesystem::directory_iterator entry(folder_, error);
  if (error == std::errc::no_such_file_or_directory) return end;
  for (; entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const std::optional<LogFile> file = log_file_named(entry->path().filename().native());
    if (!file) continue;
    struct stat status {};
    if (stat(entry->path().c_str(), &status) == 0) {
      const off_t pages = std::min<off_t>(status.st_size / offset_of_page(1), UINT32_MAX);
      end.files.push_back({*file, static_cast<std::uint32_t>(pages)});
    } else if (errno != ENOENT) {
      return {os::refused("look at", entry->path().native())};
    }
  }
  if (error) return {fail(Errc::io, "cannot list " + folder_.native() + ": " + error.message())};
  end.free_pages = free_pages().value_or(0);
  return end;
}

Result<> LogFiles::read(const LogJob& job) const {
  const std::filesystem::path path = path_of(job.file);
  if (job.kind == LogJob::Kind::scrub) {
    struct alignas(kPageBytes) Page {
      std::array<std::byte, kPageBytes> bytes;
    };
    std::vector<Page> pages(job.bytes.size() / kPageBytes);
    const std::span aligned = std::as_writable_bytes(std::span(pages));
    // If this fails, for any reason, the plain read finds out which pages are to blame.
    if (const auto uncached = os::open_file(path, O_RDONLY | O_DIRECT);
        uncached && read_pages(*uncached, offset_of_page(job.first), aligned)) {
      copy_bytes(aligned, job.bytes.data());
      return {};
    }
  }
  const auto file = os::open_file(path, O_RDONLY);
  if (!file) {
    std::ranges::fill(job.bytes, std::byte{});
    return errno == ENOENT ? Result<>() : fail(file.error());
  }
  if (job.kind == LogJob::Kind::scrub) posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  if (!read_pages(*file, offset_of_page(job.first), job.bytes))
    return os::refused("read", path.native());
  return {};
}

// The folder's too, since the agent that made it may have died before that sync.
Result<> LogFiles::sync_names() const {
  for (const std::filesystem::path& path : {folder_, folder_.parent_path()}) {
    const auto folder = os::open_file(path / ".", O_RDONLY | O_DIRECTORY);
    if (!folder) return fail(folder.error());
    if (fsync(folder->get()) != 0) return os::refused("sync", path.native());
  }
  return {};
}

Result<> LogFiles::write(const LogJob& job, LogJobEnd& end) const {
  const bool is_new = job.kept_pages == 0;
  if (Result<> made = is_new ? os::make_private_folder(folder_) : Result<>(); !made) return made;
  const std::filesystem::path path = path_of(job.file);
  const auto file = os::open_file(path, O_WRONLY | (is_new ? O_CREAT : 0));
  struct stat before {};
  if (!file && (is_new || errno != ENOENT)) return fail(file.error());
  if (file && fstat(file->get(), &before) != 0) return os::refused("look at", path.native());
  end.is_file_gone = before.st_size < offset_of_page(job.kept_pages);
  if (end.is_file_gone) return fail(Errc::io, path.string() + " was removed or cut short");

  const Result<std::uint64_t> free = free_pages();
  if (!free) return fail(free.error());
  const std::size_t pages = job.bytes.size() / kPageBytes;
  if (*free < pages) {
    return fail(Errc::no_room, fmt::format("the disk of {} is full: logs leave {} MiB of it free",
                                           folder_.native(), left_free_ >> 20));
  }
  Result<> outcome = put_and_sync(*file, job, path.native());
  if (outcome) {
    end.free_pages = *free - pages;
    return is_new ? sync_names() : outcome;
  }
  if (errno == ENOSPC || errno == EDQUOT) outcome.error().code = Errc::no_room;
  // With no journal, a failed sync may have lost the disk's note of where new blocks are, and a
  // write to the same blocks would not make that note again.
  std::ignore = ftruncate(file->get(), before.st_size);
  return outcome;
}

LogJobEnd LogFiles::perform(const LogJob& job) const {
  LogJobEnd end;
  switch (job.kind) {
    case LogJob::Kind::list:
      return list();
    case LogJob::Kind::read:
    case LogJob::Kind::scrub:
      return {read(job)};
    case LogJob::Kind::write:
      end.outcome = write(job, end);
      break;
    case LogJob::Kind::remove:
      if (const auto path = path_of(job.file); unlink(path.c_str()) != 0 && errno != ENOENT)
        end.outcome = os::refused("remove", path.native());
      break;
  }
  return end;
}

void ThreadedLogDisk::begin(const LogJob& job) {
  if (is_winding_down_) return;
  if (!thread_) thread_.emplace("hearsay-logs");
  thread_->post([this, job] { loop_.post([this, end = files_.perform(job)] { end_ = end; }); });
}

bool ThreadedLogDisk::wind_down() {
  is_winding_down_ = true;
  return !thread_ || thread_->wind_down();
}

}  // namespace hearsay::agent
