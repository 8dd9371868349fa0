// What a mailbox holds about each other worker: a contact for one that it has exchanged messages
// with, and a few notes for every worker id.
#pragma once

#include <hearsay/worker.hpp>

#include "fleet/fleet.hpp"
#include "ipc/drops.hpp"
#include "ipc/register.hpp"
#include "ipc/remembered.hpp"
#include "ipc/state.hpp"

namespace hearsay {

// Names one queue of a receiver, which may outlive its reader. Drawn from the same numbers as
// incarnations. A message is bound to one when it leaves, and any other refuses it.
using Binding = std::uint64_t;

inline constexpr std::uint16_t kOutcomeRuns = 8;

// settled <= left and accepted <= left.
struct SendState {
  Mark settled;   // Every message up to here has its outcome.
  Mark accepted;  // The receiver has queued, or the sender has given up, all up to here.
  Mark left;      // Nothing after this can be in any queue.
  Binding binding = 0;
  MachineId machine = 0;  // Where `binding` lives.
  // How many runs of outcomes the channel has had, going on at `kOutcomeRuns` when it wraps. With
  // none, all that is settled was delivered.
  std::uint16_t runs : 14 = 0;
  // A message expired before it was accepted, and nothing has brought its knowledge since.
  std::uint16_t owes_row : 1 = 0;
  // So many more runs wait for room in the ring that the worker must send no more for now.
  std::uint16_t is_far_behind : 1 = 0;

  // The receiver has queued that message, and so knows all that the earlier ones would have taught.
  void note_queued(Mark mark) {
    if (mark <= accepted) return;
    accepted = mark;
    owes_row = 0;
  }
};

// A ring, published by `SendState::runs`. The messages after a mark share a fate, up to the next
// mark or else `SendState::settled`.
struct OutcomeRuns {
  std::array<Mark, kOutcomeRuns> after;
  std::array<Fate, kOutcomeRuns> fates;
};

struct Accepted {
  Binding binding = 0;
  Mark mark;
  std::uint64_t letters = 0;  // That the channel has ever queued here.
  // How many of the last were queued under this binding, and came from this owner of the sender's
  // column. Neither wraps.
  std::uint32_t of_binding = 0;
  std::uint32_t of_owner = 0;
};

struct Reading {
  Incarnation reader = 0;
  Mark mark;
  std::uint64_t event = 0;
  std::uint64_t send_count = 0;
  std::uint32_t ordinal = 0;
  std::uint32_t reuses = 0;  // Of the sender. It matters only while anything is unsettled.
  // The reader has had no message of `mark.incarnation` up to this number.
  std::uint64_t began_after = 0;
};

// Who has read a channel's messages. A request that was confirmed waits only for that incarnation.
struct Readership {
  Incarnation last = 0;
  Mark through;                   // No later one has read a message up to here,
  std::uint64_t began_after = 0;  // and only earlier ones, up to this number.

  static Readership of(const Reading& read) { return {read.reader, read.mark, read.began_after}; }

  // Takes in other word, which may be older.
  void merge(Readership other) {
    if (std::pair(other.through, other.last) > std::pair(through, last)) std::swap(*this, other);
    if (other.through.incarnation != through.incarnation || other.last > last) return;
    began_after =
        std::max(began_after, other.last < last ? other.through.number : other.began_after);
  }
  // The last that can have read the message, or 0 if this does not say.
  [[nodiscard]] Incarnation last_of(Mark message) const {
    if (last == 0 || message > through || message.incarnation != through.incarnation) return 0;
    return message.number <= began_after ? last - 1 : last;
  }
};

// For the next agent: since when a channel's messages have been timing out. Zero if they are not.
struct StuckNote {
  static constexpr Time kUnit = 16 * kMillisecond;
  static constexpr Time kPeriod = kUnit << 29;

  std::uint32_t is_stuck : 1;
  std::uint32_t awaits_answer : 1;  // Only its receiver can say that it no longer is.
  std::uint32_t is_outgrown : 1;
  std::uint32_t units : 29;  // An instant, modulo the period.

  // Never too early.
  [[nodiscard]] Time since(Time now) const {
    const Time age = ((now - Time{units} * kUnit) % kPeriod + kPeriod) % kPeriod;
    return std::min(now - age + kUnit, now);
  }
};

// What a reader has yet to settle of a retired sender, once their contact has moved on.
struct UnsettledRange {
  Incarnation reader = 0;  // 0 if the place is free.
  Mark after;
  Mark last;
  WorkerId sender = 0;  // Its public id.
};
using UnsettledRegister =
    Register<UnsettledRange, offsetof(UnsettledRange, sender) + sizeof(WorkerId)>;
inline constexpr std::size_t kUnsettledPlaces = 4096;

// The last reading of one of the sender's earlier incarnations.
struct EarlierReading {
  Incarnation reader = 0;
  Remembered of;
  std::uint64_t event = 0;
  std::uint64_t send_count = 0;
};

using SendRegister = Register<SendState, offsetof(SendState, machine) + 4>;
using ReadingRegister = Register<Reading>;
using UnloggedRegister = Register<Unlogged, offsetof(Unlogged, count) + sizeof(Unlogged::count)>;
using PlaceRegister = Register<Place, offsetof(Place, ordinal) + sizeof(Place::ordinal)>;

// A contact has both channels with one other worker. Its three parts lie in three arrays, so that
// those which every message touches share few pages: in a virtual machine, a miss in the TLB costs
// more than one in the cache. A compact mailbox has one array, which wastes fewer ends of pages.
struct alignas(64) SendRecord {
  SendRegister send;  // Agent.
};
struct alignas(64) ArrivalRecord {
  Register<Accepted> accepted;       // Agent.
  Register<Mark> confirmed;          // Worker.
  alignas(64) ReadingRegister read;  // Worker; stored before `receive` returns.
};
// Each track needs one of these. The first is the largest.
union TrackNote {
  TrackNote() : read_earliest() {}

  Register<EarlierReading> read_earliest;  // Worker.
  Register<Readership> readers;            // Agent: of the urgent messages that were sent.
  Register<Time> reply_waited_at;          // Agent: when one last lacked room in this queue.
};
// Needed only after a restart, a failure or a drop, or for requests.
struct alignas(64) RareRecord {
  Register<EarlierReading> read_earlier;  // Worker.
  TrackNote of_track;
  PlaceRegister voided;          // Agent: no letter up to here may be handed over any more.
  PlaceRegister skipped;         // Worker: the last letter that it skipped or rejected.
  UnloggedRegister unlogged;     // Worker.
  Register<Mark> forgotten;      // Agent: gaps up to here may have left its table.
  std::atomic<StuckNote> stuck;  // Agent.
  OutcomeRuns runs;              // Agent.
};
inline constexpr std::size_t kContactBytes =
    sizeof(SendRecord) + sizeof(ArrivalRecord) + sizeof(RareRecord);
static_assert(sizeof(SendRecord) == 64 && sizeof(ArrivalRecord) == 128 && kContactBytes == 512);

// One of those parts of every contact, by slot.
template <class Part>
class ContactParts {
 public:
  // `before` is the size of the earlier parts. Without `apart`, each contact's parts lie together.
  ContactParts(std::byte* contacts, std::size_t slots, std::size_t before, bool apart)
      : first_(contacts + (apart ? slots * before : before)),
        stride_(apart ? sizeof(Part) : kContactBytes) {}

  Part& operator[](std::size_t slot) const {
    return *reinterpret_cast<Part*>(first_ + slot * stride_);
  }

 private:
  std::byte* first_;
  std::size_t stride_;
};

// The agent gives a worker id a place among the contacts at their first message. Place 0 stands for
// none, and stays empty.
using ContactSlot = std::uint16_t;
inline constexpr std::size_t kContactSlots = 32768 + 1;
// For so many workers that are not retired, and some that have just been.
constexpr std::size_t contacts_for(std::size_t members) { return members + members / 16 + 64; }
// The worker is retired, and its place was taken back. Nothing can be said of its channels.
inline constexpr ContactSlot kContactForgotten = 0xffff;
// Its place was taken back while both channels were at rest, and its `ContactMarks` remain.
inline constexpr ContactSlot kContactFolded = 0xfffe;

// A contact's registers, each with its writer's `Redo`.
struct Contact {
  struct Drops {
    PlaceRegister::Ref voided;
    PlaceRegister::Ref skipped;
    UnloggedRegister::Ref unlogged;
    Register<Mark>::Ref forgotten;

    [[nodiscard]] Mark last() const { return std::max(voided.load().mark, skipped.load().mark); }
  };

  struct EarlierReadings {
    Register<EarlierReading>::Ref last;
    Register<EarlierReading>::Ref before_last;

    // The later first. The urgent track has room for one, which says if any before it was dropped.
    [[nodiscard]] std::array<EarlierReading, 2> load(Track track) const {
      EarlierReading later = last.load();
      if (track == Track::ordinary) return {later, before_last.load()};
      if (later.of.incarnation == 0) return {later};
      const EarlierReading dropped{later.reader, {0, std::exchange(later.of.dropped_from, 0)}};
      return {later, dropped};
    }
    void store(Track track, const Reading& reading, const LastingLives& lasting) const {
      const auto own = [&](const EarlierReading& one) {
        return one.reader == reading.reader ? one : EarlierReading{};
      };
      Remembered of{reading.mark.incarnation};
      if (track == Track::ordinary) {
        std::array kept{own(last.live()), own(before_last.live())};
        if (kept[0].of.incarnation != of.incarnation) make_way(kept, lasting);
        before_last.store(kept[1]);
      } else if (const Remembered old = own(last.live()).of; old.is_used()) {
        of.dropped_from = old.incarnation != of.incarnation ? 1 : old.dropped_from;
      }
      last.store({reading.reader, of, reading.event, reading.send_count});
    }
  };

  Contact(SendRecord& sending, ArrivalRecord& arrivals, RareRecord& rare, Redo& agent, Redo& worker)
      : send(sending.send, agent),
        runs(rare.runs),
        accepted(arrivals.accepted, agent),
        confirmed(arrivals.confirmed, worker),
        read(arrivals.read, worker),
        read_earlier{{rare.read_earlier, worker}, {rare.of_track.read_earliest, worker}},
        readers(rare.of_track.readers, agent),
        reply_waited_at(rare.of_track.reply_waited_at, agent),
        stuck(rare.stuck),
        drops{{rare.voided, agent},
              {rare.skipped, worker},
              {rare.unlogged, worker},
              {rare.forgotten, agent}} {}

  SendRegister::Ref send;
  OutcomeRuns& runs;
  Register<Accepted>::Ref accepted;
  Register<Mark>::Ref confirmed;
  ReadingRegister::Ref read;
  EarlierReadings read_earlier;
  Register<Readership>::Ref readers;
  Register<Time>::Ref reply_waited_at;
  std::atomic<StuckNote>& stuck;
  Drops drops;
};

// All that a contact at rest must keep: every message that was sent has its outcome, and the worker
// is done with every one that came. Of failures it keeps only how far they reach, so any that their
// sender has yet to learn of become `unknown`.
struct ContactMarks {
  Mark settled;
  Binding sent_to = 0;
  Binding binding = 0;
  Mark accepted;
  Incarnation reader = 0;  // These three are of the last reading, if that is of the same sender.
  std::uint64_t event = 0;
  std::uint64_t send_count = 0;
  std::uint32_t letters = 0;
  std::uint32_t since_failure : 28 = 0;  // The messages up to `accepted` that were delivered.
  std::uint32_t has_failed : 1 = 0;
  std::uint32_t is_blurred : 1 = 0;     // The worker had failures to read.
  std::uint32_t lacks_earlier : 1 = 0;  // `reader` had read from an earlier sender too.
  std::uint32_t owes_row : 1 = 0;       // As in `SendState`.

  // `reported` is how far the worker has read its outcomes.
  static ContactMarks of(const Contact& contact, Mark reported) {
    const SendState sent = contact.send.live();
    const Accepted taken = contact.accepted.live();
    const Reading read = contact.read.load();
    ContactMarks marks{sent.settled, sent.binding, taken.binding, taken.mark, read.reader};
    if (read.mark.incarnation == taken.mark.incarnation) {
      marks.event = read.event;
      marks.send_count = read.send_count;
    }
    marks.letters = static_cast<std::uint32_t>(taken.letters);
    const Mark failed = contact.confirmed.load() < taken.mark ? taken.mark : contact.drops.last();
    marks.has_failed = failed != Mark{};
    const Mark from = std::clamp(failed, Mark{taken.mark.incarnation, 0}, taken.mark);
    marks.since_failure = std::min<std::uint64_t>(taken.mark.number - from.number, (1U << 28) - 1);
    marks.owes_row = sent.owes_row;
    const unsigned newest = (sent.runs - 1U) % kOutcomeRuns;
    marks.is_blurred =
        sent.runs != 0 && sent.settled > reported &&
        (contact.runs.fates[newest] != Fate::delivered || contact.runs.after[newest] > reported);
    marks.lacks_earlier =
        read.reader != 0 && (read.mark.incarnation != taken.mark.incarnation ||
                             contact.read_earlier.last.load().reader == read.reader);
    return marks;
  }

  // The contact must be empty.
  void unfold(const Contact& contact) const {
    SendState sent{settled, settled, settled, sent_to};
    sent.runs = is_blurred;
    sent.owes_row = owes_row;
    contact.send.store(sent);
    if (is_blurred != 0) contact.runs.fates[0] = Fate::unknown;
    contact.accepted.store({binding, accepted, letters});
    contact.confirmed.store(accepted);
    contact.read.store({reader, accepted, event, send_count, letters});
    if (lacks_earlier != 0) contact.read_earlier.last.store({reader, {.dropped_from = 1}});
    if (has_failed == 0) return;
    const Mark failed{accepted.incarnation, accepted.number - since_failure};
    contact.drops.voided.store({failed, letters - since_failure});
    contact.drops.forgotten.store(failed);
  }
};
using MarksRegister = Register<ContactMarks>;
static_assert(sizeof(MarksRegister) == 84);

struct RowBlock {
  Lows lows;
  Highs highs;
};

// What one port has about 64 worker ids. The worker writes its notes without waiting for the agent,
// so they cannot be part of a contact.
struct PeerGroup {
  std::array<std::atomic<ContactSlot>, kBlockCells> slots;  // Agent.
  // Worker: outcomes up to here were read or logged.
  std::array<Register<Mark>, kBlockCells> reported;
  // Worker: the reuses of the receiver that the messages after `reported` were sent to.
  std::array<std::atomic<std::uint16_t>, kBlockCells> addressed;
  std::atomic<std::uint64_t> refused;  // Worker: a bit for each id. See `refused_since`.
};

// What the worker as a whole has about them.
struct IdGroup {
  Latch<RowBlock> row;  // Agent. Lows rise in place; a change of highs switches copies.
  PeerGroup ordinary;
  // Worker: from its queries. See also `row_frozen`.
  std::array<Register<Stamp>, kBlockCells> learnt;
  std::array<Register<Hold>, kBlockCells> holds;  // Worker.
  // Worker: a bit for each id. See the header's `learnt` and `state.held`.
  std::atomic<std::uint64_t> newly_learnt;
  std::atomic<std::uint64_t> newly_held;
};

}  // namespace hearsay
