// A share of the store's memory for versions that are not yet synced, given out in order of asking.
#pragma once

#include <algorithm>
#include <hearsay/types.hpp>
#include <utility>
#include <vector>

#include "base/time.hpp"

namespace hearsay {

class StoreRoom {
 public:
  using Key = std::pair<WorkerId, Incarnation>;

  // Whether so many bytes fit in `limit` beside what is `taken` and what is kept for those who
  // asked earlier. One version always fits. Either way the asker has a place in line until it
  // leaves, or has not asked for a while.
  bool has_turn(Key key, std::size_t bytes, std::size_t taken, std::size_t limit, Time now) {
    std::erase_if(line_, [&](const Asker& one) { return now - one.asked_at > kPlaceKeptFor; });
    auto place = line_.begin();
    for (; place != line_.end() && place->key != key; ++place) taken += place->bytes;
    if (place != line_.end()) {
      *place = {key, bytes, now, place->is_hurried};
    } else if (line_.size() < kLongestLine) {
      line_.push_back({key, bytes, now});
    }
    return taken == 0 || taken + bytes <= limit;
  }
  // Moves an asker up, once. It stays behind one that is in no hurry, so those keep every other
  // turn.
  void hurry(Key key) {
    const auto asker = std::ranges::find(line_, key, &Asker::key);
    if (asker == line_.end() || std::exchange(asker->is_hurried, true)) return;
    auto first = asker;
    while (first != line_.begin() && !std::prev(first)->is_hurried) --first;
    if (first != asker) std::rotate(first + 1, asker, asker + 1);
  }
  void leave(Key key) {
    std::erase_if(line_, [&](const Asker& one) { return one.key == key; });
  }

 private:
  // Enough for a machine that was told of its turn to send the version.
  static constexpr Time kPlaceKeptFor = kSecond;
  static constexpr std::size_t kLongestLine = 1024;

  struct Asker {
    Key key;
    std::size_t bytes = 0;
    Time asked_at = 0;
    bool is_hurried = false;
  };

  std::vector<Asker> line_;
};

}  // namespace hearsay
