// Which changes to the fleet file a running agent can follow.
#include <fmt/format.h>

#include "base/error.hpp"
#include "fleet/fleet.hpp"
#include "fleet/settings.hpp"
#include "fleet/text.hpp"

namespace hearsay {
namespace {

Result<> refuse(std::string cause) { return fail(Errc::bad_config, std::move(cause)); }

Result<> check_unchanged(std::string_view what, const std::string& before,
                         const std::string& after) {
  if (before == after) return {};
  return refuse(std::string(what) + " cannot change while the fleet runs: it was " + before +
                " and is now " + after);
}

std::string describe(std::string_view kind, const auto& entry) {
  return fmt::format("{} {} (id {})", kind, quote(entry.name), entry.id);
}

template <class Entry>
Result<> check_name_kept(std::string_view kind, const Entry& before, const Entry* after, Age age) {
  if (after == nullptr) return {};
  if (after->reuses < before.reuses && age == Age::later)
    return refuse(describe(kind, before) + " has lost its id to the one that had it before");
  if (after->name == before.name) return {};
  // Its id has gone to another, or its name has.
  if (after->reuses != before.reuses || after->name.empty() || before.name.empty()) return {};
  return refuse(describe(kind, before) + " is now named " + quote(after->name) +
                "; an id keeps its name");
}

template <class Entry>
Result<> check_entry(std::string_view kind, const Entry& before, const Entry* after) {
  if (after == nullptr)
    return refuse(describe(kind, before) +
                  " is missing; keep the entry and mark it retired = true");
  if (after->retired || !before.retired) return {};
  return refuse(describe(kind, before) +
                " was retired and cannot come back; add one with a new name and id");
}

Result<> check_moves(const WorkerEntry& before, const WorkerEntry& after) {
  const bool moved = after.machine != before.machine;
  const Moves least = before.moves + (moved ? 1 : 0);
  if (after.moves >= least) return {};
  return refuse("worker " + quote(before.name) +
                (moved ? " changed machine" : " has moved before") +
                ", so it needs moves = " + std::to_string(least) + " or more");
}

// Whether the two lead to one place from any folder.
Result<> check_same_spelling(std::string_view what, const std::string& before,
                             const std::string& after) {
  const auto tidy = [](const std::filesystem::path& path) {
    return (path / "").lexically_normal();
  };
  return tidy(before) == tidy(after) ? Result<>() : check_unchanged(what, before, after);
}

// An agent refuses a file that names another user than the one it runs as.
Result<> check_same_user(const Access& before, const Access& after) {
  if (before.agent_user.empty() || after.agent_user.empty()) return {};
  return check_unchanged("agent_user", before.agent_user, after.agent_user);
}

}  // namespace

MachineEntry later_of(const MachineEntry& in_force, const MachineEntry& listed) {
  MachineEntry later = listed.edits <= in_force.edits || in_force.retired ? in_force : listed;
  if (listed.edits == in_force.edits && !in_force.retired) later.take_addresses_of(listed);
  later.retired |= listed.retired;
  later.written_off |= listed.written_off;
  later.loses_state = listed.loses_state && !in_force.written_off;
  later.witness &= !later.retired;
  later.removed = in_force.removed;
  later.joined = in_force.joined;
  later.reuses = in_force.reuses;
  later.lineage = in_force.lineage;
  return later;
}

bool retires_at_old_home(const WorkerEntry& in_force, const WorkerEntry& listed) {
  // It may be back there, and the line is then still about its earlier stay.
  return listed.retired && listed.moves <= in_force.moves &&
         (listed.machine != in_force.machine || listed.moves != in_force.moves);
}

std::string why_new_worker_is_unsure(const WorkerEntry& added, WorkerId old_id) {
  return fmt::format(
      "the fleet saved state before its upgrade for a worker with id {0}, which may or may not be "
      "{1}. Give each added worker that ran then the id that it had, and `upgraded = true`. If {1} "
      "is new, give it an unused id above {0}, and no such key",
      old_id, added.name);
}

WorkerEntry later_of(const WorkerEntry& in_force, const WorkerEntry& listed) {
  WorkerEntry later = in_force;
  if (in_force.retired) return later;
  if (listed.moves > in_force.moves) {
    later.machine = listed.machine;
    later.moves = listed.moves;
  }
  if (listed.edits > in_force.edits) {
    later.optional = listed.optional;
    later.group = listed.group;
    later.edits = listed.edits;
  }
  later.retired = listed.retired && !retires_at_old_home(in_force, listed);
  later.takes_over =
      listed.takes_over && listed.moves == later.moves && listed.machine == later.machine;
  return later;
}

Result<> check_same_names(const Fleet& current, const Fleet& next, Age age) {
  for (const MachineEntry& machine : current.machines) {
    if (auto kept = check_name_kept("machine", machine, next.machine(machine.id), age); !kept)
      return kept;
  }
  for (const WorkerEntry& worker : current.workers) {
    if (auto kept = check_name_kept("worker", worker, next.worker(worker.id), age); !kept)
      return kept;
  }
  return {};
}

Result<> check_same_setup(const Fleet& current, const Fleet& next) {
  for (const Result<>& same : {
           check_unchanged("the fleet's id", format_fleet_id(current.id), format_fleet_id(next.id)),
           check_unchanged("state_dir", current.state_dir, next.state_dir),
           check_unchanged("run_dir", current.run_dir, next.run_dir),
       }) {
    if (!same) return same;
  }
  for (const SettingField& field : setting_fields()) {
    if (field.reloadable) continue;
    auto same = check_unchanged(field.name, field.get(current.settings), field.get(next.settings));
    if (!same) return same;
  }
  return {};
}

Result<> check_successor(const Fleet& current, const Fleet& next) {
  if (auto same = check_same_setup(current, next); !same) return same;
  if (auto same = check_same_names(current, next); !same) return same;
  for (const MachineEntry& machine : current.machines) {
    if (auto kept = check_entry("machine", machine, next.machine(machine.id)); !kept) return kept;
  }
  for (const WorkerEntry& worker : current.workers) {
    const WorkerEntry* after = next.worker(worker.id);
    if (auto kept = check_entry("worker", worker, after); !kept) return kept;
    if (auto counted = check_moves(worker, *after); !counted) return counted;
  }
  return {};
}

Result<> check_next_step(const Fleet& current, const Fleet& next) {
  // The record has those that joined by themselves, so a file need not go on listing them.
  Fleet listed = current;
  const auto has_gone = [](const auto& before, const auto* after) {
    return before.joined && (after == nullptr || after->reuses > before.reuses);
  };
  std::erase_if(listed.workers,
                [&](const auto& one) { return has_gone(one, next.worker(one.id)); });
  std::erase_if(listed.machines,
                [&](const auto& one) { return has_gone(one, next.machine(one.id)); });
  for (const Result<>& allowed : {
           check_successor(listed, next),
           check_same_spelling("state_dir", current.written.state_dir, next.written.state_dir),
           check_same_spelling("run_dir", current.written.run_dir, next.written.run_dir),
           check_same_user(current.access, next.access),
       }) {
    if (!allowed) return allowed;
  }
  return {};
}

}  // namespace hearsay
