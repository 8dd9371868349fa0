// The agent's side of the run folder.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "agent/cut_guard.hpp"
#include "agent/name_files.hpp"
#include "agent/sharing.hpp"
#include "agent/warm_files.hpp"
#include "ipc/view.hpp"
#include "os/ask_board.hpp"
#include "os/ask_doors.hpp"
#include "os/bell.hpp"
#include "os/folders.hpp"
#include "os/lock.hpp"
#include "os/mapping.hpp"

namespace hearsay::agent {

// For the loop's thread, with the agent's lock held. The calls mean what they do in `Host`.
class SharedFiles {
 public:
  explicit SharedFiles(os::RunFolder folder) : folder_(std::move(folder)) {}

  // Later calls use these in place of new mappings.
  void offer(WarmFiles warm) { warm_ = std::move(warm); }
  Result<std::byte*> map_view(std::size_t bytes);
  Result<std::byte*> map_mailbox(WorkerId worker, std::size_t bytes);
  Result<std::byte*> map_state(std::size_t bytes);
  Result<std::byte*> map_log_room(std::size_t bytes);
  // The mapping that a part of shared memory is in.
  [[nodiscard]] const os::Mapping& mapping_of(std::span<std::byte> part) const;
  // A part of the arena is released only once no client can be about to read it: see `ArenaHold`.
  void release(std::span<std::byte> part);
  // Call often.
  void tend(Time now) {
    if (now >= release_arena_at_) release_arena();
  }
  [[nodiscard]] Result<> publish_names(const Fleet& fleet, std::uint64_t digest,
                                       const FleetNews& news);
  // These two need a view that is mapped, with its header ready.
  [[nodiscard]] std::optional<Fleet> published_names() const;
  [[nodiscard]] View view() const { return View(view_->data()); }
  // These return what keeps the memory mapped, since a spill may still be using it.
  [[nodiscard]] std::shared_ptr<void> remove_mailbox(WorkerId worker);
  [[nodiscard]] std::shared_ptr<void> remove_all();

  [[nodiscard]] bool is_open(WorkerId worker) const;
  [[nodiscard]] bool has(const std::string& name) const {
    std::error_code error;
    return name.find('/') == std::string::npos &&
           std::filesystem::exists(folder_.path / name, error);
  }
  void wake_futex(WorkerId worker, std::uint32_t reasons) const;
  void ring_bell(WorkerId worker) const;
  void wake_desks() const;
  [[nodiscard]] std::size_t take_asked_rows(std::span<AskId> into);
  [[nodiscard]] std::size_t mailbox_count() const { return residents_.size(); }

 private:
  struct Resident {
    os::Mapping memory;
    os::LockFile lock;
    os::Bell bell;
    CutGuard guard{memory};
    const MailboxHeader* header = nullptr;  // Once the file is long enough.
  };
  using Residents = std::map<WorkerId, Resident>;

  Result<Resident> open_resident(WorkerId worker);
  void release_arena();
  Result<> open_doors(const Fleet& fleet);

  os::RunFolder folder_;
  NameFiles names_{folder_};
  Access access_;
  Sharing sharing_;
  std::optional<os::Mapping> view_;
  std::optional<os::Mapping> state_;
  std::optional<CutGuard> state_guard_;  // Workers may write it, as they may mailboxes.
  std::optional<os::Mapping> log_room_;
  std::optional<CutGuard> log_room_guard_;
  std::optional<os::AskBoard> ask_board_;
  std::optional<os::AskDoors> ask_doors_;  // Only for a fleet that has an observer group.
  std::size_t doors_ = 0;
  Time release_arena_at_ = kEndOfTime;
  Residents residents_;
  WarmFiles warm_;
};

}  // namespace hearsay::agent
