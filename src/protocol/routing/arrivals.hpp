// Segments for this machine, held until the end of a turn so that relayed ones can leave first.
#pragma once

#include "base/bytes.hpp"

namespace hearsay {

class Arrivals {
 public:
  // False if there is no room for it.
  bool hold(Bytes segment) {
    if (held_.size() + segment.size() > kMostBytes) return false;
    held_.fixed(static_cast<std::uint32_t>(segment.size()));
    held_.append(segment);
    return true;
  }

  // Calls `deliver` on each in order, and `expect` on each a few places ahead of that.
  template <class Expect, class Deliver>
  void release(Expect expect, Deliver deliver) {
    Reader ahead(held_.bytes());
    std::size_t expected = 0;
    for (Reader list = ahead; !list.empty(); --expected) {
      for (; expected < kMostExpected && !ahead.empty(); ++expected) expect(next(ahead));
      deliver(next(list));
    }
    held_.clear();
  }

 private:
  static constexpr std::size_t kMostBytes = 256 << 10;

  static Reader next(Reader& list) { return Reader(list.take(list.fixed<std::uint32_t>())); }

  Buffer held_;  // Each has its length first.
};

}  // namespace hearsay
