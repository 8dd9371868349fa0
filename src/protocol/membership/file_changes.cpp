#include "protocol/membership/file_changes.hpp"

#include <fmt/core.h>

#include "base/error.hpp"

namespace hearsay {
namespace {

using Proposed = std::vector<RecordChange>;

tl::unexpected<Error> contradiction(std::string_view cause) {
  return fail(Errc::bad_config,
              fmt::format("{}; `hearsay fleet show` prints a file to start again from", cause));
}

Result<> check_same_id(std::string_view kind, const auto& listed, const auto& recorded) {
  if (listed.id == recorded.id) return {};
  return contradiction(
      fmt::format("{} {} has id {}, not {}", kind, listed.name, recorded.id, listed.id));
}

// A file cannot add one that joined by itself, nor speak of it once another has its name or its id.
bool is_bygone(const auto& listed, const auto* recorded) {
  return listed.joined && (recorded == nullptr || !recorded->joined || recorded->id != listed.id ||
                           recorded->reuses != listed.reuses);
}

MachineEntry wanted_of(const MachineEntry& listed, const MachineEntry& recorded, MachineId self) {
  MachineEntry wanted = later_of(recorded, listed);
  // Each machine's file may have its own way to another.
  if (listed.edits == recorded.edits && listed.id != self) wanted.take_addresses_of(recorded);
  return wanted;
}

Result<> add_change(const WorkerEntry& listed, const MachineEntry& home, const FleetRecord& record,
                    Proposed& changes) {
  const RecordedWorker* found = record.workers.find(listed.name);
  if (is_bygone(listed, found)) return {};
  if ((found == nullptr || listed.moves > found->moves) && !listed.retired &&
      is_bygone(home, record.machines.find(home.name)))
    return contradiction(fmt::format("machine {} has left the fleet", home.name));
  if (found == nullptr) {
    changes.emplace_back(AddWorker{listed});
    return {};
  }
  if (Result<> same = check_same_id("worker", listed, *found); !same || found->retired) return same;
  const WorkerEntry& recorded = *found;
  if (listed.moves == recorded.moves && listed.machine != recorded.machine && !listed.retired) {
    return contradiction(fmt::format(
        "worker {} is on {} with moves = {}, so elsewhere it needs moves = {} or more", listed.name,
        record.machines.find(recorded.machine)->name, listed.moves, listed.moves + 1));
  }
  WorkerEntry wanted = later_of(recorded, listed);
  const bool takes_over = std::exchange(wanted.takes_over, false);
  if (wanted != recorded || (takes_over && record.is_held(*found)))
    changes.emplace_back(EditWorker{found->revision, wanted, takes_over});
  return {};
}

Result<FileChanges> try_out(Proposed changes, const FleetRecord& record) {
  if (changes.empty()) return {};
  RecordEntry entry{.number = record.entry + 1, .follows = record.mark};
  for (const RecordChange& change : changes) entry.proposals.push_back({.change = change});
  FileChanges tried{std::move(changes), record};
  for (const std::optional<ChangeRefusal>& refusal : apply_entry(tried.result, entry).refusals) {
    if (refusal) return contradiction(refusal->reason);
  }
  // Not a rule for each change, since one file may hand an address from machine to machine.
  for (const MachineEntry& added : tried.result.machines) {
    if (added.retired || record.machines.find(added.id) != nullptr) continue;
    for (const MachineEntry& other : tried.result.machines) {
      if (!other.retired && !other.joined && other.id != added.id && other.address == added.address)
        return contradiction(
            fmt::format("machine {} has the address {} already", other.name, other.address));
    }
  }
  return tried;
}

}  // namespace

Result<FileChanges> changes_for(const Fleet& file, const FleetRecord& record, MachineId self) {
  Proposed changes;
  Proposed retirements;  // A machine's workers must leave it first.
  for (const MachineEntry& listed : file.machines) {
    const RecordedMachine* found = record.machines.find(listed.name);
    if (is_bygone(listed, found)) continue;
    if (found == nullptr) {
      changes.emplace_back(AddMachine{listed});
      continue;
    }
    if (Result<> same = check_same_id("machine", listed, *found); !same) return fail(same.error());
    const MachineEntry& recorded = *found;
    if (const MachineEntry wanted = wanted_of(listed, recorded, self); wanted != recorded)
      (wanted.retired ? retirements : changes).emplace_back(EditMachine{found->revision, wanted});
  }
  for (const WorkerEntry& listed : file.workers) {
    if (Result<> added = add_change(listed, *file.machine(listed.machine), record, changes); !added)
      return fail(added.error());
  }
  std::ranges::move(retirements, std::back_inserter(changes));
  return try_out(std::move(changes), record);
}

}  // namespace hearsay
