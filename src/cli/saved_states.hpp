// Reads back what `hearsay snapshot` saved: the folder of `--out`, or the lines of `--json`.
#pragma once

#include <map>

#include "base/time.hpp"
#include "cli/view.hpp"

namespace hearsay::cli {

struct SavedState {
  // The newest version that the snapshot knew of. Not known in a folder, nor from another fleet.
  Stamp stamp = {};
  bool names_fleet = false;
  // By the wall clock. If the snapshot does not say, when its file was last written.
  Time taken_at = 0;
  std::string bytes = {};
  // Why the worker may have had a later state than `bytes`. Empty if it had none.
  std::string doubt = {};
};

struct SavedInput {
  std::filesystem::path path;
  // Take what is there, even if it cannot be shown to be all, or the newest.
  bool unchecked = false;
};

// Checks all of it, and throws a usage error that names the file or line of the first mistake.
// Returns an entry for each worker that is not retired and has a state or a doubt. It keeps only
// the bytes that are `wanted`, since a whole fleet's need not fit in memory.
std::map<WorkerId, SavedState> read_saved_states(const SavedInput& input, const Fleet& fleet,
                                                 const std::function<bool(WorkerId)>& wanted);

}  // namespace hearsay::cli
