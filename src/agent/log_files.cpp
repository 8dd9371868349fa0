#include "agent/log_files.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>

#include "os/folders.hpp"

namespace hearsay::agent {
namespace {

off_t offset_of_page(std::size_t page) { return static_cast<off_t>(page * kPageBytes); }

std::optional<LogFile> log_file_named(std::string_view name) {
  if (name.size() < 35) return std::nullopt;
  LogFile file;
  std::from_chars(&name[0], &name[16], file.run.owner, 16);
  std::from_chars(&name[17], &name[33], file.run.run, 16);
  std::from_chars(&name[34], name.data() + name.size(), file.index);
  return file.name() == name ? std::optional(file) : std::nullopt;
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

// In pieces, since it needs memory of its own.
bool read_uncached(const std::filesystem::path& path, off_t at, std::span<std::byte> into) {
  const auto file = os::open_file(path, O_RDONLY | O_DIRECT);
  if (!file) return false;
  alignas(kPageBytes) std::array<std::byte, 16 * kPageBytes> aligned;
  while (!into.empty()) {
    const auto piece = std::span(aligned).first(std::min(aligned.size(), into.size()));
    if (!read_pages(*file, at, piece)) return false;
    copy_bytes(piece, into.data());
    into = into.subspan(piece.size());
    at += std::ssize(piece);
  }
  return true;
}

// None if the system cannot tell. The scrub then finds them.
std::vector<PageRange> holes_of(const std::filesystem::path& path, off_t size) {
  std::vector<PageRange> holes;
  const auto file = os::open_file(path, O_RDONLY);
  for (off_t at = 0; file && at < size;) {
    const off_t hole = lseek(file->get(), at, SEEK_HOLE);
    if (hole < 0 || hole >= size) break;
    at = lseek(file->get(), hole, SEEK_DATA);
    if (at < 0 && errno == ENXIO) at = size;
    if (at <= hole) break;
    holes.push_back({static_cast<PageNumber>(hole) / kPageBytes,
                     (static_cast<PageNumber>(at) + kPageBytes - 1) / kPageBytes});
  }
  return holes;
}

// Its code is `no_room` if that is why.
tl::unexpected<Error> refused(std::string_view act, const std::filesystem::path& path) {
  const bool is_full = errno == ENOSPC || errno == EDQUOT;
  Error error = Result<>(os::refused(act, path.native())).error();
  if (is_full) error.code = Errc::no_room;
  return fail(std::move(error));
}

}  // namespace

std::filesystem::path LogFiles::folder_of(const std::filesystem::path& state,
                                          std::uint64_t fleet_id) {
  return state / ("logs-" + format_fleet_id(fleet_id));
}

std::filesystem::path LogFiles::path_of(const LogFile& file) const { return folder_ / file.name(); }

Result<std::uint64_t> LogFiles::free_pages() const {
  // The first write makes the folder.
  Result<DiskRoom> room = DiskRoom::of(folder_);
  if (!room && errno == ENOENT) room = DiskRoom::of(folder_.parent_path() / ".");
  return room.map([&](DiskRoom one) {
    return std::min<std::uint64_t>(one.free_above(left_free_) / kPageBytes, kPageLimit);
  });
}

LogJobEnd LogFiles::list() const {
  LogJobEnd end;
  std::error_code error;
  std::filesystem::directory_iterator entry(folder_, error);
  if (error == std::errc::no_such_file_or_directory) error.clear();
  for (; entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const std::optional<LogFile> file = log_file_named(entry->path().filename().native());
    if (!file) continue;
    ++*steps_;
    struct stat status {};
    if (stat(entry->path().c_str(), &status) == 0) {
      const off_t pages = std::min<off_t>(status.st_size / offset_of_page(1), UINT32_MAX);
      end.files.push_back(
          {*file, static_cast<std::uint32_t>(pages), holes_of(entry->path(), status.st_size)});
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
  // If this fails, for any reason, the plain read finds out which pages are to blame.
  if (job.kind == LogJob::Kind::scrub && read_uncached(path, offset_of_page(job.first), job.bytes))
    return {};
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
    ++*steps_;
  }
  return {};
}

Result<> LogFiles::put(const LogJob& job, Write& write, LogJobEnd& end) const {
  const bool is_new = job.kept_pages == 0;
  if (Result<> made = is_new ? os::make_private_folder(folder_) : Result<>(); !made) return made;
  const Result<std::uint64_t> free = free_pages();
  const std::size_t pages = job.bytes.size() / kPageBytes;
  if (free && *free < pages) {
    return fail(Errc::no_room, fmt::format("the disk of {} is full: logs leave {} MiB of it free",
                                           folder_.native(), left_free_ >> 20));
  }
  const std::filesystem::path path = path_of(job.file);
  auto file = os::open_file(path, O_WRONLY | (is_new ? O_CREAT : 0));
  struct stat before {};
  if (!file && (is_new || errno != ENOENT)) return fail(file.error());
  if (file && fstat(file->get(), &before) != 0) return refused("look at", path);
  end.is_file_gone = before.st_size < offset_of_page(job.kept_pages);
  if (end.is_file_gone) return fail(Errc::io, path.string() + " was removed or cut short");
  if (!free) return fail(free.error());

  end.free_pages = *free - pages;
  write = {std::move(*file), before.st_size};
  Bytes rest = job.bytes;
  for (off_t at = offset_of_page(job.first); !rest.empty();) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(pwrite(write.file.get(), rest.data(), rest.size(), at));
    if (count <= 0) return refused("write", path);
    rest = rest.subspan(static_cast<std::size_t>(count));
    at += count;
  }
  return {};
}

// All are on their way to the disk before any is waited for. journal/logs.md has what that gains.
std::vector<LogJobEnd> LogFiles::write(std::span<const LogJob> jobs) const {
  std::vector<LogJobEnd> ends(jobs.size());
  std::vector<Write> writes(jobs.size());
  for (std::size_t one = 0; one < jobs.size(); ++one) {
    Result<>& outcome = ends[one].outcome;
    outcome = put(jobs[one], writes[one], ends[one]);
    if (outcome && jobs.size() > 1 &&
        sync_file_range(writes[one].file.get(), 0, 0, SYNC_FILE_RANGE_WRITE) != 0 &&
        (errno == EIO || errno == ENOSPC || errno == EDQUOT))
      outcome = refused("write", path_of(jobs[one].file));
    ++*steps_;
  }
  std::optional<Result<>> names;  // One sync serves all the files that have been made.
  for (std::size_t one = 0; one < jobs.size(); ++one) {
    Result<>& outcome = ends[one].outcome;
    const auto& [file, size_before] = writes[one];
    if (outcome && fdatasync(file.get()) != 0) outcome = refused("sync", path_of(jobs[one].file));
    ++*steps_;
    // With no journal, a failed sync may have lost the disk's note of where new blocks are, and a
    // write to the same blocks would not make that note again.
    if (!outcome && file) std::ignore = ftruncate(file.get(), size_before);
    if (!outcome) ends[one].free_pages = 0;
    if (!outcome || jobs[one].kept_pages != 0) continue;
    if (!names) names = sync_names();
    outcome = *names;
  }
  return ends;
}

std::vector<LogJobEnd> LogFiles::perform_all(std::span<const LogJob> jobs) const {
  const LogJob& job = jobs.front();
  switch (job.kind) {
    case LogJob::Kind::list:
      return {list()};
    case LogJob::Kind::read:
    case LogJob::Kind::scrub:
      return {LogJobEnd{read(job)}};
    case LogJob::Kind::write:
      return write(jobs);
    case LogJob::Kind::remove:
      break;
  }
  const std::filesystem::path path = path_of(job.file);
  if (unlink(path.c_str()) != 0 && errno != ENOENT) return {LogJobEnd{refused("remove", path)}};
  return {LogJobEnd()};
}

void ThreadedLogDisk::begin(std::span<const LogJob> jobs) {
  if (is_winding_down_) return;
  if (!thread_) thread_.emplace("hearsay-logs");
  thread_->post([this, jobs = std::vector(jobs.begin(), jobs.end())] {
    loop_.post([this, ends = files_.perform_all(jobs)] { ends_ = ends; });
  });
}

bool ThreadedLogDisk::wind_down() {
  is_winding_down_ = true;
  return !thread_ || thread_->wind_down();
}

}  // namespace hearsay::agent
