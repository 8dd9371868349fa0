#include "agent/machine_folders.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "agent/idle_copies.hpp"
#include "agent/record_disk.hpp"
#include "agent/sharing.hpp"
#include "fleet/files.hpp"
#include "fleet/text.hpp"
#include "os/clock.hpp"
#include "os/procfs.hpp"
#include "protocol/epochs/floors.hpp"

namespace hearsay::agent {
namespace {

constexpr std::string_view kRecordName = "incarnations";
constexpr std::string_view kAsidePrefix = "fleet-";

Result<os::LockFile> lock_folder(const std::filesystem::path& lock, const MachineEntry& machine) {
  return os::make_private_folder(lock.parent_path()).and_then([&] {
    return os::LockFile::acquire(lock, "an agent of machine " + machine.name,
                                 os::now() + os::kDyingTime);
  });
}

// Durably, if the file is there, and never over one that has anything in it.
Result<> move_between(const std::filesystem::path& from, const std::filesystem::path& to,
                      std::string_view name) {
  if (access((from / name).c_str(), F_OK) != 0 && errno == ENOENT) return {};
  if (os::FileVersion::of(to / name).size != 0) {
    return fail(Errc::io, fmt::format("{} would replace {}: remove the one that is not needed",
                                      (from / name).native(), (to / name).native()));
  }
  if (rename((from / name).c_str(), (to / name).c_str()) != 0)
    return os::refused("move", (from / name).native());
  for (const std::filesystem::path& path : {to, from}) {
    const auto folder = os::open_file(path / ".", O_RDONLY | O_DIRECTORY);
    if (!folder) return fail(folder.error());
    if (fsync(folder->get()) != 0) return os::refused("sync", path.native());
  }
  return {};
}

// Its fleet's run folder may outlast the other's visit. If this fails, its messages fail back.
void move_spill(const std::filesystem::path& from, const std::filesystem::path& to) {
  std::error_code ignored;
  std::filesystem::rename(from, to, ignored);
}

// Each block says whose it is. A file can have those of several fleets, since version 0.3 let the
// next one take it over.
Result<> reclaim_copies(const std::filesystem::path& state, std::uint64_t fleet_id) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(state, error), end; entry != end;
       entry.increment(error)) {
    const std::filesystem::path file = entry->path() / MachineFolders::kCopiesName;
    if (!entry->path().filename().native().starts_with(kAsidePrefix) ||
        os::FileVersion::of(file).size == 0) {
      continue;
    }
    const Result<> moved = IdleCopies::open(file).and_then([&](IdleCopies aside) {
      return IdleCopies::open(state / MachineFolders::kCopiesName).and_then([&](IdleCopies own) {
        return aside.move_to(own, fleet_id);
      });
    });
    if (!moved) {
      return fail(moved.error().code, fmt::format("cannot look for this fleet's state in {}: {}",
                                                  file.native(), moved.error().detail));
    }
  }
  if (error) return fail(Errc::io, "cannot list " + state.native() + ": " + error.message());
  return {};
}

// Where the run folder's last agent of this fleet kept its state. An agent of level 8 left only its
// `setup`, in which a link may lead elsewhere by now.
std::optional<std::filesystem::path> last_state_folder(const os::RunFolder& run, const Fleet& fleet,
                                                       const MachineEntry& machine) {
  if (!os::check_own_folder(run.path)) return std::nullopt;
  const auto setup = load_fleet(run.setup());
  if (setup && setup->id != fleet.id) return std::nullopt;
  if (const auto noted = read_config(run.state_folder_note(), Readers::anyone)) return *noted;
  return setup ? std::optional(setup->state_dir_of(machine)) : std::nullopt;
}

// If the run folder is too full for it, the next agent goes by `setup`.
void note_state_folder(const MachinePaths& paths) {
  std::error_code error;
  const std::filesystem::path note = paths.run.state_folder_note();
  const std::filesystem::path real = canonical(paths.state, error);
  if (error || !write_config(note, real.native(), Readers::owner, Outlasts::process))
    unlink(note.c_str());
}

// A copy of the fleet file in another folder would make the machine start on an empty disk.
Result<> check_last_state_folder(const Fleet& fleet, const MachineEntry& machine) {
  const MachinePaths paths = MachinePaths::of(fleet, machine);
  const auto last = last_state_folder(paths.run, fleet, machine);
  if (!last) return {};
  const std::filesystem::path& state = *last;
  std::error_code error;
  if (state == weakly_canonical(paths.state, error) || state == paths.state ||
      equivalent(state, paths.state, error))
    return {};
  // The old one may only be out of this container's sight. It has been moved if the record has.
  if (exists(paths.state / kRecordName, error) && !exists(state / kRecordName, error) && !error)
    return {};
  return fail(paths.refuse_state_folder("the last agent's is " + state.native()));
}

}  // namespace

Error MachinePaths::refuse_state_folder(std::string_view reason) const {
  return {Errc::bad_config,
          fmt::format("this agent's state folder would be {}, but {}. A relative state_dir starts "
                      "from the fleet file's folder. To change it, stop the machine's workers and "
                      "its agent, and remove {}",
                      state.native(), reason, run.path.native())};
}

Result<MachineFolders> MachineFolders::take(const Fleet& fleet, const MachineEntry& machine) {
  // Before any folder is made in the wrong user's name.
  if (const auto sharing = Sharing::of(fleet.access); !sharing) return fail(sharing.error());
  if (const auto same = check_last_state_folder(fleet, machine); !same) return fail(same.error());
  const MachinePaths paths = of(fleet, machine);
  auto state_lock = lock_folder(paths.state_lock_file(), machine);
  if (!state_lock) return fail(state_lock.error());
  auto run_lock = lock_folder(paths.run.agent_lock(), machine);
  if (!run_lock) return fail(run_lock.error());
  auto bell = os::Bell::open(paths.run.agent_bell());
  if (!bell) return fail(bell.error());
  note_state_folder(paths);
  // The temporary files of stores that were cut short.
  os::remove_entries(paths.state, [](const std::filesystem::path& file) {
    return (file.stem() == kRecordName || file.stem() == RecordDisk::kName ||
            file.stem() == kVerdictsName || file.stem() == kept_copy_name(file.stem().stem())) &&
           file.extension().native().size() == sizeof "XXXXXX";
  });
  return MachineFolders{paths, std::move(*run_lock), std::move(*state_lock), std::move(*bell)};
}

// The record says who last used the copies, so it leaves last and comes back first.
Result<std::optional<std::filesystem::path>> MachineFolders::switch_to(
    std::uint64_t fleet_id) const {
  const auto folder_of = [&](std::uint64_t id) {
    return state / (std::string(kAsidePrefix) + format_fleet_id(id));
  };
  const Result<std::string> record = read_record();
  if (!record) return fail(record.error());
  std::optional<std::filesystem::path> aside;
  Result<> moved;
  if (const auto head = Floors::head_of(as_bytes(*record)); head && head->fleet_id != fleet_id) {
    aside = folder_of(head->fleet_id);
    moved = os::make_folders(*aside)
                .map([&] { move_spill(spill_folder(), *aside / spill_folder().filename()); })
                .and_then([&] { return move_between(state, *aside, kCopiesName); })
                .and_then([&] { return move_between(state, *aside, RecordDisk::kName); })
                .and_then([&] { return move_between(state, *aside, kRecordName); });
  }
  const std::filesystem::path own = folder_of(fleet_id);
  return moved.and_then([&] { return move_between(own, state, kRecordName); })
      .and_then([&] { return move_between(own, state, kCopiesName); })
      .and_then([&] { return move_between(own, state, RecordDisk::kName); })
      .and_then([&] { return reclaim_copies(state, fleet_id); })
      .map([&] {
        move_spill(own / spill_folder().filename(), spill_folder());
        rmdir(own.c_str());
        return aside;
      });
}

// LXC and systemd-nspawn show each start of a container a new boot id. But no tmpfs outlives a
// boot, so the id that was first seen with one stands for as long as it does.
Result<std::uint64_t> MachinePaths::boot_id() const {
  const std::optional<std::uint64_t> tmpfs = os::tmpfs_id(run.path);
  if (!tmpfs) return os::boot_id();
  const std::string text = read_config(run.boot(), Readers::anyone).value_or("");
  std::string_view rest = text;
  const bool is_same_tmpfs = parse_number<std::uint64_t>(take_until(rest, ' ')) == tmpfs;
  if (const auto first = parse_number<std::uint64_t>(rest); first && is_same_tmpfs) return *first;
  Result<std::uint64_t> boot = os::boot_id();
  // If the run folder is too full for it, the next agent goes by the kernel's id too.
  if (boot) {
    std::ignore = write_config(run.boot(), fmt::format("{} {}", *tmpfs, *boot), Readers::owner,
                               Outlasts::process);
  }
  return boot;
}

Result<std::string> MachinePaths::read_record() const {
  const auto file = state / kRecordName;
  if (access(file.c_str(), F_OK) != 0 && errno == ENOENT) return "";
  return read_config(file, Readers::anyone).map_error([](const Error& error) {
    return Error{Errc::io, error.detail};
  });
}

Result<> MachineFolders::store_record(std::string_view record) const {
  return write_config(state / kRecordName, record, Readers::owner);
}

}  // namespace hearsay::agent
