// The list in a folder of `snapshot --out` by which damage to its files is found.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

namespace hearsay::cli {

// Hidden, so that the folder's visible files are still just the states.
inline constexpr std::string_view kManifestName = ".manifest.json";

struct Manifest {
  struct Entry {
    std::size_t bytes = 0;
    std::string checksum;

    static Entry of(std::string_view state);
    friend bool operator==(const Entry&, const Entry&) = default;
  };

  bool is_finished = false;
  std::map<std::string, Entry> states;  // By worker name.

  void save(const std::filesystem::path& folder) const;
  // Nothing if the text is not a whole manifest of this format.
  static std::optional<Manifest> parse(std::string_view text);
};

}  // namespace hearsay::cli
