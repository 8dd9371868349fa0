#include "agent/shared_files.hpp"

#include "base/assert.hpp"
#include "ipc/desks.hpp"
#include "ipc/log_room.hpp"
#include "ipc/reserves.hpp"
#include "os/futex.hpp"
#include "protocol/common/memory_plan.hpp"

namespace hearsay::agent {
namespace {

Result<os::Mapping> map_file(WarmFiles& warm, const std::filesystem::path& file,
                             std::size_t reserve) {
  if (std::optional<os::Mapping> mapped = warm.take(file, reserve)) return std::move(*mapped);
  return os::Mapping::open(file, os::Mapping::Access::create, reserve);
}

Result<std::byte*> grown(os::Mapping& mapping, std::size_t bytes) {
  return mapping.grow(bytes).map([&] { return mapping.data(); });
}

Result<std::byte*> map_once(WarmFiles& warm, std::optional<os::Mapping>& kept,
                            const std::filesystem::path& file, std::size_t bytes,
                            std::size_t reserve) {
  if (!kept) {
    auto mapping = map_file(warm, file, reserve);
    if (!mapping) return fail(mapping.error());
    kept.emplace(std::move(*mapping));
  }
  return grown(*kept, bytes);
}

}  // namespace

Result<std::byte*> SharedFiles::map_view(std::size_t bytes) {
  if (!ask_board_) {
    auto board = os::AskBoard::make(folder_.ask_board());
    if (!board) return fail(board.error());
    ask_board_.emplace(std::move(*board));
  }
  return map_once(warm_, view_, folder_.view(), bytes, kViewReserve);
}

// Its size follows from the geometry, so it never grows.
Result<std::byte*> SharedFiles::map_state(std::size_t bytes) {
  const Result<std::byte*> memory = map_once(warm_, state_, folder_.state(), bytes, bytes);
  if (!memory) return fail(memory.error());
  if (!state_guard_) state_guard_.emplace(*state_);
  // It is made after `publish_names` has shared the files that were there.
  return sharing_.apply(folder_, folder_.state()).map([&] { return *memory; });
}

Result<std::byte*> SharedFiles::map_log_room(std::size_t bytes) {
  const auto memory = map_once(warm_, log_room_, folder_.log_room(), bytes, LogRoom::kMostBytes);
  if (!memory) return fail(memory.error());
  if (!log_room_guard_) log_room_guard_.emplace(*log_room_);
  return sharing_.apply(folder_, folder_.log_room()).map([&] { return *memory; });
}

Result<SharedFiles::Resident> SharedFiles::open_resident(WorkerId worker) {
  auto memory = map_file(warm_, folder_.mailbox(worker),
                         agents_mailbox_reserve(View(view_->data()).header->geometry));
  if (!memory) return fail(memory.error());
  auto lock = os::LockFile::open(folder_.mailbox(worker), os::LockFile::IfMissing::fail);
  if (!lock) return fail(lock.error());
  auto bell = os::Bell::open(folder_.bell(worker));
  if (!bell) return fail(bell.error());
  for (const std::filesystem::path& file : {folder_.mailbox(worker), folder_.bell(worker)}) {
    if (const Result<> shared = sharing_.apply(folder_, file); !shared) return fail(shared.error());
  }
  return Resident{std::move(*memory), std::move(*lock), std::move(*bell)};
}

Result<std::byte*> SharedFiles::map_mailbox(WorkerId worker, std::size_t bytes) {
  if (!residents_.contains(worker)) {
    auto resident = open_resident(worker);
    if (!resident) return fail(resident.error());
    residents_.emplace(worker, std::move(*resident));
  }
  Resident& resident = residents_.at(worker);
  auto memory = grown(resident.memory, bytes);
  if (memory) resident.header = reinterpret_cast<const MailboxHeader*>(*memory);
  return memory;
}

const os::Mapping& SharedFiles::mapping_of(std::span<std::byte> part) const {
  for (const auto& [worker, resident] : residents_) {
    if (resident.memory.contains(part.data())) return resident.memory;
  }
  if (state_ && state_->contains(part.data())) return *state_;
  if (log_room_ && log_room_->contains(part.data())) return *log_room_;
  HEARSAY_ASSERT(view_ && view_->contains(part.data()));
  return *view_;
}

void SharedFiles::release(std::span<std::byte> part) {
  if (part.empty()) return;
  const bool is_of_arena = view_ && view_->contains(part.data()) &&
                           part.data() < view().arena + view().header->geometry.matrix_bytes;
  if (!is_of_arena) return mapping_of(part).release(part);
  view().header->arena_round.fetch_add(1);
  view_->unmap_pages(part);
  release_arena();
}

void SharedFiles::release_arena() {
  release_arena_at_ = kEndOfTime;
  if (!view_) return;
  const View view(view_->data());
  const Time start = os::now();
  if (!view_->is_marked_below(view.header->arena_round.load()))
    return view_->release(view.spare_arena());
  // Whoever may read the view can slow that look down, with locks of its own.
  release_arena_at_ = start + std::max(100 * kMillisecond, 100 * (os::now() - start));
}

Result<> SharedFiles::open_doors(const Fleet& fleet) {
  if (fleet.access.observer_group.empty()) return {};
  if (!ask_doors_) {
    auto doors = os::AskDoors::watch(folder_.ask_doors());
    if (!doors) return fail(doors.error());
    for (const AskId ask : {kAskedAboutHolders, kAskedAboutAllEarlier, kAskedAboutWaits}) {
      if (Result<> added = doors->add(ask, ask + 1); !added) return added;
    }
    ask_doors_.emplace(std::move(*doors));
  }
  const std::size_t columns = std::max(doors_, columns_of(fleet));
  return ask_doors_->add(doors_, columns).map([&] {
    // A file system may limit the links to one file. Observers must then ask about all subjects.
    for (const AskId kind : {kAskedAboutSubject, kAskedAboutEarlier, kAskedToCanvass})
      std::ignore = ask_doors_->add(kind + doors_, kind + columns);
    doors_ = columns;
  });
}

Result<> SharedFiles::publish_names(const Fleet& fleet, std::uint64_t digest,
                                    const FleetNews& news) {
  // Looking a name up may wait for a directory server, so it is not repeated.
  if (fleet.access != access_) {
    const Result<Sharing> sharing = Sharing::of(fleet.access);
    // As `io`, the file is tried again: a group may have yet to reach this machine.
    if (!sharing) return fail(Errc::io, sharing.error().detail);
    sharing_ = *sharing;
    access_ = fleet.access;
  }
  return names_.publish(fleet, digest, news, view().header->fleet_digest.load())
      .and_then([&] { return open_doors(fleet); })
      .and_then([&] { return news.is_all_new ? sharing_.apply(folder_) : Result<>(); });
}

std::optional<Fleet> SharedFiles::published_names() const {
  return names_.read(view().header->fleet_digest.load());
}

std::shared_ptr<void> SharedFiles::remove_mailbox(WorkerId worker) {
  unlink(folder_.mailbox(worker).c_str());
  return std::make_shared<Residents::node_type>(residents_.extract(worker));
}

std::shared_ptr<void> SharedFiles::remove_all() {
  unlink(folder_.view().c_str());
  view_.reset();
  unlink(folder_.state().c_str());
  state_guard_.reset();
  state_.reset();
  unlink(folder_.log_room().c_str());
  log_room_guard_.reset();
  log_room_.reset();
  os::remove_entries(folder_.path, [](const std::filesystem::path& file) {
    return file.extension() == os::RunFolder::kMailboxExtension;
  });
  return std::make_shared<Residents>(std::exchange(residents_, {}));
}

bool SharedFiles::is_open(WorkerId worker) const {
  const auto found = residents_.find(worker);
  if (found != residents_.end()) return found->second.lock.held_by_another();
  const auto lock = os::LockFile::open(folder_.mailbox(worker), os::LockFile::IfMissing::fail);
  return lock && lock->held_by_another();
}

void SharedFiles::wake_futex(WorkerId worker, std::uint32_t reasons) const {
  const auto found = residents_.find(worker);
  if (found == residents_.end()) return;
  os::futex_wake_all(found->second.header->futex, reasons);
}

void SharedFiles::ring_bell(WorkerId worker) const {
  const auto found = residents_.find(worker);
  if (found != residents_.end()) found->second.bell.ring();
}

std::size_t SharedFiles::take_asked_rows(std::span<AskId> into) {
  const std::size_t count = ask_board_ ? ask_board_->take(into, os::now()) : 0;
  return count + (ask_doors_ ? ask_doors_->take(into.subspan(count)) : 0);
}

void SharedFiles::wake_desks() const {
  if (state_) os::futex_wake_all(reinterpret_cast<const DesksHeader*>(state_->data())->futex);
}

}  // namespace hearsay::agent
