#include "agent/record_disk.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "fleet/files.hpp"
#include "os/descriptor.hpp"

namespace hearsay::agent {

Result<std::string> RecordDisk::read() {
  left_ = os::FileVersion::of(file_);
  if (access(file_.c_str(), F_OK) != 0 && errno == ENOENT) return "";
  return read_config(file_, Readers::anyone).map_error([](const Error& error) {
    return Error{Errc::io, error.detail};
  });
}

Result<> RecordDisk::replace(std::string_view bytes) {
  return write_config(file_, bytes, Readers::owner).map([&] {
    left_ = os::FileVersion::of(file_);
  });
}

// It opens the file by name each time, since bytes in one that was removed would not be stored.
Result<> RecordDisk::append(std::string_view bytes) {
  const auto changed = [&] { return fail(Errc::io, file_.string() + " was changed while in use"); };
  if (bytes.empty()) return os::FileVersion::of(file_) == left_ ? Result<>() : changed();
  const Result<os::Descriptor> file = os::open_file(file_, O_WRONLY);
  if (!file) return fail(file.error());
  if (lseek(file->get(), 0, SEEK_END) != left_.size) return changed();
  while (!bytes.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(write(file->get(), bytes.data(), bytes.size()));
    if (written < 0) return os::refused("write", file_.native());
    bytes.remove_prefix(static_cast<std::size_t>(written));
  }
  if (fdatasync(file->get()) != 0) return os::refused("sync", file_.native());
  left_ = os::FileVersion::of(file_);
  return {};
}

}  // namespace hearsay::agent
