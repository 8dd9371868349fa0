// The file through which workers and observers fetch published state from their agent.
//
//   | header | desks, each with its area for replies ... | the agent's store of copies ... |
//
// A client takes a desk by its lock, posts a batch of subjects, and reads the replies. Nothing here
// passes through a mailbox, so no backlog delays a fetch. Clients never map the store.
#pragma once

#include <hearsay/types.hpp>

#include "ipc/latch.hpp"

namespace hearsay {

inline constexpr std::size_t kBatchSubjects = 64;

struct Reply {
  enum class Kind : std::uint8_t {
    answered,
    out_of_reach,  // As `State::out_of_reach`.
    no_room,       // The desk's area is full: ask again in another batch.
  };

  Stamp stamp;
  Stamp newer;
  std::uint32_t offset = 0;  // In the desk's area.
  std::uint32_t length = 0;
  MachineId source = 0;
  std::uint8_t copies = 0;
  Kind kind = Kind::answered;
};

struct Batch {
  Incarnation incarnation = 0;  // Of the subjects; 0 for the newest.
  std::uint32_t count = 0;
  std::array<WorkerId, kBatchSubjects> subjects{};
};

struct alignas(64) Desk {
  // Client. A seqlock over `batch`, whose even values name the batches. The agent looks at it
  // before each write, so a reply to an abandoned batch never lands on one to a later batch.
  std::atomic<std::uint64_t> ticket;
  Batch batch;
  // Agent. A reply and its bytes are final once its entry of `answered` is the ticket.
  std::array<std::atomic<std::uint64_t>, kBatchSubjects> answered;
  std::array<Reply, kBatchSubjects> replies;
};

struct DesksHeader {
  alignas(64) std::atomic<std::uint32_t> futex;  // Raised by the agent after it has replied.
  DirtySet posted;                               // Clients: desks with a new batch.
  std::atomic<std::uint32_t> open_desks;  // Agent. The memory of any others has been released.
  std::atomic<std::uint32_t> closings;  // Agent. Raised before that, for a client that is reading.
};

// Fixed when a machine's shared memory is first made.
struct StateGeometry {
  std::uint32_t max_state_bytes = 0;
  std::uint16_t desks = 0;
  // The last so many desks are for snapshots, which may use them all at once. Any client's first
  // desk may be any, so a snapshot that is not being read leaves the others theirs.
  std::uint16_t snapshot_desks = 0;

  [[nodiscard]] constexpr std::size_t area_bytes() const {
    return (std::size_t{max_state_bytes} + 63) / 64 * 64;
  }
  [[nodiscard]] constexpr std::size_t desk_bytes() const { return sizeof(Desk) + area_bytes(); }
  // Where the store begins.
  [[nodiscard]] constexpr std::size_t desks_bytes() const {
    return (sizeof(DesksHeader) + desks * desk_bytes() + 4095) / 4096 * 4096;
  }
};

// Finds the parts of the mapped file.
struct Desks {
  [[nodiscard]] DesksHeader& header() const { return *reinterpret_cast<DesksHeader*>(base); }
  [[nodiscard]] Desk& desk(std::size_t index) const {
    return *reinterpret_cast<Desk*>(base + sizeof(DesksHeader) + index * geometry.desk_bytes());
  }
  [[nodiscard]] std::span<std::byte> area(std::size_t index) const {
    return {reinterpret_cast<std::byte*>(&desk(index) + 1), geometry.area_bytes()};
  }

  std::byte* base = nullptr;
  StateGeometry geometry;
};

}  // namespace hearsay
