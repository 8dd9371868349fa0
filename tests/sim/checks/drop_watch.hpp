// Tells when an agent has taken a copy off its disk, by comparing the disk's blocks.
#pragma once

#include "sim/world/agent_process.hpp"
#include "sim/world/site.hpp"

namespace hearsay::sim {

inline std::size_t count_synced(const Site& site, WorkerId column, Stamp stamp) {
  return std::ranges::count_if(site.computers,
                               [&](const Computer& one) { return has_synced(one, column, stamp); });
}

class DropWatch {
 public:
  // Call after each step. Gives the columns that have lost a block since the agent kept fewer
  // copies.
  std::set<WorkerId> after_step(const Computer& computer) {
    const Metrics& metrics = computer.agent()->metrics();
    const CopyFile::Image& now = computer.disk.copies.synced();
    Seen& seen = seen_[computer.index()];
    if (std::exchange(seen.kept, metrics.copies_kept) > metrics.copies_kept) {
      if (seen.before.empty()) seen.before = now;
      seen.until = computer.timeline.now() + kSecond;
    }
    std::set<WorkerId> columns;
    if (std::exchange(seen.syncs, metrics.copy_syncs) == metrics.copy_syncs) return columns;
    for (std::size_t place = 0; place < seen.before.size(); ++place) {
      if (seen.before[place] && (place >= now.size() || now[place] != seen.before[place]))
        columns.insert(subject_of(std::exchange(seen.before[place], nullptr)));
    }
    if (computer.timeline.now() > seen.until) seen.before.clear();
    return columns;
  }

 private:
  struct Seen {
    std::uint64_t kept = 0;
    std::uint64_t syncs = 0;
    CopyFile::Image before;
    Time until = 0;
  };

  std::map<std::size_t, Seen> seen_;  // By computer.
};

}  // namespace hearsay::sim
