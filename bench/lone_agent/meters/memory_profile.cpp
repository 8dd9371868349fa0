#include "bench/lone_agent/meters/memory_profile.hpp"

#include <execinfo.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "bench/lone_agent/board.hpp"
#include "os/descriptor.hpp"

namespace hearsay::lone {

// The live blocks that were sampled. One that finds its bucket full is left out.
struct HeapSamples {
  static constexpr std::size_t kBuckets = 8192;
  static constexpr std::size_t kBucketSize = 8;
  // Every block of this size is sampled, and smaller ones in proportion.
  static constexpr std::size_t kGap = 64 << 10;
  struct Block {
    std::size_t size = 0;
    std::array<void*, 12> stack{};
  };

  static std::size_t first_place(const void* block) {
    return bench::scramble(reinterpret_cast<std::uintptr_t>(block)) % kBuckets * kBucketSize;
  }
  void add(void* block, std::size_t size) {
    for (std::size_t first = first_place(block), place = first; place < first + kBucketSize;
         ++place) {
      if (void* none = nullptr; !addresses[place].compare_exchange_strong(none, block)) continue;
      blocks[place] = {size};
      backtrace(blocks[place].stack.data(), static_cast<int>(blocks[place].stack.size()));
      return;
    }
  }
  void remove(const void* block) {
    for (auto& address : std::span(addresses).subspan(first_place(block), kBucketSize)) {
      if (address.load(std::memory_order_relaxed) == block) address = nullptr;
    }
  }

  std::array<std::atomic<void*>, kBuckets * kBucketSize> addresses{};
  std::array<Block, kBuckets * kBucketSize> blocks;
  std::atomic<std::uint64_t> inherited_bytes = UINT64_MAX;
};

namespace {

constexpr double kBytesInMib = 1 << 20;
HeapSamples* own_samples = nullptr;

void* note_allocation(void* block, std::size_t size) {
  if (block == nullptr) throw std::bad_alloc();
  thread_local std::uint64_t count = 0;
  if (own_samples != nullptr && bench::scramble(++count) % HeapSamples::kGap < size)
    own_samples->add(block, size);
  return block;
}

void free_block(void* block) {
  if (own_samples != nullptr && block != nullptr) own_samples->remove(block);
  std::free(block);
}

// Tables are reserved for the largest fleet that the bounds allow, and touched only as needed.
double resident_share(const os::Descriptor& pagemap, const void* block, std::size_t size) {
  const std::size_t page = getpagesize();
  std::vector<std::uint64_t> entries(size / page);
  const auto offset = static_cast<off_t>(reinterpret_cast<std::uintptr_t>(block) / page * 8);
  if (entries.empty() || pread(pagemap.get(), entries.data(), 8 * entries.size(), offset) < 0)
    return 1;
  const auto present =
      std::ranges::count_if(entries, [](std::uint64_t entry) { return entry >> 63 != 0; });
  return static_cast<double>(present) / static_cast<double>(entries.size());
}

Shares heap_of(pid_t process, const HeapSamples& samples) {
  const os::Descriptor pagemap(
      [&] { return open(fmt::format("/proc/{}/pagemap", process).c_str(), O_RDONLY | O_CLOEXEC); });
  std::map<CallStack, double> weights;
  for (std::size_t place = 0; place < samples.blocks.size(); ++place) {
    const void* address = samples.addresses[place];
    if (address == nullptr) continue;
    const auto [size, frames] = samples.blocks[place];
    CallStack stack;
    // A frame has the address after its call.
    for (void* frame : frames) {
      if (frame != nullptr) stack.push_back(reinterpret_cast<std::uintptr_t>(frame) - 1);
    }
    const double bytes = size < HeapSamples::kGap
                             ? HeapSamples::kGap
                             : static_cast<double>(size) * resident_share(pagemap, address, size);
    weights[stack] += bytes / kBytesInMib;
  }
  return sort_into_parts(weights);
}

std::uint64_t status_bytes(pid_t process, std::string_view key) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(key)) return std::stoull(line.substr(key.size())) << 10;
  }
  return 0;
}

// Files come and go meanwhile, and one may have two names for a moment.
std::uint64_t allocated_bytes(const std::filesystem::path& folder) {
  std::map<ino_t, std::uint64_t> sizes;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator file(folder, error), end; file != end;
       file.increment(error)) {
    if (struct stat status{}; lstat(file->path().c_str(), &status) == 0)
      sizes[status.st_ino] = status.st_blocks * S_BLKSIZE;
  }
  std::uint64_t total = 0;
  for (const auto& [file, size] : sizes) total += size;
  return total;
}

// `line` heads a mapping in smaps. Empty for the instrument's own shared memory.
std::string kind_of_mapping(const std::string& line, const std::string& run_folder) {
  if (line.find("/dev/zero") != std::string::npos) return {};
  if (line.find(run_folder) == std::string::npos)
    return line.find('/') != std::string::npos ? "code" : "unsorted";
  const std::string name = line.substr(line.rfind('/') + 1);
  return name == "view" || name == "state" || name == "names" ? "shared " + name : "mailboxes";
}

}  // namespace

MemoryProfile::MemoryProfile() : samples_(make_shared_with_forks<HeapSamples>()) {}

void MemoryProfile::sample_this_process() const {
  samples_->inherited_bytes = status_bytes(getpid(), "RssAnon:");
  own_samples = samples_.get();
}

std::uint64_t MemoryProfile::charged_bytes(pid_t process,
                                           const std::filesystem::path& run_folder) const {
  const std::uint64_t heap = status_bytes(process, "RssAnon:");
  return heap - std::min(heap, samples_->inherited_bytes.load()) +
         status_bytes(process, "RssFile:") + allocated_bytes(run_folder);
}

Shares MemoryProfile::measure(pid_t process, const std::filesystem::path& run_folder) const {
  Shares shares;
  std::ifstream mappings(fmt::format("/proc/{}/smaps", process));
  for (std::string line, kind; std::getline(mappings, line);) {
    if (line.find('-') < line.find(' ')) kind = kind_of_mapping(line, run_folder);
    if (line.starts_with("Rss:") && !kind.empty()) shares[kind] += std::stod(line.substr(4)) / 1024;
  }
  for (const auto& [part, mib] : heap_of(process, *samples_)) {
    shares[part] += mib;
    shares["unsorted"] -= mib;
  }
  return shares;
}

}  // namespace hearsay::lone

// The standard library's other forms call these.
void* operator new(std::size_t size) {
  return hearsay::lone::note_allocation(std::malloc(size), size);
}
void* operator new(std::size_t size, std::align_val_t alignment) {
  return hearsay::lone::note_allocation(
      std::aligned_alloc(static_cast<std::size_t>(alignment), size), size);
}
void operator delete(void* block) noexcept { hearsay::lone::free_block(block); }
void operator delete(void* block, std::size_t) noexcept { hearsay::lone::free_block(block); }
void operator delete(void* block, std::align_val_t) noexcept { hearsay::lone::free_block(block); }
void operator delete(void* block, std::size_t, std::align_val_t) noexcept {
  hearsay::lone::free_block(block);
}
