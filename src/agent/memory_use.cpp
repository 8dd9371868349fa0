#include "agent/memory_use.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <fstream>

namespace hearsay::agent {
namespace {

constexpr std::size_t kLeastCallsPerCount = 5;
constexpr std::size_t kFilesPerCall = 64;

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

}  // namespace

std::uint64_t MemoryMeter::sample() {
  if (--calls_left_ != 0) return bytes_;
  bytes_ = unshared_bytes();
  std::size_t files = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder_, error), end; entry != end;
       entry.increment(error), ++files) {
    if (struct stat file{}; lstat(entry->path().c_str(), &file) == 0)
      bytes_ += static_cast<std::uint64_t>(file.st_blocks) * S_BLKSIZE;
  }
  calls_left_ = std::max(kLeastCallsPerCount, files / kFilesPerCall);
  return bytes_;
}

}  // namespace hearsay::agent
