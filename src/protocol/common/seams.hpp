// Tells two histories of one founding apart. They can part only at a seam: a recovery, or an entry
// that no majority of named witnesses has vouched for. Records that share a seam's mark share all
// before it. See journal/rules/two-histories-share-only-the-record.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace hearsay {

// A record has only so many of the latest.
inline constexpr std::size_t kMostSeams = 32;

struct Seam {
  std::uint64_t entry = 0;
  std::uint64_t mark = 0;

  friend bool operator==(const Seam&, const Seam&) = default;
};

// The last of those by that entry, or the default value. Nothing if that may have been forgotten.
inline std::optional<Seam> last_seam_by(std::span<const Seam> seams, std::uint64_t entry) {
  const auto next = std::ranges::upper_bound(seams, entry, {}, &Seam::entry);
  if (next != seams.begin()) return *std::prev(next);
  return seams.size() < kMostSeams ? std::optional(Seam()) : std::nullopt;
}

// As much of a record as says which history it has. The default value fits every history.
struct Branch {
  std::uint64_t recoveries = 0;
  std::uint64_t entry = 0;
  std::vector<Seam> seams = {};  // In order.

  // Whether the two are known to differ, with no recovery to say which of them counts.
  [[nodiscard]] bool is_rival_of(const Branch& other) const {
    const std::uint64_t both = std::min(entry, other.entry);
    const std::optional<Seam> own = last_seam_by(seams, both);
    const std::optional<Seam> others = last_seam_by(other.seams, both);
    return recoveries == other.recoveries && own && others && own != others;
  }
};

}  // namespace hearsay
