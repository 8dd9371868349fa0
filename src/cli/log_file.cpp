#include "cli/log_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include "base/bytes.hpp"
#include "cli/command.hpp"
#include "os/descriptor.hpp"

namespace hearsay::cli {
namespace {

using RecordLength = std::uint32_t;
constexpr std::size_t kChunkBytes = 256 << 10;

// Moves a file's bytes in chunks, and sums them.
class SummedFile {
 public:
  SummedFile(std::filesystem::path path, int flags)
      : path_(std::move(path)), fd_([&] { return open(path_.c_str(), flags | O_CLOEXEC, 0600); }) {
    if (!fd_) throw_errno("open " + path_.string());
    XXH3_64bits_reset(&sum_);
  }

  void write(Buffer& from) {
    add(from.bytes());
    while (!from.empty()) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(::write(fd_.get(), from.bytes().data(), from.size()));
      if (count < 0) throw_errno("write " + path_.string());
      from.drop_front(count);
    }
  }
  void sync() const {
    if (fsync(fd_.get()) != 0) throw_errno("write " + path_.string());
  }
  // Empty at the end.
  Bytes read(std::span<std::byte> room) {
    const ssize_t count = TEMP_FAILURE_RETRY(::read(fd_.get(), room.data(), room.size()));
    if (count < 0) throw_errno("read " + path_.string());
    add(room.first(count));
    return room.first(count);
  }
  [[nodiscard]] Manifest::Entry entry() const {
    return Manifest::Entry::of(bytes_, XXH3_64bits_digest(&sum_));
  }

 private:
  void add(Bytes bytes) {
    XXH3_64bits_update(&sum_, bytes.data(), bytes.size());
    bytes_ += bytes.size();
  }

  XXH3_state_t sum_{};
  std::filesystem::path path_;
  os::Descriptor fd_;
  std::size_t bytes_ = 0;
};

}  // namespace

Result<Manifest::Entry> write_log_file(const std::filesystem::path& file, LogStream& log,
                                       std::optional<Duration> timeout) {
  SummedFile out(file, O_WRONLY | O_CREAT | O_EXCL);
  Buffer chunk;
  Result<std::optional<Bytes>> record;
  while ((record = log.next(deadline_after(timeout))) && *record) {
    chunk.fixed(static_cast<RecordLength>((*record)->size()));
    chunk.append(**record);
    if (chunk.size() >= kChunkBytes) out.write(chunk);
  }
  if (!record) {
    std::filesystem::remove(file);
    return fail(record.error());
  }
  out.write(chunk);
  out.sync();
  return out.entry();
}

Manifest::Entry read_log_file(const std::filesystem::path& file,
                              const std::function<void(Bytes record)>& take) {
  SummedFile in(file, O_RDONLY);
  std::vector<std::byte> room(kChunkBytes);
  Buffer pending;
  bool is_broken = false;  // The rest is only summed.
  for (Bytes chunk; !(chunk = in.read(room)).empty();) {
    if (!is_broken) pending.append(chunk);
    while (!is_broken) {
      Reader front(pending.bytes());
      const auto length = front.fixed<RecordLength>();
      is_broken = length > StateLog::kMostRecordBytes;
      const Bytes record = front.take(length);
      if (is_broken || !front.ok()) break;
      take(record);
      pending.drop_front(sizeof length + length);
    }
  }
  Manifest::Entry entry = in.entry();
  if (!pending.empty()) entry.checksum = "none";  // Whatever the sum, these are no records.
  return entry;
}

std::size_t append_saved_log(const SavedLog& saved, StateLog& log,
                             std::optional<Duration> timeout) {
  std::size_t records = 0;
  bool is_rewriting = false;
  const Manifest::Entry found = read_log_file(saved.file, [&](Bytes record) {
    Result<> appended = log.append(record, deadline_after(timeout));
    // It may have been saved during a rewrite, which has a quota of its own.
    if (!appended && appended.error().code == Errc::too_large &&
        !std::exchange(is_rewriting, true)) {
      must(log.begin_rewrite());
      appended = log.append(record, deadline_after(timeout));
    }
    must(std::move(appended));
    ++records;
  });
  if (found != saved.entry)
    throw Failure(Exit::usage, saved.file.string() + " has changed since it was checked");
  return records;
}

}  // namespace hearsay::cli
