// The memory that one worker shares with its agent. It outlives both: a new incarnation or a new
// agent takes it over as it stands, so it holds everything that gives a message its outcome.
//
//   | header | failures | a port for each track | groups, one for each 64 worker ids ... | marks |
//   | two tables of outcomes for each port |
//
// A port is | its header | confirmed runs | gaps | tickets | submissions | chain | send blocks |
// inbox | overflow | states | contacts | unsettled |. That of a side track has no overflow or
// states, and ends with its own groups and marks.
//
// Each field has one writer, named beside it. The agent trusts none of it for its own safety.
// The file grows at the end when the fleet does. Only the send blocks and contacts that may be used
// are allocated, and the pages of those tables only while they are.
#pragma once

#include <boost/container/static_vector.hpp>
#include <hearsay/worker.hpp>

#include "base/prefetch.hpp"
#include "ipc/geometry.hpp"
#include "ipc/mailbox_header.hpp"

namespace hearsay {

inline constexpr std::uint64_t kMailboxMagic = 0x3758'4f42'5953'5248;  // "HRSYBOX7"

// Finds the parts of a mapped mailbox, and of one of its ports.
class Mailbox {
 public:
  Mailbox(std::byte* base, const Geometry& layout, Track track = Track::ordinary)
      : geometry(track == Track::ordinary ? layout : layout.side()),
        track(track),
        header(reinterpret_cast<MailboxHeader*>(base)),
        port(reinterpret_cast<PortHeader*>(base + port_offset(layout, index_of(track)))),
        failures(reinterpret_cast<LoggedFailure*>(header + 1), layout.failure_places),
        confirmed_runs(geometry.confirmed_runs_bytes() != 0
                           ? reinterpret_cast<ConfirmedRuns*>(port + 1)
                           : nullptr),
        gaps(reinterpret_cast<FateRange*>(reinterpret_cast<std::byte*>(port + 1) +
                                          geometry.confirmed_runs_bytes()),
             geometry.gap_places),
        tickets(reinterpret_cast<std::atomic<std::uint64_t>*>(gaps.data() + gaps.size())),
        submissions(reinterpret_cast<std::uint32_t*>(tickets + geometry.send_blocks)),
        chain(submissions + geometry.send_blocks),
        blocks(reinterpret_cast<std::byte*>(chain + geometry.send_blocks)),
        inbox(blocks + std::size_t{geometry.send_blocks} * kSendBlockBytes),
        overflow(inbox + geometry.inbox_bytes),
        states(overflow + geometry.overflow_bytes),
        contacts(reinterpret_cast<std::byte*>(port) + contacts_offset(geometry)),
        sendings(contacts, geometry.contact_slots, 0, !geometry.is_compact()),
        arrivals(contacts, geometry.contact_slots, sizeof(SendRecord), !geometry.is_compact()),
        rarities(contacts, geometry.contact_slots, sizeof(SendRecord) + sizeof(ArrivalRecord),
                 !geometry.is_compact()),
        unsettled(
            reinterpret_cast<UnsettledRegister*>(contacts + geometry.contact_slots * kContactBytes),
            kUnsettledPlaces),
        groups(reinterpret_cast<IdGroup*>(base + bytes(layout, 0))),
        marks(reinterpret_cast<MarksRegister*>(base + bytes(layout, kMaxWorkers))),
        tables(base + tables_offset(layout, index_of(track)),
               base + tables_offset(layout, index_of(track) + 1)),
        peers_(reinterpret_cast<std::byte*>(groups) + offsetof(IdGroup, ordinary)) {
    if (track == Track::ordinary) return;
    peers_ = contacts + geometry.contact_slots * kContactBytes + unsettled.size_bytes();
    peers_stride_ = sizeof(PeerGroup);
    marks = reinterpret_cast<MarksRegister*>(&peers(kMaxWorkers));
  }

  // Ask the ordinary port.
  [[nodiscard]] Mailbox on(Track other) const {
    return {reinterpret_cast<std::byte*>(header), geometry, other};
  }
  // Those that may have any message.
  [[nodiscard]] std::size_t tracks_in_use() const {
    return header->uses_side_tracks.load() != 0 ? geometry.tracks().size() : 1;
  }
  void note_use() const {
    if (track != Track::ordinary && header->uses_side_tracks.load() == 0)
      header->uses_side_tracks.store(1);
  }

  // The file's size for a fleet of this many worker ids.
  static constexpr std::size_t bytes(const Geometry& geometry, std::size_t columns) {
    return port_offset(geometry, geometry.tracks().size()) + blocks_for(columns) * sizeof(IdGroup);
  }
  // On a page, so that the tables can give all of theirs back.
  static constexpr std::size_t tables_offset(const Geometry& geometry, std::size_t index) {
    constexpr std::size_t kPage = OutcomePages::kPageBytes;
    const std::size_t earlier =
        index == 0 ? 0 : OutcomePages::kMost + (index - 1) * OutcomePages::kMostOnSideTrack;
    return 2 * earlier * kPage +
           (bytes(geometry, kMaxWorkers) + kMaxWorkers * sizeof(MarksRegister) + kPage - 1) /
               kPage * kPage;
  }
  // What is allocated of the file, with so many contacts, but for the side tracks.
  static constexpr std::size_t memory(const Geometry& geometry, std::size_t columns,
                                      std::size_t contact_count) {
    return port_offset(geometry, 0) + contacts_offset(geometry) + contact_count * kContactBytes +
           blocks_for(columns) * sizeof(IdGroup);
  }
  // The most that is allocated for each of those.
  static constexpr std::size_t side_memory(const Geometry& layout, std::size_t columns,
                                           std::size_t contact_count) {
    return contacts_offset(layout.side()) + contact_count * kContactBytes +
           blocks_for(columns) * (sizeof(PeerGroup) + kBlockCells * sizeof(MarksRegister));
  }

  // The port's group that has this worker.
  [[nodiscard]] PeerGroup& peers(std::size_t worker) const {
    return *reinterpret_cast<PeerGroup*>(peers_ + worker / kBlockCells * peers_stride_);
  }
  // What must be allocated for the port, as the fleet grows from `first` ids to `end`.
  [[nodiscard]] std::span<std::byte> group_memory(std::size_t first, std::size_t end) const {
    std::byte* const start =
        track == Track::ordinary ? reinterpret_cast<std::byte*>(groups) : peers_;
    return {start + blocks_for(first) * peers_stride_, start + blocks_for(end) * peers_stride_};
  }

  // 0 if its contact has no place.
  [[nodiscard]] ContactSlot slot(std::size_t worker) const {
    const ContactSlot shown = shown_slot(worker);
    return shown < kContactSlots ? shown : 0;
  }
  // Empty if there is none. One that is folded comes as a copy, which is only for reading, and
  // lasts until this thread asks for another such.
  [[nodiscard, gnu::always_inline]] Contact contact(std::size_t worker) const {
    const ContactSlot shown = shown_slot(worker);
    if (shown == kContactFolded) [[unlikely]]
      return unfolded_copy(worker);
    return contact_at(shown < kContactSlots ? shown : 0);
  }
  [[nodiscard]] MarksRegister::Ref marks_of(std::size_t worker) const {
    return {marks[worker], port->agent_redo};
  }
  [[nodiscard]] Contact contact_at(ContactSlot place) const {
    return {sendings[place], arrivals[place], rarities[place], port->agent_redo, port->worker_redo};
  }
  [[nodiscard]] ConfirmedRuns::List confirmed_ahead(WorkerId sender, Mark after, Mark last) const {
    if (confirmed_runs == nullptr) return {};
    return confirmed_runs->within(sender, after, last);
  }
  // Starts loading what the owner has read from that worker.
  void expect_readings(std::size_t worker) const {
    const ContactSlot place = slot(worker);
    prefetch(&arrivals[place].read);
    prefetch(&rarities[place].read_earlier);
  }
  [[nodiscard]] Register<Stamp>::Ref learnt(std::size_t worker) const {
    return {groups[worker / kBlockCells].learnt[worker % kBlockCells], port->worker_redo};
  }
  [[nodiscard]] std::atomic<std::uint16_t>& addressed(std::size_t worker) const {
    return peers(worker).addressed[worker % kBlockCells];
  }
  [[nodiscard]] Register<Mark>::Ref reported(std::size_t receiver) const {
    return {peers(receiver).reported[receiver % kBlockCells], port->worker_redo};
  }
  [[nodiscard]] Register<Hold>::Ref hold(std::size_t subject) const {
    return {groups[subject / kBlockCells].holds[subject % kBlockCells], port->worker_redo};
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
    port->refused_groups =
        std::max<std::uint32_t>(port->refused_groups, receiver / kBlockCells + 1);
    if (port->refused_since.load() == 0) port->refused_since.store(now);
    peers(receiver).refused.fetch_or(bit_of(receiver));
  }
  // Reading the outcomes frees every channel at once.
  void clear_refused() const {
    if (port->refused_since.load() == 0) return;
    for (std::size_t group = 0; group < port->refused_groups; ++group)
      peers(group * kBlockCells).refused.store(0);
    port->refused_since.store(0);
  }
  [[nodiscard]] bool is_refused(std::size_t receiver) const {
    return (peers(receiver).refused.load() & bit_of(receiver)) != 0;
  }
  [[nodiscard]] OutcomePages outcomes(Traffic traffic) const {
    const std::size_t pages = tables.size() / 2 / OutcomePages::kPageBytes;
    if (traffic == Traffic::sent) return {tables.data(), port->fates_logged, pages};
    return {tables.data() + tables.size() / 2, port->gaps_logged, pages};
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
    return std::clamp<std::uint32_t>(port->send_ring.load(), 1, geometry.send_blocks);
  }
  // No block from here on holds a message.
  [[nodiscard]] std::uint32_t send_extent() const {
    return std::min(port->send_extent.load(), geometry.send_blocks);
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

  Geometry geometry;  // Of the port.
  Track track;
  MailboxHeader* header;
  PortHeader* port;
  std::span<LoggedFailure> failures;  // Worker.
  ConfirmedRuns* confirmed_runs;      // Worker. It may be null.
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
  // Worker, which allocates them as it needs them. The agent never reads them.
  std::span<UnsettledRegister> unsettled;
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
    return peers(worker).slots[worker % kBlockCells].load(std::memory_order_acquire);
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
  // Within a port.
  static constexpr std::size_t contacts_offset(const Geometry& geometry) {
    const std::size_t bytes = sizeof(PortHeader) + geometry.confirmed_runs_bytes() +
                              geometry.gap_places * sizeof(FateRange) +
                              std::size_t{geometry.send_blocks} * (16 + kSendBlockBytes) +
                              geometry.inbox_bytes + geometry.overflow_bytes +
                              2 * geometry.state.area_bytes();
    return (bytes + 63) / 64 * 64;
  }
  static constexpr std::size_t port_offset(const Geometry& layout, std::size_t index) {
    const std::size_t first = sizeof(MailboxHeader) + layout.failure_places * sizeof(LoggedFailure);
    if (index == 0) return first;
    const std::size_t side = side_memory(layout, kMaxWorkers, layout.side().contact_slots);
    return first + contacts_offset(layout) + layout.contact_slots * kContactBytes +
           (index - 1) * ((side + 63) / 64 * 64) +
           index * kUnsettledPlaces * sizeof(UnsettledRegister);
  }

  std::byte* peers_;
  std::size_t peers_stride_ = sizeof(IdGroup);
};

}  // namespace hearsay
