#include "client/directory.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "base/error.hpp"
#include "fleet/files.hpp"
#include "fleet/listing.hpp"
#include "fleet/text.hpp"
#include "ipc/incarnation.hpp"

namespace hearsay {

Directory::Directory(const LoadedFleet& loaded, const os::RunFolder& folder)
    : file_(loaded.file), listing_file_(folder.listing()) {
  fill(merge_listings(format_listing(loaded.fleet), {}));
}

// If memory runs out, nothing has changed.
void Directory::fill(std::string listing) {
  std::vector<Entry> workers;
  std::vector<Entry> machines;
  for (std::string_view rest = listing; const auto listed = take_listed_name(rest);) {
    (listed->kind == ListedName::Kind::machine ? machines : workers)
        .push_back({static_cast<std::uint32_t>(listed->name.data() - listing.data()),
                    static_cast<std::uint16_t>(listed->name.size()), listed->id, listed->machine,
                    listed->moves});
  }
  by_name_.resize(workers.size());
  listing_ = std::move(listing);
  workers_ = std::move(workers);
  machines_ = std::move(machines);
  std::iota(by_name_.begin(), by_name_.end(), 0);
  std::ranges::sort(by_name_, {}, [&](std::uint16_t index) { return name_of(workers_[index]); });
}

void Directory::follow(std::uint64_t digest) {
  const std::lock_guard lock(mutex_);
  if (digest_ == digest) return;
  const Result<std::string> listing = read_config(listing_file_, Readers::anyone);
  if (!listing) return;
  // What is known here may be older than the agent's file, or newer by several. So a worker that
  // the agent has not heard of stays.
  fill(merge_listings(*listing, listing_));
  digest_ = digest;
}

std::vector<WorkerId> Directory::not_in(const View& view) const {
  const std::lock_guard lock(mutex_);
  std::vector<WorkerId> ids;
  for (const Entry& worker : workers_) {
    if (worker.id >= view.column_count() || !view.is_member(worker.id)) ids.push_back(worker.id);
  }
  return ids;
}

std::vector<WorkerId> Directory::left_out(const View& view) {
  if (not_in(view).empty()) return {};
  // Only the listing tells a retired worker from one that the agent has not heard of.
  follow(view.header->fleet_digest.load());
  return not_in(view);
}

std::string_view Directory::name_of(const Entry& entry) const {
  return std::string_view(listing_).substr(entry.name_at, entry.name_length);
}

std::string Directory::name_in(const std::vector<Entry>& entries, std::uint16_t id) const {
  const auto found = std::ranges::lower_bound(entries, id, {}, &Entry::id);
  return std::string(found != entries.end() && found->id == id ? name_of(*found) : "");
}

std::vector<Member> Directory::members(const ViewReader& reader, WorkerId first,
                                       std::size_t most) const {
  const std::lock_guard lock(mutex_);
  std::vector<Member> members;
  const std::span rest(std::ranges::lower_bound(workers_, first, {}, &Entry::id), workers_.end());
  members.reserve(std::min(most, rest.size()));
  for (const Entry& worker : rest.first(std::min(most, rest.size()))) {
    const MachineId machine = reader.home_of(worker.id, worker.machine, worker.moves);
    std::string machine_name = name_in(machines_, machine);
    if (machine_name.empty()) machine_name = fmt::format("#{}", machine);
    members.push_back({worker.id, std::string(name_of(worker)), machine, std::move(machine_name)});
  }
  return members;
}

Result<WorkerId> Directory::find(std::string_view name) const {
  const std::lock_guard lock(mutex_);
  const auto name_at = [&](std::uint16_t index) { return name_of(workers_[index]); };
  const auto found = std::ranges::lower_bound(by_name_, name, {}, name_at);
  if (found != by_name_.end() && name_at(*found) == name) return workers_[*found].id;
  return lacks(file_, name);
}

tl::unexpected<Error> Directory::lacks(const std::filesystem::path& file, std::string_view worker) {
  return fail(Errc::unknown_worker, fmt::format("{} has no worker named {}, or it is retired",
                                                file.native(), quote(worker)));
}

bool Directory::has_moved_since(WorkerId id, Incarnation incarnation, std::uint64_t digest) {
  try {
    follow(digest);
  } catch (const std::bad_alloc&) {
    // `presence` cannot fail, so it lags until a later call has the memory.
  }
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::lower_bound(workers_, id, {}, &Entry::id);
  return found != workers_.end() && found->id == id && incarnation >> kMovesShift < found->moves;
}

std::string Directory::worker_name(WorkerId id) const {
  const std::lock_guard lock(mutex_);
  return name_in(workers_, id);
}

std::string Directory::machine_name(MachineId id) const {
  const std::lock_guard lock(mutex_);
  return name_in(machines_, id);
}

}  // namespace hearsay
