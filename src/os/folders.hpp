// A machine's private folders, and the names of the files that its processes share.
#pragma once

#include <unistd.h>

#include <filesystem>
#include <functional>
#include <hearsay/types.hpp>
#include <optional>

namespace hearsay::os {

// Fails with `io` unless the folder is the owner's, in a folder of the owner's or of root's.
// `errno` is then ENOENT if it is only missing.
Result<> check_own_folder(const std::filesystem::path& folder, uid_t owner = geteuid());

// Makes the folder and its parents so that they survive a power loss. New ones are private.
Result<> make_folders(const std::filesystem::path& folder);
// The same, and then checks it, and closes it to other users.
Result<> make_private_folder(const std::filesystem::path& folder);

// The agent's lock, the bells, the board and the doors are never removed: a process may be about to
// open them, and two that opened different files of one name would not meet.
struct RunFolder {
  static constexpr std::string_view kMailboxExtension = ".mailbox";
  static constexpr std::string_view kNamesExtension = ".names";

  std::filesystem::path path;

  [[nodiscard]] std::filesystem::path view() const { return path / "view"; }
  [[nodiscard]] std::filesystem::path state() const { return path / "state"; }
  [[nodiscard]] std::filesystem::path log_room() const { return path / "log-room"; }
  [[nodiscard]] std::filesystem::path names(std::uint64_t digest) const {
    return path / std::to_string(digest).append(kNamesExtension);
  }
  // A fleet file with the paths, settings and access in force. Its one machine means nothing.
  [[nodiscard]] std::filesystem::path setup() const { return path / "setup"; }
  // Where agents before version 0.5 left their names.
  [[nodiscard]] std::filesystem::path listing() const { return path / "names"; }
  // Left by `hearsay fleet recover`. Only the agent's user and root can make a file here.
  [[nodiscard]] std::filesystem::path recovery_order() const { return path / "recover"; }
  // Likewise by `hearsay leave`, for as long as the machine is to leave.
  [[nodiscard]] std::filesystem::path leave_order() const { return path / "leave"; }
  [[nodiscard]] std::filesystem::path boot() const { return path / "boot"; }
  // The real path of the last agent's state folder.
  [[nodiscard]] std::filesystem::path state_folder_note() const { return path / "kept-in"; }
  [[nodiscard]] std::filesystem::path agent_lock() const { return path / "agent.lock"; }
  [[nodiscard]] std::filesystem::path standby_lock() const { return path / "standby.lock"; }
  [[nodiscard]] std::filesystem::path agent_bell() const { return path / "agent.bell"; }
  [[nodiscard]] std::filesystem::path ask_board() const { return path / "asked"; }
  [[nodiscard]] std::filesystem::path ask_doors() const { return path / "doors"; }
  // A worker locks this very file, so whatever is deleted, no two handles ever share one.
  [[nodiscard]] std::filesystem::path mailbox(WorkerId id) const {
    return file_of(id, kMailboxExtension);
  }
  [[nodiscard]] std::filesystem::path bell(WorkerId id) const { return file_of(id, ".bell"); }

 private:
  [[nodiscard]] std::filesystem::path file_of(WorkerId id, std::string_view extension) const {
    return path / ("worker-" + std::to_string(id)).append(extension);
  }
};

// Differs after a file was written, replaced, removed or had its mode changed.
struct FileVersion {
  std::uint64_t inode = 0;
  std::int64_t size = 0;
  std::int64_t changed_at = 0;
  std::int64_t current_at = 0;  // No later version has an earlier `changed_at`.

  static FileVersion of(const std::filesystem::path& file);
  friend bool operator==(const FileVersion& a, const FileVersion& b) {
    return a.inode == b.inode && a.size == b.size && a.changed_at == b.changed_at;
  }
};

// The random number that tells the tmpfs of this path from every other. Nothing for another file
// system, or before Linux 5.13.
std::optional<std::uint64_t> tmpfs_id(const std::filesystem::path& path);

// Removes the entries of `folder` that `unwanted` picks, as far as it can.
void remove_entries(const std::filesystem::path& folder,
                    const std::function<bool(const std::filesystem::path&)>& unwanted);

}  // namespace hearsay::os
