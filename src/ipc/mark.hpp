#pragma once

#include <hearsay/types.hpp>

namespace hearsay {

// A place on a channel: the sender's incarnation and a message number. Marks only rise, across
// the sender's incarnations too.
struct Mark {
  Incarnation incarnation = 0;
  std::uint64_t number = 0;
  [[gnu::always_inline]] friend constexpr auto operator<=>(const Mark&, const Mark&) = default;
};
inline constexpr Mark kLastMark{~Incarnation{}, ~std::uint64_t{}};

}  // namespace hearsay
