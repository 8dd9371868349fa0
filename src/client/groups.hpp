// Which members of a group own a key. docs/internals/formats/owners.md defines the ranking, which
// must never change: workers on different versions have to agree.
#pragma once

#include <hearsay/answers.hpp>
#include <map>

#include "fleet/name_table.hpp"

namespace hearsay {

// The members of one group that are not draining.
class KeyOwners {
 public:
  KeyOwners(const NameTable& names, std::string_view group);

  [[nodiscard]] bool empty() const { return candidates_.empty(); }
  [[nodiscard]] Owners of(Bytes key, std::size_t count) const;

 private:
  struct Candidate {
    std::uint64_t hash = 0;  // Of its name, which outlasts an id.
    WorkerId id = 0;
    std::uint32_t zone = 0;  // From 0, without gaps.
  };

  std::vector<Candidate> candidates_;  // By zone.
  std::uint64_t version_ = 0;
};

}  // namespace hearsay
