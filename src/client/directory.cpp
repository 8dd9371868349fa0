#include "client/directory.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "base/error.hpp"
#include "fleet/files.hpp"
#include "fleet/listing.hpp"
#include "fleet/text.hpp"

namespace hearsay {

Directory::Directory(const LoadedFleet& loaded, const os::RunFolder& folder)
    : file_(loaded.file), listing_file_(folder.listing()) {
  fill(merge_listings(format_listing(loaded.fleet), {}));
}

void Directory::fill(std::string listing) {
  listing_ = std::move(listing);
  workers_.clear();
  machines_.clear();
  for (std::string_view rest = listing_; const auto listed = take_listed_name(rest);) {
    (listed->kind == ListedName::Kind::machine ? machines_ : workers_)
        .push_back({static_cast<std::uint32_t>(listed->name.data() - listing_.data()),
                    static_cast<std::uint16_t>(listed->name.size()), listed->id, listed->machine,
                    listed->moves});
  }
  by_name_.resize(workers_.size());
  std::iota(by_name_.begin(), by_name_.end(), 0);
  std::ranges::sort(by_name_, {}, [&](std::uint16_t index) { return name_of(workers_[index]); });
}

void Directory::follow(std::uint64_t digest) {
  const std::lock_guard lock(mutex_);
  if (digest_ == digest) return;
  const Result<std::string> listing = read_config(listing_file_, Readers::anyone);
  if (!listing) return;
  // The file that was read may be older than the agent's, or newer: the agent may be about to take
  // it up. So at first it only adds those that the agent has not heard of.
  fill(merge_listings(*listing, digest_ ? std::string_view() : listing_));
  digest_ = digest;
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

std::string Directory::worker_name(WorkerId id) const {
  const std::lock_guard lock(mutex_);
  return name_in(workers_, id);
}

std::string Directory::machine_name(MachineId id) const {
  const std::lock_guard lock(mutex_);
  return name_in(machines_, id);
}

}  // namespace hearsay
