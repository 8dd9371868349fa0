#include "bench/load/footprint.hpp"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "bench/load/failure.hpp"

namespace hearsay::bench {
namespace {

struct Pages {
  std::uint64_t mapped = 0;
  std::uint64_t resident = 0;
  std::uint64_t shared = 0;  // Resident, and backed by a file or by shared memory.
};

Pages count_pages() {
  Pages pages;
  if (!(std::ifstream("/proc/self/statm") >> pages.mapped >> pages.resident >> pages.shared)) {
    throw Failure("cannot read /proc/self/statm");
  }
  return pages;
}

std::uint64_t inherited_pages = 0;

}  // namespace

void mark_inherited_memory() {
  malloc_trim(0);  // Or the library would get the inherited heap's free pages for nothing.
  const Pages pages = count_pages();
  inherited_pages = pages.resident - pages.shared;
}

std::uint64_t library_bytes() {
  const std::uint64_t resident = count_pages().resident;
  const auto page_bytes = static_cast<std::uint64_t>(sysconf(_SC_PAGESIZE));
  return (resident - std::min(resident, inherited_pages)) * page_bytes;
}

}  // namespace hearsay::bench
