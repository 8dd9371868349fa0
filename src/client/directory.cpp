#include "client/directory.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "fleet/text.hpp"
#include "ipc/incarnation.hpp"

namespace hearsay {

void Directory::follow(std::uint64_t digest) {
  const std::lock_guard lock(mutex_);
  if (names_.digest() == digest) return;
  if (auto newer = MappedNames::open(site_, digest)) {
    names_ = std::move(*newer);
    groups_.clear();
  }
}

std::vector<Member> Directory::members(const ViewReader& reader, WorkerId first, std::size_t most,
                                       std::optional<std::string_view> group) const {
  const std::lock_guard lock(mutex_);
  std::vector<Member> members;
  if (!group) members.reserve(std::min(most, reader.view().column_count()));
  for (const NameTable::Entry* next = names_->worker_from(column_of(first));
       next != nullptr && members.size() < most; next = names_->worker_from(next->id + 1)) {
    const NameTable::Entry& worker = *next;
    if (worker.retired() || (group && names_->group_of(worker) != *group)) continue;
    const MachineId machine = reader.home_of(worker.id, worker.machine, worker.moves);
    members.push_back({worker.public_id(), std::string(names_->name_of(worker)), machine,
                       names_.machine_name(machine), std::string(names_->zone_of(machine)),
                       std::string(names_->group_of(worker)),
                       worker.has(NameTable::Entry::kDraining)});
  }
  return members;
}

Result<Owners> Directory::owners(std::string_view group, Bytes key, std::size_t count) const {
  if (group.empty()) return fail(Errc::invalid_argument, "the group's name is empty");
  const std::lock_guard lock(mutex_);
  auto found = groups_.find(group);
  if (found == groups_.end()) {
    KeyOwners owners(*names_, group);
    if (owners.empty())
      return fail(Errc::empty,
                  fmt::format("group {} has no member that is not draining", quote(group)));
    found = groups_.emplace(group, std::move(owners)).first;
  }
  return found->second.of(key, count);
}

Result<WorkerId> Directory::find(std::string_view name) const {
  const std::lock_guard lock(mutex_);
  const NameTable::Entry* entry = names_->worker(name);
  if (entry == nullptr || entry->retired()) return no_such_worker(name, entry != nullptr);
  return entry->public_id();
}

bool Directory::has_moved_since(WorkerId id, Incarnation incarnation, std::uint64_t digest) {
  try {
    follow(digest);
  } catch (const std::bad_alloc&) {
    // `presence` cannot fail, so it lags until a later call has the memory.
  }
  const std::lock_guard lock(mutex_);
  const NameTable::Entry* entry = names_->worker(id);
  return entry != nullptr && incarnation < first_incarnation_of(entry->moves);
}

std::string Directory::machine_name(MachineId id) const {
  const std::lock_guard lock(mutex_);
  return names_.machine_name(id);
}

std::string Directory::worker_name(WorkerId id) const {
  const std::lock_guard lock(mutex_);
  const NameTable::Entry* entry = names_->worker(column_of(id));
  return std::string(entry != nullptr && entry->public_id() == id && !entry->retired()
                         ? names_->name_of(*entry)
                         : "");
}

std::string Directory::describe(const Impasse& impasse) const {
  const std::lock_guard lock(mutex_);
  return impasse.describe([&](MachineId id) { return names_.machine_name(id); });
}

}  // namespace hearsay
