// Reads back what `hearsay snapshot` saved: the folder of `--out`, or the lines of `--json`.
#pragma once

#include <map>

#include "base/time.hpp"
#include "cli/log_file.hpp"
#include "cli/view.hpp"

namespace hearsay::cli {

struct SavedState {
  // The newest version that the snapshot knew of. Not known in a folder, nor from another fleet
  // or an earlier worker of that name.
  Stamp stamp = {};
  bool names_worker = false;  // It shows whose stamp that is.
  // By the wall clock. If the snapshot does not say, when its file was last written.
  Time taken_at = 0;
  std::string bytes = {};
  std::optional<SavedLog> log = {};  // Instead of those.
  // Why the worker may have had a later state than `bytes`. Empty if it had none.
  std::string doubt = {};
};

struct SavedStates {
  std::map<WorkerId, SavedState> members;
  // Those that had joined by themselves, and are in the fleet no more. They must join again.
  std::map<std::string, SavedState> departed;
};

struct SavedInput {
  std::filesystem::path path;
  // Take what is there, even if it cannot be shown to be all, or the newest.
  bool unchecked = false;
};

// Whether a member is the worker that had its name, and that id, in another lineage.
enum class Likeness : std::uint8_t { same, unsure, other };
using Recognise = std::function<Likeness(const WorkerEntry&, WorkerId id, std::uint64_t lineage)>;

// Checks all of it, and throws a usage error that names the file or line of the first mistake.
// Returns an entry for each worker that has a state or a doubt. It keeps only
// the bytes that are `wanted`, since a whole fleet's need not fit in memory.
SavedStates read_saved_states(const SavedInput& input, const Fleet& fleet, std::uint64_t lineage,
                              const std::function<bool(WorkerId)>& wanted,
                              const Recognise& recognise);

// One worker's, checked likewise.
SavedLog read_saved_log(const std::filesystem::path& folder, const std::string& worker);

}  // namespace hearsay::cli
