// The lines that were changed between two readings of a fleet file. Those are the operator's wish
// even if nobody raised their `edits`. Each is proposed until it has been made once.
#pragma once

#include <set>

#include "protocol/record/changes.hpp"

namespace hearsay {

class HandEdits {
 public:
  using Line = std::size_t;  // A worker's id, or a machine's after all of those.
  static Line line_of(const RecordChange& change);

  explicit HandEdits(const Fleet& file) : traits_(traits_of(file)) {}

  // Of the file `before`, it needs only the machines.
  void follow(const Fleet& before, const Fleet& file, const FleetRecord& record);
  void note_made(Line line) { lines_.erase(line); }
  void note_all_made() { lines_.clear(); }

  [[nodiscard]] bool has(const MachineEntry& line) const {
    return lines_.contains(kMaxWorkers + line.id);
  }
  [[nodiscard]] bool has(const WorkerEntry& line) const { return lines_.contains(line.id); }

 private:
  // A hash for each worker that is optional or in a group, in order of id.
  using Traits = std::vector<std::pair<WorkerId, std::uint32_t>>;
  static Traits traits_of(const Fleet& file);

  Traits traits_;
  std::set<Line> lines_;
};

}  // namespace hearsay
