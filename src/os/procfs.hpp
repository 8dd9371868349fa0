// What the kernel says under /proc.
#pragma once

#include <hearsay/types.hpp>
#include <optional>

#include "base/time.hpp"

namespace hearsay::os {

// Different after each start of the kernel.
Result<std::uint64_t> boot_id();
// What this process's time namespace adds to `now`. Nothing if the kernel does not say.
std::optional<Time> namespace_offset();
// Of this process. 0 if the kernel does not say.
std::uint64_t resident_bytes();
// To end the message of an allocation of `bytes` that failed, or of 0 if that is not known. It
// names this process's limit on addresses, and is empty if there is none.
std::string address_limit_hint(std::size_t bytes = 0);

}  // namespace hearsay::os
