// What the kernel says under /proc.
#pragma once

#include <hearsay/types.hpp>

namespace hearsay::os {

// Different after each start of the kernel.
Result<std::uint64_t> boot_id();
// Of this process. 0 if the kernel does not say.
std::uint64_t resident_bytes();

}  // namespace hearsay::os
