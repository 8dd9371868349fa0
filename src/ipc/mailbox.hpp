// The memory that one worker shares with its agent. It outlives both: a new incarnation or a new
// agent takes it over as it stands, so it holds everything that gives a message its outcome.
//
//   | header | failures | gaps | tickets | submissions | chain | send blocks | inbox | overflow |
//   | states | contacts | groups, one for each 64 worker ids ... | marks | two tables of outcomes |
//
// Each field has one writer, named beside it. The agent trusts none of it for its own safety.
// The file grows at the end when the fleet does. Only the send blocks and contacts that may be used
// are allocated, and the pages of those tables only while they are.
#pragma once

#include <boost/container/static_vector.hpp>
#include <hearsay/worker.hpp>

#include "base/prefetch.hpp"
#include "base/time.hpp"
#include "fleet/fleet.hpp"
#include "ipc/contact.hpp"
#include "ipc/desks.hpp"
#include "ipc/drops.hpp"
#include "ipc/failure_log.hpp"
#include "ipc/fate_ranges.hpp"
#include "ipc/latch.hpp"
#include "ipc/news_entries.hpp"
#include "ipc/number_jumps.hpp"
#include "ipc/state.hpp"
#include "knowledge/row.hpp"

namespace hearsay {

inline constexpr std::uint64_t kMailboxMagic = 0x3658'4f42'5953'5248;  // "HRSYBOX6"

// ---- Sending. The worker fills a chain of blocks, and the agent reads them until the receiver
// has the message. Blocks are freed in any order, so a stuck channel holds up no other.

inline constexpr std::size_t kSendBlockBytes = 256;

// At the start of a message's first block; the payload follows.
struct Envelope {
  std::uint32_t length : 24 = 0;
  std::uint32_t reuses : 8 = 0;  // The low bits of those in the receiver's public id.
  StoredWorker receiver = 0;
  // 0, or its place from 1 among consecutive messages that share all but their first blocks.
  std::uint16_t copy = 0;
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

// ---- Receiving.

// Precedes each payload in the inbox, the overflow and spill files. Records are padded to 8 bytes.
struct Letterhead {
  static constexpr std::uint32_t kWrap = 0xffffffff;  // As `length`: go on at the inbox's start.

  std::uint32_t checksum = 0;  // Of the rest of the record; set only on the way to the overflow.
  std::uint32_t length = 0;
  StoredWorker sender = 0;
  News::Verdict verdict = News::Verdict::cannot_tell;
  std::uint8_t exact = 0;
  std::uint16_t news_count = 0;
  std::uint8_t has_entries = 0;  // They follow the payload, and count in `length`.
  std::uint8_t counted = 0;      // Either side, in the inbox: see `is_first_to_count`.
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

// Both sides may drop the same letter of the inbox for a purge, and only one must count it.
inline bool is_first_to_count(std::byte* letter) {
  auto& counted = *reinterpret_cast<std::uint8_t*>(letter + offsetof(Letterhead, counted));
  return std::atomic_ref(counted).exchange(1, std::memory_order_relaxed) == 0;
}

// Where the next letter lies, if it was written ahead of the merge whose rises it names.
enum class Staged : std::uint16_t { none, inbox, overflow, torn };

constexpr std::size_t letter_bytes(std::size_t payload_bytes) {
  return (sizeof(Letterhead) + payload_bytes + 7) / 8 * 8;
}

// Positions count bytes and never wrap. Letters pass through the overflow, and from there perhaps
// through a file, only while the inbox is full or earlier ones are still on that path.
struct InboxState {
  std::uint64_t tail = 0;
  std::uint64_t overflow_tail = 0;
  std::uint64_t written = 0;   // Overflow bytes up to here are in files or no longer needed.
  std::uint64_t refilled = 0;  // Overflow bytes up to here have moved on to the inbox.
  std::uint64_t letters = 0;
  std::uint64_t spilled_letters = 0;  // Those of them that have not reached the inbox.
  Binding binding = 0;  // Whose letters these are. If the permit names another, they are void.
  // The newest acceptance is published by the same store as its letter. A new agent copies it to
  // the channel's entry, in case the old one died in between.
  Accepted last;
  std::uint32_t last_sender = 0;
  std::uint16_t damaged = 0;  // Letters were lost, so all that is queued must be voided.
  Staged staged = Staged::none;
};

// Reasons to wake a worker. The first three are the public `Interest` bits.
inline constexpr std::uint32_t kWakeCopies = 64;    // `StateHeader::copied` rose.
inline constexpr std::uint32_t kWakeControl = 128;  // Its permit changed, or its stop was seen.
inline constexpr std::uint32_t kWakeAll =
    kMessages | kOutcomes | kRoom | kWakeCopies | kWakeControl;
// Reasons shifted by this ask for the worker's bell instead of its futex.
inline constexpr unsigned kWakeByBell = 8;

// Reasons to ring the agent's bell.
inline constexpr std::uint32_t kRingForSends = 1;
inline constexpr std::uint32_t kRingForRest = 2;
// The worker has freed a quarter of its inbox, or all of it.
inline constexpr std::uint32_t kRingForRoom = 4;

// An incarnation that only sends reads nothing, so the messages that wait for its worker go on
// waiting.
enum class Role : std::uint8_t { receives_too, only_sends };

struct MailboxHeader {
  std::atomic<std::uint64_t> magic;  // Agent.

  // Worker.
  alignas(64) std::atomic<std::uint64_t> request;  // Raised, under the lock, to start a life.
  std::atomic<Incarnation> closed;
  std::atomic<Incarnation> stopping;  // Also the agent, before it admits one that `only_sends`.
  std::atomic<Incarnation> done_reading;
  std::atomic<std::uint64_t> refusals;
  std::atomic<std::uint32_t> send_extent;    // It uses no send block from here on.
  std::atomic<std::uint32_t> contacts_seen;  // It has looked up no contact before this version.
  std::atomic<Time> busy_until;  // Until then it is alive for as long as it holds its lock.
  std::atomic<std::uint32_t> send_growth;  // It is allocating send blocks up to here, or 0.
  alignas(64) std::atomic<Time> life;
  std::atomic<Time> spins_until;  // The worker spins for replies, and asks the agent to as well.
  alignas(64) std::atomic<std::uint64_t> submitted;  // The tail of the submission ring.
  Latch<Stamp> stamp;
  std::atomic<std::uint8_t> wants_names;      // Whether any bit of `news_subjects` is set.
  std::atomic<std::uint8_t> awaits_outcomes;  // The agent clears it when it tells other machines.
  std::atomic<std::uint8_t> only_sends;       // Stored before `request`: see `Role`.
  std::atomic<std::uint8_t> fresh_queue;      // Likewise.
  std::atomic<Time> queue_grace;              // One more than its own, or 0 for the fleet's.
  // The `Permit::moves` of a held worker, if its process states that the old machine is off.
  std::atomic<std::uint32_t> takes_over;
  alignas(64) std::atomic<std::uint64_t> inbox_head;  // The inbox is free up to here.
  std::atomic<std::uint64_t> letters_taken;
  // The worker moves it past a letter to take that letter, and then records the reading and moves
  // `inbox_read` up to it.
  alignas(64) std::atomic<std::uint64_t> inbox_taken;
  std::atomic<std::uint64_t> inbox_read;

  // Agent.
  alignas(64) Latch<InboxState> inbox;
  std::atomic<Time> spilled_since;  // No letter behind the inbox arrived before this.
  alignas(64) std::atomic<std::uint64_t> releases;  // Rises after tickets are cleared.
  std::atomic<Incarnation> stop_seen;
  // The last incarnation after whose end the row went on rising. All that it knew is in `learnt`.
  std::atomic<Incarnation> row_frozen;
  std::atomic<std::uint32_t> send_limit;     // The worker takes no send block from here on.
  std::atomic<std::uint32_t> send_reserved;  // From here on, it must allocate them itself.
  // The send blocks that the plan allowed when this mailbox was made. Its ring of submissions has
  // as many places, so its limit is never higher.
  std::atomic<std::uint32_t> send_ring;
  std::atomic<std::uint32_t> contacts_used;  // No slot from here on has been used.
  // Raised to ask the worker to let go of its contacts with retired workers.
  std::atomic<std::uint32_t> contacts_version;
  // The pages of the tables of outcomes, for what the worker sent and what it received.
  std::atomic<std::uint32_t> fates_logged;
  std::atomic<std::uint32_t> gaps_logged;

  // A sleeper sets its reasons, then looks for work once more; the other side publishes work,
  // then takes the reasons. Both use sequentially consistent operations, so no wake-up is lost.
  alignas(64) std::atomic<std::uint32_t> worker_waits_for;
  std::atomic<std::uint32_t> futex;  // Raised by the agent before it wakes the worker.
  // Worker, before it sets its reasons: by then every thread that waits will look again by itself.
  std::atomic<Time> sleeps_until;
  alignas(64) std::atomic<std::uint32_t> agent_waits_for;

  Redo agent_redo;
  Redo worker_redo;

  // Agent: rises after a failure is marked in `settled`, so that a send need not look there.
  alignas(64) std::atomic<std::uint64_t> failures_settled;

  DirtySet heard;      // Worker: `read` or `confirmed` changed.
  DirtyGroups learnt;  // Worker.
  DirtySet settled;    // Agent: `send` changed.

  // Worker: since when it refuses sends on any channel because it has not read their outcomes, or
  // 0. Such a channel may have no message under way, so its agent could not tell that it is stuck.
  std::atomic<Time> refused_since;
  std::uint32_t refused_groups;  // No later group names one.

  StateHeader state;
  NewsSubjects news_subjects;  // Worker, before it raises `request`.
  Time subjects_changed_at;    // Worker: letters that arrived by then may name other subjects.
  FailureLog failures;         // Worker.
  Drops drops;
  Latch<NumberJumps> jumps;  // Agent, before the permit that makes one.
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
  std::uint16_t failure_places = FailureLog::kCapacity;  // These two are multiples of 8.
  std::uint16_t gap_places = GapLog::kCapacity;

  [[nodiscard]] constexpr bool is_compact() const { return gap_places < GapLog::kCapacity; }
  [[nodiscard]] constexpr std::size_t log_bytes() const {
    return failure_places * sizeof(LoggedFailure) + gap_places * sizeof(FateRange);
  }
  // The most that a letter may have of payload and entries together.
  [[nodiscard]] std::size_t largest_body() const {
    return std::min(inbox_bytes / 2, overflow_bytes * 3 / 4) / 8 * 8 - sizeof(Letterhead);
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

// Finds the parts of a mapped mailbox.
class Mailbox {
 public:
  Mailbox(std::byte* base, const Geometry& geometry)
      : geometry(geometry),
        header(reinterpret_cast<MailboxHeader*>(base)),
        failures(reinterpret_cast<LoggedFailure*>(header + 1), geometry.failure_places),
        gaps(reinterpret_cast<FateRange*>(failures.data() + failures.size()), geometry.gap_places),
        tickets(reinterpret_cast<std::atomic<std::uint64_t>*>(gaps.data() + gaps.size())),
        submissions(reinterpret_cast<std::uint32_t*>(tickets + geometry.send_blocks)),
        chain(submissions + geometry.send_blocks),
        blocks(reinterpret_cast<std::byte*>(chain + geometry.send_blocks)),
        inbox(blocks + std::size_t{geometry.send_blocks} * kSendBlockBytes),
        overflow(inbox + geometry.inbox_bytes),
        states(overflow + geometry.overflow_bytes),
        contacts(base + contacts_offset(geometry)),
        sendings(contacts, kContactSlots, 0, !geometry.is_compact()),
        arrivals(contacts, kContactSlots, sizeof(SendRecord), !geometry.is_compact()),
        rarities(contacts, kContactSlots, sizeof(SendRecord) + sizeof(ArrivalRecord),
                 !geometry.is_compact()),
        groups(reinterpret_cast<IdGroup*>(contacts + kContactSlots * kContactBytes)),
        marks(reinterpret_cast<MarksRegister*>(base + bytes(geometry, kMaxWorkers))),
        tables(base + tables_offset(geometry), 2 * OutcomePages::kBytes) {}

  // The file's size for a fleet of this many worker ids.
  static constexpr std::size_t bytes(const Geometry& geometry, std::size_t columns) {
    return memory(geometry, columns, kContactSlots);
  }
  // On a page, so that the tables can give all of theirs back.
  static constexpr std::size_t tables_offset(const Geometry& geometry) {
    constexpr std::size_t kPage = OutcomePages::kPageBytes;
    return (bytes(geometry, kMaxWorkers) + kMaxWorkers * sizeof(MarksRegister) + kPage - 1) /
           kPage * kPage;
  }
  // What is allocated of the file, with so many contacts.
  static constexpr std::size_t memory(const Geometry& geometry, std::size_t columns,
                                      std::size_t contact_count) {
    return contacts_offset(geometry) + contact_count * kContactBytes +
           blocks_for(columns) * sizeof(IdGroup);
  }

  // 0 if its contact has no place.
  [[nodiscard]] ContactSlot slot(std::size_t worker) const {
    const ContactSlot shown = shown_slot(worker);
    return shown < kContactSlots ? shown : 0;
  }
  // Empty if there is none. One that is folded comes as a copy, which is only for reading, and
  // lasts until this thread asks for another such.
  [[nodiscard]] Contact contact(std::size_t worker) const {
    const ContactSlot shown = shown_slot(worker);
    if (shown == kContactFolded) [[unlikely]]
      return unfolded_copy(worker);
    return contact_at(shown < kContactSlots ? shown : 0);
  }
  [[nodiscard]] MarksRegister::Ref marks_of(std::size_t worker) const {
    return {marks[worker], header->agent_redo};
  }
  [[nodiscard]] Contact contact_at(ContactSlot place) const {
    return {sendings[place], arrivals[place], rarities[place], header->agent_redo,
            header->worker_redo};
  }
  // Starts loading what the owner has read from that worker.
  void expect_readings(std::size_t worker) const {
    const ContactSlot place = slot(worker);
    prefetch(&arrivals[place].read);
    prefetch(&rarities[place].read_earlier);
  }
  [[nodiscard]] Register<Stamp>::Ref learnt(std::size_t worker) const {
    return {groups[worker / kBlockCells].learnt[worker % kBlockCells], header->worker_redo};
  }
  [[nodiscard]] std::atomic<std::uint16_t>& addressed(std::size_t worker) const {
    return groups[worker / kBlockCells].addressed[worker % kBlockCells];
  }
  [[nodiscard]] Register<Mark>::Ref reported(std::size_t receiver) const {
    return {groups[receiver / kBlockCells].reported[receiver % kBlockCells], header->worker_redo};
  }
  [[nodiscard]] Register<Hold>::Ref hold(std::size_t subject) const {
    return {groups[subject / kBlockCells].holds[subject % kBlockCells], header->worker_redo};
  }
  using IdBits = std::atomic<std::uint64_t> IdGroup::*;
  void mark(DirtyGroups& dirty, IdBits bits, std::size_t id) const {
    (groups[id / kBlockCells].*bits).fetch_or(bit_of(id));
    dirty.mark(id / kBlockCells);
  }
  template <class Visit>
  void drain(DirtyGroups& dirty, IdBits bits, std::size_t columns, Visit visit) const {
    dirty.drain([&](std::size_t group) {
      if (group >= blocks_for(columns)) return;
      for_each_bit((groups[group].*bits).exchange(0),
                   [&](std::size_t cell) { visit(group * kBlockCells + cell); });
    });
  }
  void note_refused(std::size_t receiver, Time now) const {
    header->refused_groups =
        std::max<std::uint32_t>(header->refused_groups, receiver / kBlockCells + 1);
    if (header->refused_since.load() == 0) header->refused_since.store(now);
    groups[receiver / kBlockCells].refused.fetch_or(bit_of(receiver));
  }
  // Reading the outcomes frees every channel at once.
  void clear_refused() const {
    if (header->refused_since.load() == 0) return;
    for (IdGroup& group : std::span(groups, header->refused_groups)) group.refused.store(0);
    header->refused_since.store(0);
  }
  [[nodiscard]] bool is_refused(std::size_t receiver) const {
    return (groups[receiver / kBlockCells].refused.load() & bit_of(receiver)) != 0;
  }
  [[nodiscard]] OutcomePages outcomes(Traffic traffic) const {
    if (traffic == Traffic::sent) return {tables.data(), header->fates_logged};
    return {tables.data() + OutcomePages::kBytes, header->gaps_logged};
  }
  // The buffer of one of `StateHeader::publications`.
  [[nodiscard]] std::byte* published(std::size_t index) const {
    return states + index * geometry.state.area_bytes();
  }
  // What the worker knows of another.
  [[nodiscard]] Stamp knows(std::size_t worker) const {
    return std::max(row_cell(worker), learnt(worker).load());
  }
  [[nodiscard]] std::byte* block(std::uint32_t index) const {
    return blocks + std::size_t{index} * kSendBlockBytes;
  }
  // These send blocks, with their tickets and links.
  [[nodiscard]] std::array<std::span<std::byte>, 3> send_memory(std::uint32_t first,
                                                                std::uint32_t end) const {
    return {std::as_writable_bytes(std::span(tickets + first, tickets + end)),
            std::as_writable_bytes(std::span(chain + first, chain + end)),
            std::span(block(first), block(end))};
  }
  [[nodiscard]] boost::container::static_vector<std::span<std::byte>, 3> contact_memory(
      std::size_t first, std::size_t end) const {
    const auto part = [&](const auto& parts) {
      return std::span(reinterpret_cast<std::byte*>(&parts[first]),
                       reinterpret_cast<std::byte*>(&parts[end]));
    };
    if (geometry.is_compact()) return {part(sendings)};
    return {part(sendings), part(arrivals), part(rarities)};
  }
  [[nodiscard]] std::uint32_t send_ring() const {
    return std::clamp<std::uint32_t>(header->send_ring.load(), 1, geometry.send_blocks);
  }
  // No block from here on holds a message.
  [[nodiscard]] std::uint32_t send_extent() const {
    return std::min(header->send_extent.load(), geometry.send_blocks);
  }
  [[nodiscard]] Stamp row_cell(std::size_t column) const {
    const std::size_t cell = column % kBlockCells;
    return groups[column / kBlockCells].row.read([cell](const RowBlock& row) {
      const Stamp high = row.highs.cells[cell];
      return Stamp{high.incarnation, high.event | row.lows.cells[cell]};
    });
  }

  // Calls `visit(bytes, count)` on each piece of the payload of the message that starts at
  // `first`. Adjacent blocks make one piece. Whatever the chain holds, it stays inside the blocks
  // that `is_usable`, of which `first` must be one.
  template <class Visit>
  void for_each_piece(std::uint32_t first, std::size_t length, Visit visit) const {
    for_each_piece(first, length, visit,
                   [&](std::uint32_t index) { return index < geometry.send_blocks; });
  }
  template <class Visit, class IsUsable>
  void for_each_piece(std::uint32_t first, std::size_t length, Visit visit,
                      IsUsable is_usable) const {
    std::size_t skip = sizeof(Envelope);
    for (std::uint32_t index = first; length != 0; skip = 0) {
      std::byte* const piece = block(index) + skip;
      std::size_t count = kSendBlockBytes - skip;
      for (; count < length; count += kSendBlockBytes) {
        const std::uint32_t adjacent = index + 1;
        index = chain[index];
        if (!is_usable(index)) index = first;
        if (index != adjacent) break;
      }
      count = std::min(count, length);
      visit(piece, count);
      length -= count;
    }
  }

  Geometry geometry;
  MailboxHeader* header;
  std::span<LoggedFailure> failures;  // Worker.
  std::span<FateRange> gaps;          // Worker.
  // For a message's first block: its place in the submission ring, plus one. The worker sets it,
  // and the agent clears it to give the blocks back. A ticket above `submitted` was never sent.
  std::atomic<std::uint64_t>* tickets;
  std::uint32_t* submissions;  // Worker: a ring of first blocks.
  std::uint32_t* chain;        // Worker: the next block of the same message.
  std::byte* blocks;           // Worker.
  std::byte* inbox;            // Agent.
  std::byte* overflow;         // Agent, and the worker never reads it.
  std::byte* states;           // Worker.
  std::byte* contacts;
  ContactParts<SendRecord> sendings;
  ContactParts<ArrivalRecord> arrivals;
  ContactParts<RareRecord> rarities;
  IdGroup* groups;
  // Agent, by worker id. They lie past the groups of the largest fleet, and are allocated only once
  // a contact is folded.
  MarksRegister* marks;
  // Agent. Workers do not map them.
  std::span<std::byte> tables;
  // The agent's own copy of the groups' slots, which it must not trust.
  const std::vector<ContactSlot>* own_slots = nullptr;

 private:
  [[nodiscard]] ContactSlot shown_slot(std::size_t worker) const {
    if (own_slots != nullptr) return (*own_slots)[worker];
    return groups[worker / kBlockCells].slots[worker % kBlockCells].load(std::memory_order_acquire);
  }
  [[nodiscard, gnu::noinline]] Contact unfolded_copy(std::size_t worker) const {
    struct Copy {
      SendRecord sending;
      ArrivalRecord arrivals;
      RareRecord rare;
      Redo redo;
    };
    thread_local std::optional<Copy> kept;
    Copy& copy = kept.emplace();
    const Contact contact(copy.sending, copy.arrivals, copy.rare, copy.redo, copy.redo);
    marks_of(worker).load().unfold(contact);
    return contact;
  }
  static constexpr std::size_t contacts_offset(const Geometry& geometry) {
    const std::size_t bytes = sizeof(MailboxHeader) + geometry.log_bytes() +
                              std::size_t{geometry.send_blocks} * (16 + kSendBlockBytes) +
                              geometry.inbox_bytes + geometry.overflow_bytes +
                              2 * geometry.state.area_bytes();
    return (bytes + 63) / 64 * 64;
  }
};

}  // namespace hearsay
