#include "protocol/record/write_offs.hpp"

#include <fmt/format.h>

namespace hearsay {

std::optional<std::string> loss_by_write_off(const FleetRecord& record, MachineId machine,
                                             const MachineList& also) {
  constexpr std::size_t kMostNamed = 3;
  const auto is_lost = [&](MachineId id) {
    return id == machine || also.contains(id) || record.machines.find(id)->written_off;
  };
  // The copies of a scattered set may be on any three of its members.
  const auto is_emptied = [&](const CopySet& set) {
    const std::vector<MachineId> members = record.members_of(set);
    return record.includes(set, machine) &&
           std::cmp_greater_equal(std::ranges::count_if(members, is_lost),
                                  std::min(members.size(), kSetSize));
  };
  const bool empties_scattered = is_emptied({.term = 1});
  std::vector<std::string_view> names;
  for (const RecordedWorker& worker : record.workers) {
    if (worker.set.is_scattered() ? empties_scattered : is_emptied(worker.set))
      names.push_back(worker.name);
  }
  if (names.empty()) return std::nullopt;
  const std::size_t named = std::min(names.size(), kMostNamed);
  return fmt::format("machine {} may have the last copy of the saved state of {}{}",
                     record.machines.find(machine)->name,
                     fmt::join(std::span(names).first(named), ", "),
                     named < names.size() ? fmt::format(" and {} more", names.size() - named) : "");
}

}  // namespace hearsay
