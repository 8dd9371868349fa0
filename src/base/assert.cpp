#include "base/assert.hpp"

#include <fmt/core.h>

namespace hearsay {

void break_invariant(const char* condition, const char* file, int line) {
  throw BrokenInvariant(
      fmt::format("a bug in Hearsay: `{}` does not hold at {}:{}", condition, file, line));
}

}  // namespace hearsay
