// Searches long payloads quickly.
#pragma once

#include <string_view>

namespace hearsay::cli {

// How many bytes at the start pass the test, which must have no branch.
template <class Test>
std::size_t count_while(std::string_view text, Test passes) {
  constexpr std::size_t kStride = 32;
  const auto fails_at = [&](std::size_t at) {
    return !passes(static_cast<unsigned char>(text[at]));
  };
  std::size_t count = 0;
  for (; count + kStride <= text.size(); count += kStride) {
    // With a fixed length and no early exit, the compiler tests many bytes at once.
    unsigned char failures = 0;
    for (std::size_t index = 0; index < kStride; ++index)
      failures |= fails_at(count + index) ? 1 : 0;
    if (failures != 0) break;
  }
  while (count < text.size() && !fails_at(count)) ++count;
  return count;
}

}  // namespace hearsay::cli
