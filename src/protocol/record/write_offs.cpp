#include "protocol/record/write_offs.hpp"

#include <fmt/format.h>

#include <map>

namespace hearsay {

std::optional<std::string> loss_by_write_off(const FleetRecord& record, MachineId machine,
                                             const MachineList& also) {
  constexpr std::size_t kMostNamed = 3;
  // The copies of a scattered set may be on any three of its members.
  const auto is_emptied = [&](const CopySet& set) {
    const auto is_lost = [&](MachineId id) {
      const RecordedMachine& member = *record.machines.find(id);
      return id == machine || also.contains(id) || member.written_off || member.emptied > set.term;
    };
    const std::vector<MachineId> members = record.members_of(set);
    return std::cmp_greater_equal(std::ranges::count_if(members, is_lost),
                                  std::min(members.size(), kSetSize));
  };
  std::map<EntryNumber, bool> scattered;  // By term, which thousands may share.
  std::vector<std::string_view> names;
  for (const RecordedWorker& worker : record.workers) {
    const CopySet& set = worker.set;
    if (!record.includes(set, machine)) continue;
    if (set.is_scattered() && !scattered.contains(set.term)) scattered[set.term] = is_emptied(set);
    if (set.is_scattered() ? scattered[set.term] : is_emptied(set)) names.push_back(worker.name);
  }
  if (names.empty()) return std::nullopt;
  const std::size_t named = std::min(names.size(), kMostNamed);
  return fmt::format("machine {} may have the last copy of the saved state of {}{}",
                     record.machines.find(machine)->name,
                     fmt::join(std::span(names).first(named), ", "),
                     named < names.size() ? fmt::format(" and {} more", names.size() - named) : "");
}

}  // namespace hearsay
