#include "protocol/membership/file_changes.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "fleet/lag.hpp"
#include "fleet/namesakes.hpp"
#include "fleet/ties.hpp"
#include "protocol/record/write_offs.hpp"

namespace hearsay {
namespace {

using Proposed = std::vector<RecordChange>;

tl::unexpected<Error> contradiction(std::string_view cause) {
  return fail(Errc::bad_config,
              fmt::format("{}; `hearsay fleet show` prints a file to start again from", cause));
}

Result<> check_same_id(std::string_view kind, const auto& listed, const auto& recorded) {
  // What a file lists is never removed for its absence, but that one would be.
  if (recorded.joined && !listed.joined && !listed.retired) {
    return contradiction(
        fmt::format("{} {} has joined by itself, so a file cannot add it", kind, listed.name));
  }
  if (listed.id == recorded.id) return {};
  return contradiction(
      fmt::format("{} {} has id {}, not {}", kind, listed.name, recorded.id, listed.id));
}

// A file cannot add one that joined by itself, nor speak of it once another has its name or its id.
bool is_bygone(const auto& listed, const auto* recorded) {
  return listed.joined &&
         (recorded == nullptr || !recorded->joined || !is_same_joiner(listed, *recorded));
}

// The file of a machine that has joined marks none, so that it founds no fleet.
bool marks_witnesses(const Fleet& file) {
  return std::ranges::any_of(file.machines, &MachineEntry::witness);
}

MachineEntry wanted_of(const MachineEntry& listed, const MachineEntry& recorded, MachineId self,
                       const HandEdits& by_hand) {
  MachineEntry wanted = later_of(recorded, listed, by_hand.has(listed));
  // Each machine's file may have its own way to another.
  if (listed.edits == recorded.edits && listed.id != self) wanted.take_addresses_of(recorded);
  return wanted;
}

Result<> add_change(const WorkerEntry& listed, const MachineEntry& home, const FleetRecord& record,
                    const HandEdits& by_hand, Proposed& changes) {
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
  if (retires_at_old_home(recorded, listed)) {
    return contradiction(fmt::format("the file retires worker {} on {}, but it has moved {}to {}",
                                     listed.name, home.name,
                                     listed.machine == recorded.machine ? "away and back " : "",
                                     record.machines.find(recorded.machine)->name));
  }
  if (listed.moves == recorded.moves && listed.machine != recorded.machine) {
    return contradiction(fmt::format(
        "worker {} is on {} with moves = {}, so elsewhere it needs moves = {} or more", listed.name,
        record.machines.find(recorded.machine)->name, listed.moves, listed.moves + 1));
  }
  WorkerEntry wanted = later_of(recorded, listed, by_hand.has(listed));
  const bool takes_over = std::exchange(wanted.takes_over, false);
  if (wanted != recorded || (takes_over && record.is_held(*found)))
    changes.emplace_back(EditWorker{found->revision, wanted, takes_over});
  return {};
}

bool retires_a_worker(const RecordChange& change) {
  const auto* edit = std::get_if<EditWorker>(&change);
  return edit != nullptr && edit->worker.retired;
}

bool retires_any(const Proposed& changes) {
  return std::ranges::any_of(changes, [](const RecordChange& change) {
    const auto* machine = std::get_if<EditMachine>(&change);
    return retires_a_worker(change) || (machine != nullptr && machine->machine.retired);
  });
}

// The end of a worker that had moved must not let through what was refused for its sake, on a
// machine that meets the file only afterwards.
Result<> check_retirements(const Fleet& file, const FleetRecord& record, const Proposed& changes,
                           const Verdicts& verdicts) {
  if (!retires_any(changes)) return {};
  for (const WorkerEntry& listed : file.workers) {
    if (!may_lack_a_move(listed, record.workers.find(listed.id)) || verdicts.is_settled(listed))
      continue;
    return contradiction(
        fmt::format("the file is too old to retire anything: it retires worker {} on {}, which may "
                    "not be where that ended",
                    listed.name, file.machine(listed.machine)->name));
  }
  return {};
}

// The ground for a refusal may go, and what was refused must not then be made unasked. Any edit of
// a file keeps its retirements, so only one that is up to date shows that they are still meant.
Result<> check_is_new_wish(const Fleet& file, std::uint64_t digest, const FleetRecord& record,
                           const Proposed& changes, const Verdicts& verdicts) {
  // A machine's retirement deletes nothing, and an outage may leave no agent to edit the file by.
  if (!verdicts.may_have_refused() && verdicts.came_unseen(digest) &&
      std::ranges::any_of(changes, retires_a_worker) &&
      is_out_of_date(file, record.machines, record.workers))
    return contradiction(
        "a file that came while the agent was stopped must be up to date to retire a worker");
  if (changes.empty() || !verdicts.may_have_refused()) return {};
  if (verdicts.refused() == digest) return contradiction("this file has been refused before");
  if (!retires_any(changes) || !is_out_of_date(file, record.machines, record.workers)) return {};
  return contradiction(
      "after a refusal, or on a new disk, only a file that is up to date can retire anything");
}

// An added worker may be the very one that the upgrade's file lacked, or another. Only the operator
// knows. For those of a command, a line by hand at that id or above shows the choice.
Result<> check_none_is_lacking(const Fleet& file, const FleetRecord& record,
                               const Proposed& changes) {
  const std::vector<WorkerId>& ownerless = record.ownerless_ids;
  if (ownerless.empty()) return {};
  const auto is_beyond = [&](const WorkerEntry& one) {
    return !one.joined && one.id >= ownerless.back();
  };
  const bool is_chosen = std::ranges::any_of(record.workers, is_beyond) ||
                         std::ranges::any_of(file.workers, [&](const auto& one) {
                           return !one.is_new && is_beyond(one);
                         });
  for (const RecordChange& change : changes) {
    const auto* added = std::get_if<AddWorker>(&change);
    if (added == nullptr || added->worker.is_old || added->worker.retired) continue;
    const bool has_such_id = std::ranges::binary_search(ownerless, added->worker.id);
    if (has_such_id || (added->worker.is_new && !is_chosen))
      return fail(Errc::bad_config,
                  why_new_worker_is_unsure(added->worker,
                                           has_such_id ? added->worker.id : ownerless.back()));
  }
  return {};
}

// The name of a machine that may yet tell of copies from version 0.4, or null.
const std::string* find_untold(const FleetRecord& record, const Proposed& changes) {
  for (const RecordedMachine& machine : record.machines) {
    if (machine.may_have_ownerless && !machine.written_off) return &machine.name;
  }
  for (const RecordChange& change : changes) {
    const auto* added = std::get_if<AddMachine>(&change);
    if (added != nullptr && !added->machine.retired) return &added->machine.name;
  }
  return nullptr;
}

// A line that does not say whether it ran under 0.4 is a new worker's, once no disk has copies
// under its id. Until then its addition is left out, and this says why.
std::string decide_ages(Proposed& changes, const FleetRecord& record) {
  const auto is_unstated = [](const RecordChange& change) {
    const auto* added = std::get_if<AddWorker>(&change);
    return added != nullptr && added->worker.may_be_upgraded() && !added->worker.is_old &&
           !added->worker.retired;
  };
  const auto first = std::ranges::find_if(changes, is_unstated);
  if (!record.is_upgraded || first == changes.end()) return "";
  if (const std::string* machine = find_untold(record, changes)) {
    std::string delay = fmt::format(
        "worker {} is added once machine {} has started, whose disk may have state from version "
        "0.4 "
        "under that id. To add it now, put `upgraded = false` on its line, or true if it ran then",
        std::get<AddWorker>(*first).worker.name, *machine);
    std::erase_if(changes, is_unstated);
    return delay;
  }
  for (RecordChange& change : changes) {
    if (is_unstated(change)) std::get<AddWorker>(change).worker.is_new = true;
  }
  return "";
}

// A write-off that may take a last copy waits for the operator's word, or for the machine to come
// back and hand that on. Until then the machine is only retired, and this says why.
std::string hold_back_losses(Proposed& retirements, const FleetRecord& record) {
  std::ranges::stable_partition(retirements, [](const RecordChange& change) {
    return !std::get<EditMachine>(change).loses_state;
  });
  std::string delay;
  MachineList going;
  for (RecordChange& change : retirements) {
    auto& edit = std::get<EditMachine>(change);
    const RecordedMachine& old = *record.machines.find(edit.machine.id);
    if (!edit.machine.written_off || old.written_off || edit.loses_state) continue;
    const std::optional<std::string> loss = loss_by_write_off(record, old.id, going);
    if (!loss) {
      going.insert(old.id);
      continue;
    }
    edit.machine.written_off = false;
    delay = fmt::format(
        "a write-off waits, since {}: start that machine, or give the state up with `hearsay fleet "
        "write-off {} --lose-state`",
        *loss, old.name);
  }
  std::erase_if(retirements, [&](const RecordChange& change) {
    const MachineEntry& wanted = std::get<EditMachine>(change).machine;
    return wanted == record.machines.find(wanted.id)->as_listed();
  });
  return delay;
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

Result<FileChanges> changes_for(const Fleet& file, std::uint64_t digest, const FleetRecord& record,
                                MachineId self, const HandEdits& by_hand,
                                const Verdicts& verdicts) {
  Proposed changes;
  Proposed retirements;  // A machine's workers must leave it first.
  const bool has_marks = marks_witnesses(file);
  for (const MachineEntry& listed : file.machines) {
    const RecordedMachine* found = record.machines.find(listed.name);
    // One that has taken a listed machine's place has joined only by its own file.
    const bool is_own = listed.id == self && found != nullptr && found->id == self &&
                        found->reuses == listed.reuses;
    if (!is_own && is_bygone(listed, found)) continue;
    if (found == nullptr) {
      changes.emplace_back(AddMachine{listed});
      continue;
    }
    if (Result<> same = check_same_id("machine", listed, *found); !same) return fail(same.error());
    const MachineEntry& recorded = *found;
    MachineEntry wanted = wanted_of(listed, recorded, self, by_hand);
    if (!has_marks) wanted.witness = recorded.witness && !wanted.retired;
    const bool loses_state = std::exchange(wanted.loses_state, false);
    if (wanted != recorded)
      (wanted.retired ? retirements : changes)
          .emplace_back(EditMachine{found->revision, wanted, wanted.retired && !recorded.retired,
                                    loses_state});
  }
  for (const WorkerEntry& listed : file.workers) {
    if (Result<> added =
            add_change(listed, *file.machine(listed.machine), record, by_hand, changes);
        !added)
      return fail(added.error());
  }
  std::string delay = hold_back_losses(retirements, record);
  std::ranges::move(retirements, std::back_inserter(changes));
  if (Result<> sure = check_retirements(file, record, changes, verdicts); !sure)
    return fail(sure.error());
  if (Result<> sure = check_none_is_lacking(file, record, changes); !sure)
    return fail(sure.error());
  // Last, so that a ground which is still there is named.
  const Result<> wished = check_is_new_wish(file, digest, record, changes, verdicts);
  // All of them are tried, so that a mistake in one that waits is refused at once.
  Result<FileChanges> tried = try_out(std::move(changes), record);
  if (tried && !wished) return fail(wished.error());
  if (tried) tried->delay = decide_ages(tried->changes, record);
  if (tried && !delay.empty()) tried->delay = std::move(delay);
  return tried;
}

std::string first_uncounted_edit(const Fleet& file, const FleetRecord& record) {
  const auto is_tie = [](const auto& listed, const auto* recorded) {
    return recorded != nullptr && !recorded->retired && !is_bygone(listed, recorded) &&
           listed.edits == recorded->edits;
  };
  const bool has_marks = marks_witnesses(file);
  for (const MachineEntry& listed : file.machines) {
    const MachineEntry* recorded = record.machines.find(listed.name);
    if (!is_tie(listed, recorded)) continue;
    // `fleet show` marks those that have seats.
    const bool has_other_mark = has_marks && listed.witness != recorded->witness &&
                                listed.witness != record.witnesses.contains(listed.id);
    if (has_other_mark || listed.zone != recorded->zone ||
        listed.short_lived != recorded->short_lived)
      return "machine " + listed.name;
  }
  for (const WorkerEntry& listed : file.workers) {
    const WorkerEntry* recorded = record.workers.find(listed.name);
    if (is_tie(listed, recorded) &&
        (listed.optional != recorded->optional || listed.group != recorded->group))
      return "worker " + listed.name;
  }
  return "";
}

std::string first_line_of_namesake(const Fleet& file, const FleetRecord& record, MachineId self) {
  const auto passes_for = [](const auto& listed, const auto* recorded) {
    return recorded != nullptr && !recorded->retired && recorded->joined &&
           listed.id == recorded->id && listed.reuses == recorded->reuses &&
           is_bygone(listed, recorded);
  };
  for (const MachineEntry& listed : file.machines) {
    if (listed.id != self && passes_for(listed, record.machines.find(listed.name)))
      return "machine " + listed.name;
  }
  for (const WorkerEntry& listed : file.workers) {
    if (passes_for(listed, record.workers.find(listed.name))) return "worker " + listed.name;
  }
  return "";
}

}  // namespace hearsay
