// The file through which workers and observers fetch published state from their agent.
//
//   | header | desks ... | their areas for replies ... |
//
// A client leases a desk and posts requests on it, each with its own part of the area for the
// reply. Nothing here passes through a mailbox, so no backlog delays a fetch. A lease runs out by
// itself, so a client that is slow, stopped or dead holds up no other.
#pragma once

#include <algorithm>
#include <hearsay/types.hpp>

#include "base/time.hpp"
#include "ipc/applications.hpp"
#include "ipc/latch.hpp"
#include "ipc/set_marks.hpp"

namespace hearsay {

// A desk's area has this many units. The request in place `i` has its room from unit `i` on.
inline constexpr std::size_t kDeskPlaces = 64;

// The agent works on so many requests at a time, and the rest wait on their desks.
inline constexpr std::size_t kMostLookups = 2048;
// A client keeps no more of the areas in its resident memory than this, and one state.
inline constexpr std::size_t kResidentAreaBytes = 512 << 10;

// A subject that is no worker: the fleet record. Its stamp is the record's lineage and entry. A
// sure reply says that the agent's record has all that was decided before the request.
inline constexpr WorkerId kRecordSubject = 0xffff;

// Whoever raises `number` has the desk. Others leave it alone before `until_ms`.
struct DeskLease {
  std::uint64_t number : 24 = 0;
  std::uint64_t until_ms : 40 = 0;  // 0 once it is given back.
};

// The client that has gone longest without a state, of those that have no desk.
struct DeskWait {
  std::uint64_t since_ms : 40 = 0;
  std::uint64_t for_ms : 24 = 0;  // It is taken for gone after that.
};

struct DeskRequest {
  std::uint64_t lease : 24 = 0;  // Under any but the desk's own, the request is void.
  std::uint64_t serial : 17 = 0;
  std::uint64_t units : 7 = 0;  // Of room. With none, only the version's description is wanted.
  std::uint64_t subject : 16 = 0;

  bool operator==(const DeskRequest&) const = default;
};

// How many incarnations of a subject have their last version kept.
inline constexpr std::size_t kKeptIncarnations = 4;

// The newest so many of those that were added.
struct IncarnationList {
  std::array<Incarnation, kKeptIncarnations> newest_first{};  // And then zeros.

  void add(Incarnation incarnation) {
    for (Incarnation& listed : newest_first) {
      if (listed == incarnation) return;
      if (listed < incarnation) std::swap(listed, incarnation);
    }
  }
  [[nodiscard]] auto begin() const { return newest_first.begin(); }
  [[nodiscard]] auto end() const { return std::ranges::find(newest_first, Incarnation{0}); }
};

struct DeskReply {
  static constexpr std::size_t kMostMachines = 3;
  // As `is_event`, with no `stamp`: `newer` is a log's head, and sure in spite of the `impasse`.
  static constexpr std::uint8_t kSureHead = 2;

  Incarnation asked_for = 0;  // As the agent read it: a client that has lost its lease may write.
  Stamp stamp;
  Stamp newer;
  std::uint32_t length = 0;  // The bytes are in the request's room if they fit.
  MachineId source = 0;
  std::uint8_t copies = 0;
  std::array<MachineId, kMostMachines> kept_on{};
  std::uint8_t is_event = 0;  // Of `stamp`, as in `Publication`.
  IncarnationList incarnations = {};
  Impasse impasse = {};
};

struct DeskPlace {
  // Client.
  std::atomic<DeskRequest> request;
  std::atomic<Incarnation> incarnation;  // Of the subject; 0 for the newest.
  // Agent. The reply and its bytes are final once this is the request, and while its lease stands.
  std::atomic<DeskRequest> answered;
  DeskReply reply;
};

struct alignas(64) Desk {
  std::atomic<DeskLease> lease;
  std::array<DeskPlace, kDeskPlaces> places;
};
static_assert(std::atomic<DeskLease>::is_always_lock_free &&
              std::atomic<DeskRequest>::is_always_lock_free);

struct DesksHeader {
  alignas(64) std::atomic<std::uint32_t> futex;  // Raised by the agent after it has replied.
  // Agent: the last so many desks are closed for good, since the memory bounds have no room for
  // them. It stores this before it releases their areas.
  std::atomic<std::uint32_t> closed;
  // Clients: for the desks of short leases, and for those of long ones.
  std::array<std::atomic<DeskWait>, 2> longest_waits;
  DirtyAmong<4096> posted;  // Clients: desks with new requests.
  ApplicationBoard applications;

  std::atomic<std::uint64_t> log_calls;  // Clients raise it after a change in the log room.
  std::array<std::uint64_t, 31> spare;   // For later releases.
};

// Fixed when a machine's shared memory is first made.
struct StateGeometry {
  std::uint32_t max_state_bytes = 0;
  std::uint16_t desks = 0;
  // A snapshot may add the last so many desks to its first, which can be any.
  std::uint8_t snapshot_desks = 0;
  bool has_buffers = false;  // Whether mailboxes have room to publish in.

  // Room for the largest state.
  [[nodiscard]] constexpr std::size_t area_bytes() const {
    return (std::size_t{max_state_bytes} + 63) / 64 * 64;
  }
  // Not smaller where states are, since room is what lets a snapshot have many requests in flight.
  [[nodiscard]] constexpr std::size_t unit_bytes() const {
    return std::max<std::size_t>(1024, area_bytes() / kDeskPlaces);
  }
  [[nodiscard]] constexpr std::size_t desk_bytes() const {
    return sizeof(Desk) + kDeskPlaces * unit_bytes();
  }
  [[nodiscard]] constexpr std::size_t desks_bytes() const {
    return (sizeof(DesksHeader) + desks * desk_bytes() + 4095) / 4096 * 4096;
  }
};

// Finds the parts of the mapped file.
struct Desks {
  [[nodiscard]] DesksHeader& header() const { return *reinterpret_cast<DesksHeader*>(base); }
  [[nodiscard]] Desk& desk(std::size_t index) const {
    return reinterpret_cast<Desk*>(base + sizeof(DesksHeader))[index];
  }
  // At least one, whatever a client has written.
  [[nodiscard]] std::size_t open_count() const {
    return geometry.desks - std::min<std::size_t>(header().closed.load(), geometry.desks - 1U);
  }
  [[nodiscard]] std::span<std::byte> areas() const {
    return {base + sizeof(DesksHeader) + geometry.desks * sizeof(Desk),
            base + geometry.desks_bytes()};
  }
  // Never past the desk's area, whatever the request says.
  [[nodiscard]] std::span<std::byte> room(std::size_t index, std::size_t place,
                                          DeskRequest request) const {
    const std::size_t unit = geometry.unit_bytes();
    return {areas().data() + (index * kDeskPlaces + place) * unit,
            std::min<std::size_t>(request.units, kDeskPlaces - place) * unit};
  }

  std::byte* base = nullptr;
  StateGeometry geometry;
};

}  // namespace hearsay
