// What the protocol asks of the world. The agent and the simulator each provide it.
#pragma once

#include <hearsay/agent.hpp>

#include "base/time.hpp"
#include "fleet/amendment.hpp"
#include "ipc/mailbox.hpp"
#include "ipc/rings.hpp"
#include "protocol/state/copy_job.hpp"

namespace hearsay {

class LogDisk;

// Names one connection, and is never reused. Never 0.
using LinkId = std::uint64_t;

enum class StoredFile : std::uint8_t { incarnations, fleet_record };

struct StoreJob {
  StoredFile file = StoredFile::incarnations;
  // Only to a fleet record whose last job, by this agent, succeeded. A crash may leave any part of
  // the bytes. Otherwise they replace the file whole, or not at all.
  bool appends = false;
  Bytes bytes;
};

// No call blocks on the network or the disk, and none calls back into the `Node`: results come
// later, through the `Node::on_` call named.
class Host {
 public:
  virtual ~Host() = default;

  // ---- Links: reliable, ordered byte streams to holders of the fleet's key.

  // Ends in `on_connected` or `on_closed`.
  virtual LinkId dial(const MachineEntry& machine) = 0;
  // How long the other end's system took to answer the dial, or 0 if it has yet to.
  [[nodiscard]] virtual Time dial_answered_in(LinkId /*link*/) const { return 0; }
  // The dial has led to the machine that was meant. If a link ends before that, the machine's other
  // addresses are tried first next time.
  virtual void confirm_dial(LinkId /*link*/) {}
  // Takes all of the bytes, and sends them once `flush` is called. They count as one frame.
  virtual void write(LinkId link, Bytes bytes) = 0;
  virtual void flush(LinkId link) = 0;
  // Flushed bytes that the system has not yet taken. When it falls to 0, run a turn.
  [[nodiscard]] virtual std::size_t unsent(LinkId link) const = 0;
  // Those, and the ones that the system has taken but has yet to put on the wire.
  [[nodiscard]] virtual std::size_t untransmitted(LinkId link) const { return unsent(link); }
  // Works on a dial too. Nothing more is reported about the link.
  virtual void close(LinkId link) = 0;

  // ---- Shared memory. A mapping creates its file, zeroed, or opens the one that survives, and
  // grows it to at least `bytes`, allocating what it adds. Mapping again returns the same address.

  virtual Result<std::byte*> map_view(std::size_t bytes) = 0;
  virtual Result<std::byte*> map_mailbox(WorkerId worker, std::size_t bytes) = 0;
  // For a part of a mapping. What is released takes no memory, loses its contents, and must not be
  // written until it is allocated again. Allocating leaves what is there.
  virtual Result<> allocate(std::span<std::byte> part) = 0;
  virtual void release(std::span<std::byte> part) = 0;
  // Leaves the names for running workers and observers to find under that digest, and sets which
  // users may be those. The news is since the last call, unless that failed.
  virtual Result<> publish_names(const Fleet& fleet, std::uint64_t digest,
                                 const FleetNews& news) = 0;
  // The machines and workers that the last agent had in force, if they can be read.
  virtual std::optional<Fleet> published_names() { return std::nullopt; }
  // The desks, through which published state is fetched.
  virtual Result<std::byte*> map_state(std::size_t bytes) = 0;
  // The rings and desks of logs.
  virtual Result<std::byte*> map_log_room(std::size_t /*bytes*/) {
    return tl::unexpected(Error{Errc::incompatible, "this host keeps no logs"});
  }
  // Unmaps and unlinks the mailbox, and removes the worker's spill files.
  virtual void remove_mailbox(WorkerId worker) = 0;
  // The same for the view, the state, the log room, and every mailbox and spill file, mapped or
  // not.
  virtual void remove_all() = 0;
  // Whether a live process holds the worker's lock.
  [[nodiscard]] virtual bool is_open(WorkerId worker) = 0;
  // Whether another agent, of whatever release, is ready to take this one's place.
  [[nodiscard]] virtual bool has_standby() { return false; }
  // Whether the run folder has an entry of that name: see `ApplicationForm::warrant`.
  [[nodiscard]] virtual bool has_warrant(const std::string& /*name*/) { return false; }
  // Wakes those who wait on the mailbox's futex for any of these reasons.
  virtual void wake_futex(WorkerId worker, std::uint32_t reasons) = 0;
  virtual void ring_bell(WorkerId worker) = 0;
  // Those of the agent's own bell, since the last call.
  virtual Rings take_rings() { return Rings().set(kRingOfAnyone); }
  // Wakes all who wait on the futex of the desks.
  virtual void wake_desks() = 0;
  // What this machine's clients have asked about lately: see `AskId`. Returns how many were
  // written. They come from the clients, and may be any numbers.
  virtual std::size_t take_asked_rows(std::span<std::uint32_t> /*into*/) { return 0; }

  // ---- Disk.

  // Copies the bytes, and writes and syncs them. Each job ends in `on_stored`, and they take effect
  // and end in order.
  virtual void store(const StoreJob& job) = 0;
  // Ends in `on_copies_done`, until which the job's memory stays valid. One at a time.
  virtual void work_on_copies(const CopyJob& job) = 0;
  // It lasts as long as the host. Without one, no log is ever saved here.
  virtual LogDisk* log_disk() { return nullptr; }
  // Each worker's spill is one stream, addressed by offset, of which only a window is kept. It
  // needs no sync, but must survive the agent. A worker has at most one write and one read under
  // way, and the memory stays valid until they end in `on_spill_written` or `on_spill_read`.
  virtual void spill_write(WorkerId worker, std::uint64_t offset, Bytes bytes) = 0;
  virtual void spill_read(WorkerId worker, std::uint64_t offset, std::span<std::byte> into) = 0;
  // Counts as a read, but only looks whether the files still have room for those bytes.
  virtual void spill_check(WorkerId worker, std::uint64_t offset, std::uint64_t count) = 0;
  // Bytes below `offset` will not be read again. If `all`, nothing is stored above it either.
  // Takes effect after the operations already asked for, and before later ones.
  virtual void spill_discard(WorkerId worker, std::uint64_t offset, bool all) = 0;

  // ---- The rest.

  // Nanoseconds since 1970. It may step either way.
  [[nodiscard]] virtual Time wall_clock() = 0;
  // Any steady clock, read in the middle of a turn. It only ends slices. One that stands ends none.
  [[nodiscard]] virtual Time clock() { return 0; }
  // A peer can cause a line again and again, so the host must limit a flood.
  virtual void log(LogLevel level, std::string_view line) = 0;
};

}  // namespace hearsay
