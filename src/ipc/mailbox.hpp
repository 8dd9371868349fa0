// The memory that one worker shares with its agent. It outlives both: a new incarnation or a new
// agent takes it over as it stands, so it holds everything that gives a message its outcome.
//
//   | header | tickets | submissions | chain | send blocks | inbox | overflow | states | groups ...
//   |
//
// Each field has one writer, named beside it. The agent trusts none of it for its own safety.
// The file grows at the end when the fleet does.
#pragma once

#include <hearsay/worker.hpp>

#include "base/prefetch.hpp"
#include "base/time.hpp"
#include "fleet/fleet.hpp"
#include "ipc/desks.hpp"
#include "ipc/drops.hpp"
#include "ipc/failure_log.hpp"
#include "ipc/latch.hpp"
#include "ipc/refused_channels.hpp"
#include "ipc/state.hpp"
#include "knowledge/row.hpp"

namespace hearsay {

inline constexpr std::uint64_t kMailboxMagic = 0x3358'4f42'5953'5248;  // "HRSYBOX3"

// Names one queue of one incarnation of a receiver. Drawn from the same numbers as incarnations.
// A message is bound to one when it leaves, and any other refuses it.
using Binding = std::uint64_t;

// ---- Sending. The worker fills a chain of blocks, and the agent reads them until the receiver
// has the message. Blocks are freed in any order, so a stuck channel holds up no other.

inline constexpr std::size_t kSendBlockBytes = 256;

// At the start of a message's first block; the payload follows.
struct Envelope {
  std::uint32_t length = 0;
  WorkerId receiver = 0;
  std::uint16_t unused = 0;
  Mark mark;
  std::uint64_t event = 0;
  std::uint64_t send_count = 0;
  Time sent_at = 0;
  Time expires_at = kEndOfTime;
};
static_assert(sizeof(Envelope) == 56);

constexpr std::size_t send_blocks_for(std::size_t payload_bytes) {
  return (sizeof(Envelope) + payload_bytes + kSendBlockBytes - 1) / kSendBlockBytes;
}

// With so many send blocks to share, one stuck channel leaves room for the largest message.
constexpr std::size_t ample_send_blocks(std::size_t max_message_bytes) {
  return send_blocks_for(max_message_bytes) * 9 / 4 + 128;
}

// settled <= left and accepted <= left.
struct SendState {
  Mark settled;   // Every message up to here has its outcome.
  Mark accepted;  // The receiver has queued, or the sender has given up, all up to here.
  Mark left;      // Nothing after this can be in any queue.
  Binding binding = 0;
  MachineId machine = 0;  // Where `binding` lives.
  std::uint16_t unused = 0;
  std::uint32_t runs = 0;  // How many `OutcomeRun`s the channel has ever had.
};

// The messages after `after` share a fate, up to the next run or else `SendState::settled`.
struct OutcomeRun {
  Mark after;
  Fate fate = Fate::unknown;
};
inline constexpr std::uint32_t kOutcomeRuns = 8;

// ---- Receiving.

// Precedes each payload in the inbox, the overflow and spill files. Records are padded to 8 bytes.
struct Letterhead {
  static constexpr std::uint32_t kWrap = 0xffffffff;  // As `length`: go on at the inbox's start.

  std::uint32_t checksum = 0;  // Of the rest of the record; set only on the way to the overflow.
  std::uint32_t length = 0;
  WorkerId sender = 0;
  News::Verdict verdict = News::Verdict::cannot_tell;
  std::uint8_t exact = 0;
  std::uint32_t news_count = 0;
  Mark mark;
  std::uint64_t event = 0;
  std::uint64_t send_count = 0;
  Time arrived_at = 0;
  std::uint32_t ordinal = 0;   // As in `Place`.
  std::uint32_t lifetime = 0;  // One more than its milliseconds from `arrived_at`; 0 for ever.

  [[nodiscard]] Time expires_at() const {
    return lifetime == 0 ? kEndOfTime : arrived_at + (lifetime - 1) * kMillisecond;
  }
};
static_assert(sizeof(Letterhead) == 64);

constexpr std::size_t letter_bytes(std::size_t payload_bytes) {
  return (sizeof(Letterhead) + payload_bytes + 7) / 8 * 8;
}

struct Accepted {
  Binding binding = 0;
  Mark mark;
  std::uint64_t letters = 0;         // That the channel has ever queued here.
  std::uint64_t letters_before = 0;  // Those of earlier bindings.
};

// Positions count bytes and never wrap. Letters pass through the overflow, and from there perhaps
// through a file, only while the inbox is full or earlier ones are still on that path.
struct InboxState {
  std::uint64_t tail = 0;
  std::uint64_t overflow_tail = 0;
  std::uint64_t written = 0;   // Overflow bytes up to here are in files or no longer needed.
  std::uint64_t refilled = 0;  // Overflow bytes up to here have moved on to the inbox.
  std::uint64_t letters = 0;
  Binding binding = 0;  // Whose letters these are. If the grant names another, they are void.
  // The newest acceptance is published by the same store as its letter. A new agent copies it to
  // the channel's entry, in case the old one died in between.
  Accepted last;
  std::uint32_t last_sender = 0;
  std::uint32_t damaged = 0;  // Letters were lost, so this queue must end.
};

// In `MailboxHeader::inbox_claim`: the letters before that position must not be handed over.
inline constexpr std::uint64_t kLettersWithdrawn = 1;

struct Reading {
  Incarnation reader = 0;
  Mark mark;
  std::uint64_t event = 0;
  std::uint64_t send_count = 0;
  std::uint32_t ordinal = 0;
};

// What a worker keeps about one other worker.
struct Contact {
  Latch<SendState> send;                      // Agent.
  std::array<OutcomeRun, kOutcomeRuns> runs;  // Agent; a ring, published by `send`.
  Latch<Mark> reported;                       // Worker: outcomes up to here were read or logged.
  Latch<Accepted> accepted;                   // Agent.
  Latch<Reading> read;                        // Worker; stored before `receive` returns.
  Latch<Mark> confirmed;                      // Worker.
  Latch<Reading> read_earlier;                // Worker: from the sender's previous incarnation.
  ChannelDrops drops;
};

struct RowBlock {
  Lows lows;
  Highs highs;
};

struct ContactGroup {
  Latch<RowBlock> row;  // Agent. Lows rise in place; a change of highs switches copies.
  std::array<Latch<Stamp>, kBlockCells> learnt;  // Worker: from its queries.
  std::array<Contact, kBlockCells> contacts;
  std::array<Latch<Hold>, kBlockCells> holds;  // Worker.
};

// Reasons to wake a worker. The first three are the public `Interest` bits.
inline constexpr std::uint32_t kWakeCopies = 64;    // `StateHeader::copied` rose.
inline constexpr std::uint32_t kWakeControl = 128;  // Its grant changed, or its stop was seen.
inline constexpr std::uint32_t kWakeAll =
    kMessages | kOutcomes | kRoom | kWakeCopies | kWakeControl;
// Reasons shifted by this ask for the worker's bell instead of its futex.
inline constexpr unsigned kWakeByBell = 8;

// Reasons to ring the agent's bell.
inline constexpr std::uint32_t kRingForSends = 1;
inline constexpr std::uint32_t kRingForRest = 2;

struct MailboxHeader {
  std::atomic<std::uint64_t> magic;  // Agent.

  // Worker.
  alignas(64) std::atomic<std::uint64_t> request;  // Raised, under the lock, to start a life.
  std::atomic<Incarnation> closed;
  std::atomic<Incarnation> stopping;
  std::atomic<Incarnation> done_reading;
  std::atomic<std::uint64_t> refusals;
  std::atomic<std::uint32_t> send_extent;  // It uses no send block from here on.
  std::atomic<Time> busy_until;  // Until then it is alive for as long as it holds its lock.
  alignas(64) std::atomic<Time> life;
  std::atomic<Time> spins_until;  // The worker spins for replies, and asks the agent to as well.
  alignas(64) std::atomic<std::uint64_t> submitted;  // The tail of the submission ring.
  Latch<Stamp> stamp;
  alignas(64) std::atomic<std::uint64_t> inbox_head;  // The inbox is free up to here.
  std::atomic<std::uint64_t> letters_taken;
  // Both, by compare-and-swap. The worker moves it past a letter to take that letter, and then
  // records the reading and moves `inbox_read` up to it. The agent moves it to withdraw letters.
  alignas(64) std::atomic<std::uint64_t> inbox_claim;
  std::atomic<std::uint64_t> inbox_read;

  // Agent.
  alignas(64) Latch<InboxState> inbox;
  alignas(64) std::atomic<std::uint64_t> releases;  // Rises after tickets are cleared.
  std::atomic<Incarnation> stop_seen;
  std::atomic<std::uint32_t> send_limit;  // The worker takes no send block from here on.

  // A sleeper sets its reasons, then looks for work once more; the other side publishes work,
  // then takes the reasons. Both use sequentially consistent operations, so no wake-up is lost.
  alignas(64) std::atomic<std::uint32_t> worker_waits_for;
  std::atomic<std::uint32_t> futex;  // Raised by the agent before it wakes the worker.
  // Worker, before it sets its reasons: by then every thread that waits will look again by itself.
  std::atomic<Time> sleeps_until;
  alignas(64) std::atomic<std::uint32_t> agent_waits_for;

  DirtySet heard;    // Worker: `read` or `confirmed` changed.
  DirtySet learnt;   // Worker.
  DirtySet settled;  // Agent: `send` changed.

  RefusedChannels refused;  // Worker.

  StateHeader state;
  FailureLog failures;  // Worker.
  Drops drops;
};

// The layout of a machine's mailboxes and matrix, fixed when its shared memory is first made. Of
// the send blocks and the matrix, only as much is allocated as the memory plan in force allows.
struct Geometry {
  std::uint32_t send_blocks = 0;  // A multiple of 64.
  std::uint32_t inbox_bytes = 0;  // These three are multiples of 4096.
  std::uint32_t overflow_bytes = 0;
  std::uint32_t matrix_bytes = 0;
  std::uint32_t max_message_bytes = 0;
  StateGeometry state = {};

  // A letter that would cross the inbox's end starts at its beginning instead.
  [[nodiscard]] bool inbox_has_room(std::uint64_t head, std::uint64_t tail,
                                    std::size_t size) const {
    const std::size_t to_end = inbox_bytes - tail % inbox_bytes;
    return tail + (size <= to_end ? size : size + to_end) - head <= inbox_bytes;
  }
};

// Finds the parts of a mapped mailbox.
class Mailbox {
 public:
  Mailbox(std::byte* base, const Geometry& geometry)
      : geometry(geometry),
        header(reinterpret_cast<MailboxHeader*>(base)),
        tickets(reinterpret_cast<std::atomic<std::uint64_t>*>(header + 1)),
        submissions(reinterpret_cast<std::uint32_t*>(tickets + geometry.send_blocks)),
        chain(submissions + geometry.send_blocks),
        blocks(reinterpret_cast<std::byte*>(chain + geometry.send_blocks)),
        inbox(blocks + std::size_t{geometry.send_blocks} * kSendBlockBytes),
        overflow(inbox + geometry.inbox_bytes),
        states(overflow + geometry.overflow_bytes),
        groups(reinterpret_cast<ContactGroup*>(states + 2 * geometry.state.area_bytes())) {}

  // The file's size for a fleet of this many worker ids.
  static constexpr std::size_t bytes(const Geometry& geometry, std::size_t columns) {
    return sizeof(MailboxHeader) + std::size_t{geometry.send_blocks} * (16 + kSendBlockBytes) +
           geometry.inbox_bytes + geometry.overflow_bytes + 2 * geometry.state.area_bytes() +
           blocks_for(columns) * sizeof(ContactGroup);
  }

  [[nodiscard]] Contact& contact(std::size_t worker) const {
    return groups[worker / kBlockCells].contacts[worker % kBlockCells];
  }
  [[nodiscard]] Latch<Stamp>& learnt(std::size_t worker) const {
    return groups[worker / kBlockCells].learnt[worker % kBlockCells];
  }
  [[nodiscard]] Latch<Hold>& hold(std::size_t subject) const {
    return groups[subject / kBlockCells].holds[subject % kBlockCells];
  }
  // The buffer of one of `StateHeader::publications`.
  [[nodiscard]] std::byte* published(std::size_t index) const {
    return states + index * geometry.state.area_bytes();
  }
  // Reads each page of what is kept about these workers. The system clears a page when it is first
  // used, and thousands of those faults would otherwise come with a large fleet's first messages.
  void touch_groups(std::size_t first, std::size_t end) const {
    const auto* bytes = reinterpret_cast<const volatile std::byte*>(groups);
    for (std::size_t at = blocks_for(first) * sizeof(ContactGroup);
         at < blocks_for(end) * sizeof(ContactGroup); at += 4096) {
      [[maybe_unused]] const std::byte first_byte = bytes[at];
    }
  }
  // What the worker knows of another.
  [[nodiscard]] Stamp knows(std::size_t worker) const {
    return std::max(row_cell(worker), learnt(worker).load());
  }
  [[nodiscard]] std::byte* block(std::uint32_t index) const {
    return blocks + std::size_t{index} * kSendBlockBytes;
  }
  [[nodiscard]] Stamp row_cell(std::size_t column) const {
    const std::size_t cell = column % kBlockCells;
    return groups[column / kBlockCells].row.read([cell](const RowBlock& row) {
      const Stamp high = row.highs.cells[cell];
      return Stamp{high.incarnation, high.event | row.lows.cells[cell]};
    });
  }

  // Calls `visit(bytes, count)` on each piece of the payload of the message that starts at
  // `first`. Adjacent blocks make one piece. It stays inside the blocks whatever the chain holds.
  template <class Visit>
  void for_each_piece(std::uint32_t first, std::size_t length, Visit visit) const {
    std::size_t skip = sizeof(Envelope);
    for (std::uint32_t index = first; length != 0; skip = 0) {
      std::byte* const piece = block(index) + skip;
      std::size_t count = kSendBlockBytes - skip;
      for (; count < length; count += kSendBlockBytes) {
        const std::uint32_t adjacent = index + 1;
        index = std::min(chain[index], geometry.send_blocks - 1);
        if (index != adjacent) break;
      }
      count = std::min(count, length);
      visit(piece, count);
      length -= count;
    }
  }

  Geometry geometry;
  MailboxHeader* header;
  // For a message's first block: its place in the submission ring, plus one. The worker sets it,
  // and the agent clears it to give the blocks back. A ticket above `submitted` was never sent.
  std::atomic<std::uint64_t>* tickets;
  std::uint32_t* submissions;  // Worker: a ring of first blocks. It has a place for every block.
  std::uint32_t* chain;        // Worker: the next block of the same message.
  std::byte* blocks;           // Worker.
  std::byte* inbox;            // Agent.
  std::byte* overflow;         // Agent, and the worker never reads it.
  std::byte* states;           // Worker.
  ContactGroup* groups;
};

}  // namespace hearsay
