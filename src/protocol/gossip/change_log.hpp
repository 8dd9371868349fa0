// Which keys of a feed have changed since any version. Each change is a version of its own, and
// only a key's last one is remembered.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "base/assert.hpp"

namespace hearsay {

struct FeedKey {
  std::uint32_t table = 0;
  std::uint32_t place = 0;  // A table takes memory up to its highest place.
};

class ChangeLog {
 public:
  [[nodiscard]] std::uint64_t version() const { return version_; }

  void add(FeedKey key) {
    std::vector<std::uint64_t>& table = versions_[key.table];
    if (key.place >= table.size()) {
      table.reserve((key.place | (kPlacesAtOnce - 1)) + std::size_t{1});
      table.resize(table.capacity());
    }
    if (table[key.place] != 0) ++superseded_;
    table[key.place] = ++version_;
    log_.push_back({version_, key});
    if (2 * superseded_ <= log_.size()) return;
    const std::size_t erased = std::erase_if(
        log_, [&](const Change& change) { return last_of(change.key) != change.version; });
    HEARSAY_ASSERT(erased == superseded_);
    superseded_ = 0;
  }

  // Visits the keys that changed after `version`, oldest first, until `is_enough`. A key for which
  // `visit` returns false is forgotten. Returns the version up to which all were visited.
  template <class Visit, class IsEnough>
  std::uint64_t visit_since(std::uint64_t version, Visit visit, IsEnough is_enough) {
    for (auto next = std::ranges::upper_bound(log_, version, {}, &Change::version);
         next != log_.end(); ++next) {
      std::uint64_t& last = last_of(next->key);
      if (last != next->version) continue;
      if (!visit(next->key)) {
        last = 0;
        ++superseded_;
      }
      if (is_enough()) return next->version;
    }
    return version_;
  }

 private:
  static constexpr std::size_t kPlacesAtOnce = 64;

  struct Change {
    std::uint64_t version = 0;
    FeedKey key;
  };

  std::uint64_t& last_of(FeedKey key) { return versions_[key.table][key.place]; }

  std::map<std::uint32_t, std::vector<std::uint64_t>> versions_;  // Of each key's last change.
  std::deque<Change> log_;
  std::size_t superseded_ = 0;  // Entries of the log.
  std::uint64_t version_ = 0;
};

}  // namespace hearsay
