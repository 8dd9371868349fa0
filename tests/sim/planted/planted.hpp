// Included ahead of the rewritten copies of the sources.
#pragma once

#include <cstdlib>
#include <sstream>
#include <string>

inline constexpr std::size_t kScarceLaneBytes = 6000;

// Whether HEARSAY_PLANT, a list with commas, has this name.
inline bool is_planted(const std::string& name) {
  const char* list = std::getenv("HEARSAY_PLANT");
  std::istringstream names(list != nullptr ? list : "");
  for (std::string one; std::getline(names, one, ',');) {
    if (one == name) return true;
  }
  return false;
}

#define PLANTED(name)                        \
  ([] {                                      \
    static const bool on = is_planted(name); \
    return on;                               \
  }())
