// The file through which workers write logs, and anyone reads them. An agent makes it once a client
// has raised `DesksHeader::log_calls`.
//
//   | header | an area for each desk ... | an area for each ring ... |
//
// An area takes memory only while it is in use. Nothing that is saved rests on this file: whoever
// takes a page from it copies the page, and then checks its sum.
#pragma once

#include "ipc/desks.hpp"
#include "ipc/log_format.hpp"

namespace hearsay {

inline constexpr std::size_t kLogRings = 128;
inline constexpr std::size_t kLogDesks = 4;
inline constexpr std::size_t kLogDeskPlaces = 4;  // Each has its own part of the desk's area.
inline constexpr std::uint32_t kMostAreaPages = 256;

enum class LogTrouble : std::uint8_t {
  none,
  // Why a ring is not granted. An ask may lack memory too.
  too_early,  // The fleet's level has no logs.
  no_memory,
  // Why a ring is not drained. These pass.
  disk_full,
  disk_fails,
  // These are for good: no later commit of the run can be saved.
  pages_lost,
  ring_spoilt,
  // Of an ask for pages, as `pages_lost` may be.
  out_of_reach,
};

// Asks for a ring in one word, so that no death leaves half a claim. That holds only a part of an
// incarnation, so a ring is whose `LogRing::incarnation` says.
struct RingClaim {
  std::uint64_t is_made : 1 = 0;
  std::uint64_t worker : 16 = 0;
  std::uint64_t low_bits : 47 = 0;

  static RingClaim of(WorkerId column, Incarnation incarnation) {
    return {1, column & 0xffff, incarnation & ((std::uint64_t{1} << 47) - 1)};
  }
  bool operator==(const RingClaim&) const = default;
};

// The pages of one run on their way to the disk. Page `n` lies at `n` modulo the area's pages.
struct alignas(64) LogRing {
  // A worker makes it, and the agent ends it once that process has gone.
  std::atomic<RingClaim> claim;
  std::atomic<PageNumber> written;  // Worker. Released after the pages below it.
  // Agent. `run` is stored last, and grants the ring.
  std::atomic<PageNumber> synced;
  std::atomic<std::uint64_t> owner;
  std::atomic<Incarnation> incarnation;
  std::atomic<RunId> run;
  std::atomic<LogTrouble> trouble;
};

struct LogAsk {
  std::uint32_t lease = 0;   // Under any but the desk's own, the ask is void.
  std::uint32_t serial = 0;  // 0 in a place that has had none.
  std::uint16_t subject = 0;
  MachineId hint = 0;           // It most likely has the pages.
  std::uint16_t pages = 0;      // With none, the subject's newest head is wanted.
  std::uint16_t following = 0;  // At least so many after them will be asked for.
  RunId run = 0;                // For a head: the incarnation whose last is wanted instead, or 0.
  PageNumber first = 0;

  bool operator==(const LogAsk&) const = default;
};

// Unless there is `trouble`, the place's part of the area has all that was asked for.
struct LogAnswer {
  static constexpr unsigned kIsOnAll = 128;  // In `kind`: every member of the set has synced it.

  LogAsk ask;
  LogTrouble trouble{};
  std::uint8_t kind = 0;  // This and all below `source` are of a head, as in `DeskReply`.
  MachineId source = 0;
  std::uint32_t length = 0;
  Stamp stamp = {};
  Stamp newer = {};
  Impasse impasse = {};
  std::uint64_t checksum = 0;  // As in `Publication`.
};

struct alignas(64) LogDesk {
  struct Place {
    Latch<LogAsk> ask;        // Client.
    Latch<LogAnswer> answer;  // Agent.
  };

  std::atomic<DeskLease> lease;
  std::array<Place, kLogDeskPlaces> places;
};

struct LogRoomHeader {
  // Agent: a multiple of `kLogDeskPlaces`, or 0 until the file is ready.
  alignas(64) std::atomic<std::uint32_t> area_pages;
  std::atomic<std::uint64_t> quota_pages;  // Agent: the setting `log_quota`.
  std::atomic<Time> desk_wanted_at;        // Clients: when one last found no desk.
  std::array<std::uint64_t, 29> spare;     // For later releases.
  std::array<LogDesk, kLogDesks> desks;
  std::array<LogRing, kLogRings> rings;
};

// Finds the parts of the mapped file.
struct LogRoom {
  // So that an area is whole pages of memory on every system.
  static constexpr std::size_t kHeaderBytes = 64 << 10;
  static constexpr std::size_t kMostBytes =
      kHeaderBytes + (kLogDesks + kLogRings) * kMostAreaPages * kPageBytes;

  [[nodiscard]] LogRoomHeader& header() const { return *reinterpret_cast<LogRoomHeader*>(base); }
  [[nodiscard]] std::size_t area_bytes() const { return area_pages * kPageBytes; }
  [[nodiscard]] std::uint32_t place_pages() const { return area_pages / kLogDeskPlaces; }
  [[nodiscard]] std::span<std::byte> desk_area(std::size_t desk) const {
    return {base + kHeaderBytes + desk * area_bytes(), area_bytes()};
  }
  [[nodiscard]] std::span<std::byte> place_area(std::size_t desk, std::size_t place) const {
    return desk_area(desk).subspan(place * place_pages() * kPageBytes, place_pages() * kPageBytes);
  }
  [[nodiscard]] std::span<std::byte> ring_area(std::size_t ring) const {
    return desk_area(kLogDesks + ring);
  }
  [[nodiscard]] std::span<std::byte> ring_page(std::size_t ring, PageNumber page) const {
    return ring_area(ring).subspan(page % area_pages * kPageBytes, kPageBytes);
  }

  // For a client. Nothing until the agent has made the file ready.
  static std::optional<LogRoom> at(std::byte* base) {
    const std::uint32_t pages = LogRoom{base}.header().area_pages.load();
    if (pages < kLogDeskPlaces || pages > kMostAreaPages) return std::nullopt;
    return LogRoom{base, pages};
  }

  std::byte* base = nullptr;
  std::uint32_t area_pages = 0;
};
static_assert(sizeof(LogRoomHeader) <= LogRoom::kHeaderBytes &&
              std::atomic<RingClaim>::is_always_lock_free);

// What logs add to a worker's memory: its ring, and for one reader the room's header, some pages
// that it has copied, and a record in a buffer that doubles. The most readers that a handle may
// have take no more, apart from their records, which count as the program's own.
inline constexpr std::size_t kWorkerLogBytes =
    kMostAreaPages * kPageBytes + 2 * LogRoom::kHeaderBytes + 2 * kMostLogRecordBytes;

}  // namespace hearsay
