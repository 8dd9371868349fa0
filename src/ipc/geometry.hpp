// The sizes of the parts of shared memory.
#pragma once

#include "ipc/confirmed_runs.hpp"
#include "ipc/desks.hpp"
#include "ipc/failure_log.hpp"
#include "ipc/fate_ranges.hpp"
#include "ipc/letters.hpp"

namespace hearsay {

// A mailbox has a port for each. All but the first are side tracks, whose ports are small.
inline constexpr std::array kTracks{Track::ordinary, Track::urgent, Track::reply};
constexpr std::size_t index_of(Track track) { return static_cast<std::size_t>(track); }

// The same on every machine, like the limit that it follows from.
constexpr std::uint32_t max_urgent_bytes(std::size_t max_message_bytes) {
  return std::min(max_message_bytes, std::max<std::size_t>(max_message_bytes / 16, 16 << 10));
}

// The layout of a machine's mailboxes and matrix, fixed when its shared memory is first made. Of
// the send blocks and the matrix, only as much is allocated as the memory plan in force allows.
struct Geometry {
  std::uint32_t send_blocks = 0;  // A multiple of 64.
  std::uint32_t inbox_bytes = 0;  // These three are multiples of 4096.
  std::uint32_t overflow_bytes = 0;
  std::uint32_t matrix_bytes = 0;
  std::uint32_t max_message_bytes = 0;
  StateGeometry state = {};
  std::uint16_t failure_places = FailureLog::kCapacity;  // These two are multiples of 8.
  std::uint16_t gap_places = GapLog::kCapacity;
  std::uint16_t contact_slots = kContactSlots;
  std::uint8_t label_bytes = Label::most_bytes(Track::ordinary);
  bool has_side_tracks = false;

  [[nodiscard]] constexpr std::span<const Track> tracks() const {
    return std::span(kTracks).first(has_side_tracks ? kTracks.size() : 1);
  }
  // Of a side track's port. It has no overflow, and so never spills.
  [[nodiscard]] constexpr Geometry side() const {
    const std::uint32_t most = max_urgent_bytes(max_message_bytes);
    const std::size_t content = most + Label::most_bytes(Track::reply);
    const std::size_t ring = std::max<std::size_t>(2 * letter_bytes(content), 32 << 10);
    return {.send_blocks = static_cast<std::uint32_t>((ample_send_blocks(content) + 127) / 64 * 64),
            .inbox_bytes = static_cast<std::uint32_t>((ring + 4095) / 4096 * 4096),
            .max_message_bytes = most,
            .failure_places = 0,
            .gap_places = 128,
            .contact_slots = 5120,
            .label_bytes = Label::most_bytes(Track::reply)};
  }

  [[nodiscard]] constexpr bool is_compact() const { return gap_places < GapLog::kCapacity; }
  // The least bounds have no room for them, so the ordinary port of a compact mailbox has none.
  [[nodiscard]] constexpr std::size_t confirmed_runs_bytes() const {
    return is_compact() && overflow_bytes != 0 ? 0 : sizeof(ConfirmedRuns);
  }
  // Of a label and a payload together.
  [[nodiscard]] std::size_t longest_content() const { return max_message_bytes + label_bytes; }
  // The most that a letter may have of those and entries.
  [[nodiscard]] std::size_t largest_body() const {
    const std::uint32_t spilled = overflow_bytes != 0 ? overflow_bytes * 3 / 4 : inbox_bytes;
    return std::min(inbox_bytes / 2, spilled) / 8 * 8 - sizeof(Letterhead);
  }
  // What the agent reads of a spilled queue at a time.
  [[nodiscard]] std::size_t read_window_bytes() const {
    return std::min<std::size_t>(overflow_bytes,
                                 std::max<std::size_t>(letter_bytes(largest_body()), 256 << 10));
  }

  // A letter that would cross the inbox's end starts at its beginning instead.
  [[nodiscard]] bool inbox_has_room(std::uint64_t head, std::uint64_t tail,
                                    std::size_t size) const {
    const std::size_t to_end = inbox_bytes - tail % inbox_bytes;
    return tail + (size <= to_end ? size : size + to_end) - head <= inbox_bytes;
  }
};

}  // namespace hearsay
