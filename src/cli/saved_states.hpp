// Reads back what `hearsay snapshot` saved: the folder of `--out`, or the lines of `--json`.
#pragma once

#include <map>

#include "cli/view.hpp"

namespace hearsay::cli {

struct SavedState {
  Stamp stamp;  // Not known in a folder, which has only the bytes.
  std::string bytes;
};

// Checks all of it, and throws a usage error that names the file or line of the first mistake.
// Returns the states of the workers that are not retired, but keeps only the bytes that are
// `wanted`, since a whole fleet's need not fit in memory.
std::map<WorkerId, SavedState> read_saved_states(const std::filesystem::path& path,
                                                 const Fleet& fleet,
                                                 const std::function<bool(WorkerId)>& wanted);

}  // namespace hearsay::cli
