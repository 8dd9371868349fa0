#include "agent/memory_use.hpp"

#include <sys/stat.h>

#include <fstream>

namespace hearsay::agent {
namespace {

// A tmpfs's pages are in neither of these.
std::uint64_t unshared_bytes() {
  std::uint64_t bytes = 0;
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word;) {
    if (std::uint64_t kib = 0; (word == "RssAnon:" || word == "RssFile:") && status >> kib)
      bytes += kib << 10;
  }
  return bytes;
}

std::uint64_t allocated_bytes(const std::filesystem::path& folder) {
  std::uint64_t bytes = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; entry != end;
       entry.increment(error)) {
    if (struct stat file{}; lstat(entry->path().c_str(), &file) == 0)
      bytes += static_cast<std::uint64_t>(file.st_blocks) * S_BLKSIZE;
  }
  return bytes;
}

}  // namespace

std::uint64_t memory_in_use(const std::filesystem::path& run_folder) {
  return unshared_bytes() + allocated_bytes(run_folder);
}

}  // namespace hearsay::agent
