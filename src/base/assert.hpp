// Checks of this project's own invariants, which stay on in every build. A peer's bytes, a worker's
// mailbox and the system's refusals can be wrong without a bug of ours, so those are errors.
#pragma once

#include <stdexcept>

namespace hearsay {

// Thrown rather than aborting, since an agent may share its process with a user's program. The
// agent stops, and its error has this text.
class BrokenInvariant : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

[[noreturn, gnu::cold]] void break_invariant(const char* condition, const char* file, int line);

}  // namespace hearsay

#define HEARSAY_ASSERT(condition)     \
  (__builtin_expect(!!(condition), 1) \
       ? void()                       \
       : ::hearsay::break_invariant(#condition, __FILE_NAME__, __LINE__))
