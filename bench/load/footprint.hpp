// The resident memory that a worker's process gained from the library that it opened.
#pragma once

#include <cstdint>

namespace hearsay::bench {

// Call in a worker's process before it opens: the private memory it has by then is the benchmark's.
void mark_inherited_memory();

// All else that is resident now: shared mappings, code, and the heap's growth.
std::uint64_t library_bytes();

}  // namespace hearsay::bench
