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

template <class Entry>
Result<> check_entry(std::string_view kind, const Entry& before, const Entry* after) {
  if (after != nullptr && after->name == before.name && (after->retired || !before.retired)) {
    return {};
  }
  const std::string subject =
      std::string(kind) + ' ' + quote(before.name) + " (id " + std::to_string(before.id) + ')';
  if (after == nullptr) {
    return refuse(subject + " is missing; keep the entry and mark it retired = true");
  }
  if (after->name != before.name) {
    return refuse(subject + " is now named " + quote(after->name) + "; an id keeps its name");
  }
  return refuse(subject + " was retired and cannot come back; add one with a new name and id");
}

Result<> check_moves(const WorkerEntry& before, const WorkerEntry& after) {
  const bool moved = after.machine != before.machine;
  const std::uint32_t least = before.moves + (moved ? 1 : 0);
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

// Every majority of the old witnesses then meets every majority of the new ones.
Result<> check_one_witness_changes(const Fleet& current, const Fleet& next) {
  std::vector<std::string_view> changed;
  for (const MachineEntry& machine : next.machines) {
    const MachineEntry* before = current.machine(machine.id);
    if (machine.witness != (before != nullptr && before->witness)) changed.push_back(machine.name);
  }
  if (changed.size() <= 1) return {};
  return refuse(fmt::format(
      "this changes whether {} are witnesses: change one at a time, the new one first, and let "
      "every machine get each file (a file that marks no witness has them chosen anew)",
      fmt::join(changed, ", ")));
}

}  // namespace

Result<> check_successor(const Fleet& current, const Fleet& next) {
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
  for (const Result<>& allowed : {
           check_successor(current, next),
           check_same_spelling("state_dir", current.written.state_dir, next.written.state_dir),
           check_same_spelling("run_dir", current.written.run_dir, next.written.run_dir),
           check_same_user(current.access, next.access),
           check_one_witness_changes(current, next),
       }) {
    if (!allowed) return allowed;
  }
  return {};
}

}  // namespace hearsay
