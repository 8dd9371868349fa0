#include "agent/standby.hpp"

#include <fmt/core.h>
#include <malloc.h>

#include "agent/name_files.hpp"
#include "agent/preparation.hpp"
#include "agent/record_disk.hpp"
#include "agent/sharing.hpp"
#include "os/clock.hpp"
#include "protocol/shared_memory.hpp"

namespace hearsay::agent {
namespace {

// Only a signal could call off a wait in the kernel.
constexpr Time kTryLockEvery = kMillisecond;
constexpr Time kLookAtFilesEvery = 200 * kMillisecond;
// For a file that is being written in place.
constexpr Time kPatienceWithFiles = 10 * kSecond;
constexpr std::string_view kCalledOff = "it was stopped while it stood by";

MachinePaths paths_of(const Preparation& prepared) {
  return MachinePaths::of(prepared.papers.loaded.fleet, prepared.machine);
}

// A port that is taken is most likely the old agent's.
Result<> check_port(const SocketAddresses& addresses) {
  const auto sockets = listen_on(addresses);
  if (sockets || sockets.error().code == Errc::name_in_use) return {};
  return fail(Errc::io, sockets.error().detail);
}

Result<> check_host(const Preparation& prepared) {
  const std::filesystem::path state = paths_of(prepared).state;
  const std::string& metrics = prepared.machine.metrics;
  return Sharing::of(prepared.papers.loaded.fleet.access)
      .and_then([&](const Sharing&) { return os::make_private_folder(state); })
      .and_then([&] { return check_port(prepared.addresses); })
      .and_then([&] {
        return metrics.empty() ? Result<>()
                               : parse_address(metrics).and_then(resolve).and_then(check_port);
      });
}

// A start may write the names anew, and give the matrix more of its arena.
Result<> check_room(const os::RunFolder& folder, const SharedMemory& memory) {
  constexpr std::size_t kForSmallFiles = 64 << 10;
  const ViewHeader& header = *memory.view.header;
  const std::size_t needed =
      kForSmallFiles + os::FileVersion::of(folder.names(header.fleet_digest.load())).size +
      (memory.plan.matrix_bytes - std::min(memory.plan.matrix_bytes, header.matrix_limit.load()));
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(folder.path, error);
  // A tmpfs with no limit has no capacity.
  if (error || space.capacity == 0 || space.available >= needed) return {};
  return fail(Errc::io, fmt::format("the run folder {} is full: a start may need {} KiB of it",
                                    folder.path.native(), needed >> 10));
}

// The two share one bound. An agent that is past it by itself must not bar its own replacement.
Result<> check_heap(const ViewHeader& header, std::uint64_t bound) {
  const struct mallinfo2 heap = mallinfo2();
  const std::uint64_t own = heap.uordblks + heap.hblkhd;
  const std::uint64_t old = header.status.peek().metrics.resident_bytes;
  if (old > bound || old + own <= bound) return {};
  return fail(Errc::bad_config,
              fmt::format("the running agent leaves {} KiB of agent_memory, and a standby takes "
                          "{}: raise that, or restart the agent with no standby",
                          (bound - old) >> 10, own >> 10));
}

Result<> check_shared_memory(const Preparation& prepared) {
  const MachinePaths paths = paths_of(prepared);
  ViewHeader* const header = prepared.warm.header();
  auto options = describe_host(paths);
  if (!options) return fail(options.error());
  const auto floors = paths.read_record();
  if (!floors) return fail(floors.error());
  const auto record = RecordDisk(paths.state).read();
  if (!record) return fail(record.error());
  if (header == nullptr) return {};  // The old agent has yet to make it.
  options->fleet = prepared.papers.loaded.fleet;
  options->machine = prepared.machine.id;
  options->stored_record = as_bytes(*floors);
  options->stored_fleet_record = as_bytes(*record);
  const auto names = [&] { return NameFiles(paths.run).read(header->fleet_digest.load()); };
  return rehearse_take_over(*header, *options, names).and_then([&](const SharedMemory& memory) {
    return check_room(paths.run, memory);
  });
}

// No path can tell, since one may lead to another volume in another container. The lock can.
Result<> check_state_folder(const Preparation& prepared, const os::LockFile& agents) {
  const MachinePaths paths = paths_of(prepared);
  const Result<os::LockFile> state = os::LockFile::open(paths.state_lock_file());
  if (!state) return fail(state.error());
  // An agent that ends gives up its two locks one after the other.
  return os::retry_until(os::now() + os::kDyingTime, Errc::bad_config, [&]() -> Result<> {
    if (state->held_by_another() || !agents.held_by_another()) return {};
    return fail(paths.refuse_state_folder("the running agent has another"));
  });
}

Result<> get_ready(Preparation& prepared, const os::LockFile& agents) {
  if (Result<> fits = check_host(prepared); !fits) return fits;
  prepared.warm = WarmFiles(paths_of(prepared).run);
  if (Result<> fits = check_shared_memory(prepared); !fits) return fits;
  if (Result<> same = check_state_folder(prepared, agents); !same) return same;
  malloc_trim(0);
  const ViewHeader* header = prepared.warm.header();
  if (header == nullptr) return {};
  return check_heap(*header, prepared.papers.loaded.fleet.settings.agent_memory);
}

// A start must not undo what ended the old agent.
Result<> check_end(const Preparation& prepared, const os::LockFile& agents) {
  if (agents.is_unlinked()) {
    return fail(Errc::io, "nothing is left to take over: the machine has left the fleet, or " +
                              paths_of(prepared).run.path.string() + " was removed");
  }
  if (const ViewHeader* header = prepared.warm.header();
      header != nullptr && header->superseded.load() != 0)
    return fail(Errc::superseded, "another copy of this machine has taken over");
  return {};
}

// False if the files have changed first.
Result<bool> await_lock(Preparation& prepared, const os::LockFile& agents, const Standby& standby) {
  for (Time look_at = 0;; os::sleep_until(os::now() + kTryLockEvery)) {
    if (standby.is_called_off()) return fail(Errc::closed, std::string(kCalledOff));
    const bool is_free = !agents.held_by_another();
    if (!is_free && os::now() < look_at) continue;
    look_at = os::now() + kLookAtFilesEvery;
    if (const Result<> sound = check_end(prepared, agents); !sound) return fail(sound.error());
    if (prepared.is_stale()) return false;
    prepared.warm.drop_removed();
    if (is_free) return true;
  }
}

struct Readied {
  Preparation prepared;
  std::optional<os::LockFile> agents = {};  // The running agent's lock, if there is one.
};

Result<Readied> prepare(const AgentOptions& options) {
  Result<Preparation> prepared = Preparation::make(options);
  if (!prepared) return fail(prepared.error());
  const os::RunFolder folder = paths_of(*prepared).run;
  auto agents = os::check_own_folder(folder.path).and_then([&] {
    return os::LockFile::open(folder.agent_lock(), os::LockFile::IfMissing::fail);
  });
  if (!agents || !agents->held_by_another()) return Readied{std::move(*prepared)};
  return get_ready(*prepared, *agents).map([&] {
    return Readied{std::move(*prepared), std::move(*agents)};
  });
}

Result<Readied> prepare_by(Time deadline, const AgentOptions& options, const Standby& standby) {
  for (bool has_warned = false;; os::sleep_until(os::now() + kLookAtFilesEvery)) {
    Result<Readied> readied = prepare(options);
    if (readied || os::now() >= deadline) return readied;
    if (!std::exchange(has_warned, true) && options.log)
      options.log(LogLevel::warning, readied.error().message() + "; the standby tries again");
    if (standby.is_called_off()) return fail(Errc::closed, std::string(kCalledOff));
  }
}

}  // namespace

// The old agent follows edits of the files, so a standby that went by older ones would undo them.
Result<Preparation> stand_by(const AgentOptions& options, const Standby& standby) {
  for (std::optional<os::LockFile> own;;) {
    auto readied = prepare_by(own ? os::now() + kPatienceWithFiles : 0, options, standby);
    if (!readied) return fail(readied.error());
    auto& [prepared, agents] = *readied;
    if (agents) {
      if (!own) {
        auto taken = os::LockFile::acquire(paths_of(prepared).run.standby_lock(),
                                           "a standby of machine " + options.machine,
                                           os::now() + os::kDyingTime);
        if (!taken) return fail(taken.error());
        own.emplace(std::move(*taken));
        standby.on_ready();
      }
      const Result<bool> is_free = await_lock(prepared, *agents, standby);
      if (!is_free) return fail(is_free.error());
      if (!*is_free) continue;
    }
    prepared.standby_lock = std::move(own);
    return std::move(prepared);
  }
}

}  // namespace hearsay::agent
