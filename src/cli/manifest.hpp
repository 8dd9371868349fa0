// What lets a snapshot show that it is whole: the manifest of a folder, and the seal of a line.
// docs/internals/formats/snapshot.md describes both.
#pragma once

#include <filesystem>
#include <hearsay/state.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "cli/json.hpp"

namespace hearsay::cli {

// Hidden, so that the folder's visible files are still just the states.
inline constexpr std::string_view kManifestName = ".manifest.json";

// Which worker of that name, for one that joined by itself: such a name can retire and come again.
struct JoinedAs {
  WorkerId id = 0;
  std::string lineage;  // Of the fleet record. Sixteen hexadecimal digits, all 0 if unknown.

  [[nodiscard]] Json to_json() const { return {{"id", id}, {"lineage", lineage}}; }
  static JoinedAs from_json(const Json& json) {
    return {json.at("id").get<WorkerId>(), json.at("lineage").get<std::string>()};
  }
};

struct Manifest {
  struct Entry {
    std::size_t bytes = 0;
    std::string checksum;

    static Entry of(std::string_view state);
    static Entry of(std::size_t bytes, std::uint64_t sum);
    friend bool operator==(const Entry&, const Entry&) = default;
  };

  bool is_finished = false;
  std::map<std::string, Entry> states;  // By worker name.
  // Format 1, of version 0.3, has none of the rest.
  std::string fleet = {};
  std::set<std::string> stateless = {};
  std::set<std::string> unsure = {};  // Among both kinds.
  std::map<std::string, JoinedAs> joined = {};
  bool may_lack_workers = false;
  // With any, the format is 3, so that no release restores the folder without them.
  std::map<std::string, Entry> logs = {};

  void save(const std::filesystem::path& folder) const;
  // Nothing if the text is not a whole manifest of a known format.
  static std::optional<Manifest> parse(std::string_view text);
};

// What every line of one snapshot has in common.
struct Seal {
  std::string fleet;
  std::int64_t taken_at_ms = 0;  // When it began, since 1970.
  std::size_t entries = 0;
  bool may_lack_workers = false;

  // Covers this, and all that `restore` takes from a line.
  [[nodiscard]] std::string checksum(std::string_view worker, const State& state,
                                     const std::optional<JoinedAs>& joined) const;
  friend bool operator==(const Seal&, const Seal&) = default;
};

}  // namespace hearsay::cli
