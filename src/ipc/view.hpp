// What a machine knows about the fleet. The agent writes it; workers and observers map it
// read-only and answer their queries from it. It survives a restart of the agent.
//
//   | header | matrix arena | earlier generations | superseded | absences | groups of columns ... |
#pragma once

#include <vector>

#include "base/metrics.hpp"
#include "ipc/asks.hpp"
#include "ipc/dealings.hpp"
#include "ipc/evidence.hpp"
#include "ipc/health_records.hpp"
#include "ipc/life.hpp"
#include "ipc/mailbox.hpp"
#include "ipc/owner.hpp"
#include "ipc/page_budget.hpp"
#include "ipc/standings.hpp"
#include "ipc/wakefulness.hpp"

namespace hearsay {

inline constexpr std::uint64_t kViewFamily = 0x0057'4556'5953'5248;  // "HRSYVEW"
inline constexpr std::uint64_t kViewMagic = kViewFamily | (std::uint64_t{'7'} << 56);

inline Duration age_of(Time then, Time now) {
  return is_unknown(then) ? kUnknownAge : Duration(std::max<Time>(0, now - then));
}

// One agent process. `epoch` was reserved when the shared memory was made, `copy` is random and
// tells clones apart, and `run` counts the agents that have used this shared memory.
struct Identity {
  std::uint64_t epoch = 0;
  std::uint64_t run = 0;
  std::uint64_t copy = 0;
  friend constexpr auto operator<=>(const Identity&, const Identity&) = default;
};

// One block of a row in the arena. Unknown cells are masked, not zeroed, so that rows which differ
// only in whom they have heard of share their highs. A block draws on two sets of highs, so that
// rows which differ in whose restarts they have heard of share them too.
struct MatrixBlock {
  std::array<std::uint16_t, kBlockCells> lows;
  std::uint64_t known;
  std::uint64_t from_second;  // The known cells whose highs are in the second set.
  std::array<std::uint32_t, 2> highs_offsets;
};

// Where a worker's row is in the arena. Its blocks, and the highs of their known cells, do not
// change while any entry points at them.
struct RowEntry {
  Incarnation incarnation = 0;
  std::uint64_t own_event = 0;  // Kept apart, so that it does not stop workers from sharing a row.
  std::uint32_t offset = 0;
  std::uint32_t blocks = 0;
  Time as_of = kLongAgo;  // The row has all that the worker knew then.
};

// The part of a worker's entry that most queries read. Its times are as of its machine's last roll,
// so read them through `View`, which adds what the beats since then have said.
struct Vitals {
  static constexpr Time kQuietUnit = 5 * kMillisecond;

  std::atomic<Incarnation> running;  // 0 unless that is its phase.
  std::atomic<Time> alive_at;
  std::atomic<Time> machine_heard_at;
  std::atomic<std::uint32_t> unread;
  std::atomic<MachineId> machine;
  std::atomic<std::uint8_t> quiet;
  std::atomic<std::uint8_t> steady;
};
static_assert(sizeof(Vitals) == 32);

// The rest of those times, which only questions about state read.
struct HeardBounds {
  std::atomic<Time> after;
  std::atomic<Time> before;
};

// The part of a `Life` that seldom changes.
struct LifeRecord {
  Incarnation incarnation = 0;
  Binding binding = 0;
  std::uint64_t machine_epoch = 0;
  std::uint32_t restarts = 0;
  MachineId machine = 0;
  Phase phase = Phase::never_started;
  bool awaits_successor = false;
  Time last_end_at = kLongAgo;  // When this machine last heard that an incarnation had ended.
  Moves stay = 0;

  [[nodiscard]] bool takes_messages() const { return phase == Phase::running || awaits_successor; }
};

// Where the fleet puts a worker, and when this machine learnt that.
struct Home {
  std::int64_t since_ms : 48;  // 0 for none, and unknown if it was so when this machine booted.
  std::uint64_t machine : 16;

  [[nodiscard]] Time since() const { return Time{since_ms} * kMillisecond; }
};

struct Column {
  Latch<LifeRecord> life;
  std::array<std::atomic<Home>, 3> homes;  // Of its present owner, the latest first.
  Seqlock<LastingLives> lasting;
  // Or 0. Only the running boot of its home can draw this, and had not by its latest beat.
  std::atomic<Incarnation> awaited_start;
};

// Like parts lie together, so that a pass over one touches few lines and pages.
struct ColumnGroup {
  alignas(64) std::array<Vitals, kBlockCells> vitals;
  std::array<HeardBounds, kBlockCells> heard;
  std::array<std::atomic<std::uint16_t>, kBlockCells> heard_reuses;  // Of the owner that was heard.
  std::array<Seqlock<Lead>, kBlockCells> leads;
  std::array<Latch<RowEntry>, kBlockCells> rows;
  std::array<Column, kBlockCells> columns;
  std::array<Seqlock<KeeperTable>, kBlockCells> keepers;
  std::array<Seqlock<HealthRecord>, kBlockCells> health;
  std::array<std::atomic<SetMark>, kBlockCells> set_marks;
  std::array<SharedColumnOwner, kBlockCells> owners;
  std::array<Seqlock<StoredStandings>, kBlockCells> standings;
};

// Only agents touch these. Each is allocated when it is first written, and counts among an agent's
// own tables.
using SupersededBlock = std::array<Seqlock<SupersededPlaces>, kBlockCells>;
enum class BlockUse : std::uint8_t { unwritten, in_use, found_no_room };
inline constexpr std::size_t kSupersededBytes = blocks_for(kMaxWorkers) * sizeof(SupersededBlock);
// Likewise, what a witness has counted of the absence of workers and machines: see `Janitor`.
inline constexpr std::size_t kAbsenceBytes = 4 << 20;
// Their end, which not even the largest fleet's counts reach, holds a `WaitBoard` for all to read.
inline constexpr std::size_t kWaitBoardBytes = 16 << 10;

// A queue is `kept` from the end of one reader until the next, or until its grace has run out.
enum class QueuePhase : std::uint8_t { ended, read, kept };

struct QueueRecord {
  Time left_at = 0;  // These two are set when it is kept.
  Time grace = 0;
  Time idle_since = 0;  // When the last reader left that was not idle.
  QueuePhase phase = QueuePhase::ended;
  bool had_letters = false;       // When its last reader started.
  std::uint8_t idle_readers = 0;  // In a row: they found letters, and took none.
};

// The agent's record of a worker of this machine.
struct Permit {
  std::uint64_t request = 0;  // The `MailboxHeader::request` that this answers.
  Incarnation incarnation = 0;
  Binding binding = 0;        // Of its queue: the number of that queue's first reader.
  Binding first_binding = 0;  // The mailbox remembers nothing from before this.
  QueueRecord queue = {};
  std::uint32_t restarts = 0;
  StoredWorker worker = 0;
  Phase phase = Phase::never_started;
  bool hosted = false;       // The mailbox exists, and the fleet file puts the worker here.
  bool is_held = false;      // It has moved here, but may still be open on `held_by`.
  bool is_disputed = false;  // The file of `disputed_by` has a later move, so it may not start.
  MachineId held_by = 0;
  MachineId disputed_by = 0;
  Moves moves = 0;  // For any incarnation that it draws. If not `hosted`, the most known.
  Moves stay = 0;   // Those for which it drew `incarnation`.
  CrashRecord crashes;
};
inline constexpr std::size_t kMaxResidents = 1024;
// As `Permit::worker`: the place is free, since its worker has left.
inline constexpr WorkerId kVacantPermit = 0xffff;

inline constexpr Time kAgentOverdue = 250 * kMillisecond;

struct Pulse {
  Time beat = 0;  // Every 25 ms while the agent runs.
  // Set while the agent catches up after a gap: silence is then judged as of this moment.
  Time listened_until = 0;
  std::uint32_t machines_heard = 0;
  std::uint32_t machines = 0;
  std::int32_t pid = 0;
  AgentState state = AgentState::stopped;
  bool hears_most = false;       // Enough of them to outweigh the rest, and not only just.
  bool hears_any = false;        // Another machine, likewise.
  bool has_later_doubt = false;  // A later release has a reason for doubt that this one lacks.

  [[nodiscard]] Time as_of(Time now) const {
    return listened_until != 0 ? listened_until : std::min(now, beat + kAgentOverdue);
  }
  // Whether the agent is listening, and is not cut off alone. If so, `as_of(now)` is `now`.
  [[nodiscard]] bool is_reliable_in_view(Time now) const {
    return state != AgentState::stopped && now - beat < kAgentOverdue && listened_until == 0 &&
           (hears_most || hears_any) && !has_later_doubt;
  }
  // Whether this machine has no troubles of its own.
  [[nodiscard]] bool is_reliable(Time now) const {
    return is_reliable_in_view(now) && state == AgentState::running && hears_most;
  }
  [[nodiscard]] Doubt doubt(Time now) const {
    if (state != AgentState::running || now - beat >= kAgentOverdue || listened_until != 0)
      return Doubt::own_agent;
    if (!hears_most) return Doubt::minority;
    return has_later_doubt ? Doubt::awaited : Doubt::none;
  }
};

struct ChangeEntry {
  std::uint64_t index = 0;
  Incarnation incarnation = 0;
  Time at = 0;
  WorkerId worker = 0;  // Its public id.
  Change::Kind kind = Change::Kind::missed;
  Cause cause = Cause::none;
};
inline constexpr std::size_t kChangeRing = 4096;

template <class T, std::size_t Capacity>
struct FixedList {
  std::uint64_t count;
  std::array<T, Capacity> items;

  void push(const T& item) {
    if (count < Capacity) items[count++] = item;
  }
  [[nodiscard]] std::span<const T> span() const {
    return {items.data(), std::min<std::size_t>(count, Capacity)};
  }
};

inline constexpr std::size_t kMetricPlaces = 128;

struct StatusBoard {
  Metrics metrics;
  std::array<std::byte, kMetricPlaces * sizeof(std::uint64_t) - sizeof(Metrics)> later_metrics;
  FixedList<MachineId, 64> waiting_for;
  FixedList<LinkStatus, 128> links;
  FixedList<StuckChannel, 64> stuck;
  FixedList<StuckTotal, kObstacles> stuck_totals;
  FixedList<QueueStatus, kMaxResidents> queues;
  FixedList<MachineStatus, kMaxMachines> machines;
  FixedList<FedBacklog, 256> fed_backlogs;
  FixedList<char, 32> version;
};

// Serial numbers, the part of an incarnation below its worker's moves, from `first` up to `end`.
struct SerialRange {
  std::uint64_t first = 0;
  std::uint64_t renew_at = 0;  // Once a worker has drawn this, the agent reserves another range.
  std::uint64_t end = 0;
};

struct Tenure {
  Identity identity;
  SerialRange range;  // The newest that was reserved. Workers draw incarnations from it.
};

// This machine has all that another had to say of each topic by these times. 0 if it has nothing.
struct FeedTimes {
  std::atomic<Time> keepers;
};
// A feed that is this old is behind.
inline constexpr Time kFeedBehind = kSecond;
// No reliable answer names a keeper by a feed that is this old.
inline constexpr Time kFeedFarBehind = 2 * kSecond;

// A neighbour's system clock minus this machine's clock was between these two, at that time.
struct ClockOffset {
  std::uint64_t copy = 0;  // Of the neighbour's identity, which is new at each boot.
  Time least = 0;
  Time most = 0;
  Time at = 0;
  Time wall_lead = 0;  // Its wall clock minus its system clock, as it last said.
  MachineId machine = 0;
  bool is_known = false;
};
// A prime, since the ids of neighbours in a grid differ by multiples of its sides.
inline constexpr std::size_t kKeptOffsets = 31;

// Only a neighbour's word shows that this machine's clock has stood still. Each sends one every
// 100 ms, and TCP repeats a lost one after 200.
struct ClockCheck {
  static constexpr Time kLasts = 300 * kMillisecond;

  std::atomic<Time> at;    // Of the last word. Stored after any time that it has made up.
  std::atomic<Time> beat;  // Stored before each pulse, except by an earlier release's agent.
};

// What the agents of this run folder have done with the fleet record. By it, the next one can tell
// whether its disk still has all that they answered for.
struct RecordInventory {
  std::uint64_t renewals = 0;  // The lives that have ended here, since a disk had not.
  std::uint64_t disk = 0;
  std::uint64_t writer = 0;  // Random, for each life.
  std::uint64_t writes = 0;  // The last of this life's that was synced.
  std::uint64_t entry = 0;   // The last that was in force, synced or not.
  std::uint64_t renewals_then = 0;
  std::uint64_t rested = 0;  // The highest `FleetRecord::rested` that was had or heard of.
  // The origin of the last record that was had, in which the mailboxes' moves are counted.
  std::uint64_t founding = 0;
  std::uint64_t has_founding = 0;
};

struct ViewHeader {
  static constexpr std::size_t kBytesForEachMachine =
      sizeof(MachineStatus) + sizeof(FeedTimes) + 3 * sizeof(Time) + 1;

  std::atomic<std::uint64_t> magic;  // Stored last, when the rest is ready.
  std::uint64_t fleet_id;
  std::uint64_t boot_id;
  std::uint64_t machine;
  Geometry geometry;
  Latch<Tenure> tenure;

  // Read on every call, and seldom written.
  alignas(64) std::atomic<std::uint32_t> columns;  // Rises after the files have grown.
  std::atomic<std::uint32_t> matrix_limit;         // The bytes of the arena that are allocated.
  std::atomic<std::uint32_t> groups_limit;  // What a worker may map of it and them; 0 for all.
  std::atomic<std::uint32_t> superseded;    // Another copy of the machine has won.
  std::atomic<Time> event_resolution;
  std::atomic<Time> clock_shift;  // Added to this machine's clock, it gives the fleet's.
  std::atomic<Time> silence_threshold;
  std::atomic<Time> delivery_timeout;
  std::atomic<std::uint64_t> fleet_digest;  // Stands for the names in force.
  // Every edit of the agent's fleet file up to this wall time is in force, or refused.
  std::atomic<Time> file_judged_at;
  // A bit for each worker that is in this machine's fleet file, and not retired.
  std::array<std::atomic<std::uint64_t>, blocks_for(kMaxWorkers)> members;
  std::array<std::atomic<std::uint64_t>, blocks_for(kMaxWorkers)> optional;  // Likewise.
  // A worker that is neither a member nor retired is one that only newer fleet files have.
  std::array<std::atomic<std::uint64_t>, blocks_for(kMaxWorkers)> retired;
  // Those that the rest of the fleet may have, and that this machine has found no room for.
  std::array<std::atomic<std::uint64_t>, blocks_for(kMaxWorkers)> left_out;
  // Workers may put a deadline off until the next multiple of this. 0 unless the machine is busy.
  std::atomic<Time> deadline_grain;
  // For how long the system's clock has stood still, as other machines have shown. Every instant in
  // shared memory and on the wire is on the system's clock plus this.
  std::atomic<Time> hidden_time;
  // It may also have stood still for this long in all, before that moment, but only wall clocks say
  // so. The moment is 0 if none does.
  std::atomic<Time> unsure_time;
  std::atomic<Time> unsure_before;
  // Rises after `matrix_limit` is stored, and before what lies past that is released.
  std::atomic<std::uint32_t> arena_round;
  std::atomic<std::uint32_t> reuses_ids;  // Otherwise every `ColumnOwner` is zero.
  Time namespace_offset;            // What the agent's time namespace adds to the system's clock.
  std::atomic<Time> deadline_lead;  // Those of `deadline_grain` are on a clock this far ahead.

  alignas(64) Latch<Pulse> pulse;
  std::atomic<std::uint64_t> changes_written;
  std::atomic<std::uint32_t> residents;
  std::array<Latch<Permit>, kMaxResidents> permits;
  std::array<Latch<ChangeEntry>, kChangeRing> changes;
  Seqlock<StatusBoard> status;
  IncidentRing incidents;
  alignas(64) std::atomic<std::uint32_t> machines_behind;  // In answers, with a feed that is.
  // A bit for each topic whose feeds may have told of workers that this machine had no room for.
  std::atomic<std::uint8_t> feeds_cut_short;
  // By clerk. Its canvasses reached every machine that counts here, if their cover is this or a
  // later one. 0 if none did.
  std::array<std::atomic<Time>, kMaxMachines> covers_from;
  std::atomic<Time> returned_at;  // When a worker last came back from silence.
  std::array<Seqlock<ExactCanvass>, 8> exact_canvasses;  // The latest, in turn.
  std::array<FeedTimes, kMaxMachines> feeds;
  // By machine: its workers' entries still held then. Stored after the entries of a new roll.
  std::array<std::atomic<Time>, kMaxMachines> beats;
  // How old even the promptest bulletin would look by the way that each machine's latest came, in
  // `kTransitUnit`.
  std::array<std::atomic<std::uint8_t>, kMaxMachines> least_transits;
  Latch<Wakefulness> served;  // Of all the agents that this memory has had.
  Dealings dealings;
  std::array<Latch<ClockOffset>, kKeptOffsets> offsets;  // For the next agent.
  Latch<RecordInventory> record;                         // For the next agent.
  std::array<BlockUse, blocks_for(kMaxWorkers)> superseded_blocks;
  std::atomic<std::uint32_t> absence_bytes;   // Those that are valid.
  std::uint32_t absence_room;                 // Those that are allocated.
  std::atomic<std::uint64_t> has_wait_board;  // It is allocated.
  ClockCheck clock_check;
  SharedBits<kMaxMachines> refusing_logs;  // Their disks, by each one's own last word.
  std::atomic<Time> evidence_until;
  // Stored before each pulse, except by an earlier release's agent.
  std::atomic<Time> evidence_beat;
  // The last pulse whose `has_later_doubt` is only for workers that do not know of `Evidence`.
  std::atomic<Time> evidence_doubt_beat;
  // The part of `hidden_time` that a neighbour's clock has proven: see `HiddenPauses`.
  std::atomic<Time> proven_time;
  std::atomic<Time> outnumbered_at;  // The last pulse that did not hear most, or 0.

  std::array<std::uint64_t, 375> spare;  // For later releases.
};

// Finds the parts of a mapped view, whose header must be ready.
class View {
 public:
  explicit View(std::byte* base)
      : header(reinterpret_cast<ViewHeader*>(base)),
        arena(base + sizeof(ViewHeader)),
        earlier(reinterpret_cast<EarlierPlace*>(arena + header->geometry.matrix_bytes)),
        superseded(reinterpret_cast<SupersededBlock*>(earlier + earlier_places(kMaxWorkers))),
        absences(reinterpret_cast<std::byte*>(superseded + blocks_for(kMaxWorkers))),
        groups(reinterpret_cast<ColumnGroup*>(absences + kAbsenceBytes)) {}

  // The file's size.
  static constexpr std::size_t bytes(const Geometry& geometry, std::size_t column_count) {
    return memory(geometry, column_count) + kSupersededBytes + kAbsenceBytes +
           (earlier_places(kMaxWorkers) - earlier_places(column_count)) * sizeof(EarlierPlace);
  }
  // What is allocated of it, but for `superseded` and `absences`.
  static constexpr std::size_t memory(const Geometry& geometry, std::size_t column_count) {
    return sizeof(ViewHeader) + geometry.matrix_bytes +
           earlier_places(column_count) * sizeof(EarlierPlace) +
           blocks_for(column_count) * sizeof(ColumnGroup);
  }

  // Resident beyond `ViewHeader::groups_limit`: the header, and a few pages that references which
  // were taken before an unmapping bring back.
  static constexpr std::size_t kUnlimitedBytes = sizeof(ViewHeader) + 4 * PageBudget::kWindowBytes;

  // The most of it that is resident in a worker, with that `ViewHeader::groups_limit`.
  static constexpr std::size_t worker_bytes(const Geometry& geometry, std::size_t column_count,
                                            std::size_t groups_limit) {
    const std::size_t limited = kUnlimitedBytes + groups_limit;
    return std::min(memory(geometry, column_count), groups_limit == 0 ? SIZE_MAX : limited);
  }

  // The same for a reader that keeps within `limit` by means of `pages`. A limit of 0 is none.
  [[nodiscard]] View within(PageBudget* pages, std::size_t limit) const {
    View limited = *this;
    limited.budget = limit != 0 ? pages : nullptr;
    if (limited.budget != nullptr) pages->set_limit(limit);
    return limited;
  }
  // For a worker, whose agent sets the limit.
  [[nodiscard]] View within(PageBudget* pages) const {
    return within(pages, header->groups_limit.load(std::memory_order_relaxed));
  }

  // An instant of the system's clock, on the one that the view and the mailboxes keep.
  [[nodiscard]] Time time_at(Time instant) const {
    return instant == kEndOfTime ? instant
                                 : instant + header->hidden_time.load(std::memory_order_relaxed);
  }
  // For how long a pause could have gone unnoticed, once that is more than usual. Otherwise 0, as
  // on a fleet's only machine.
  [[nodiscard]] Time unchecked_for(Time now) const {
    const Time span = now - header->clock_check.at.load(std::memory_order_acquire);
    if (span < ClockCheck::kLasts) return 0;
    const Pulse pulse = header->pulse.load();
    return pulse.machines > 1 && pulse.beat <= header->clock_check.beat.load() ? span : 0;
  }
  // For a reader that weighs the evidence itself.
  [[nodiscard]] Pulse pulse() const {
    Pulse pulse = header->pulse.load();
    pulse.has_later_doubt &= header->evidence_doubt_beat.load() != pulse.beat;
    return pulse;
  }
  // Read it after that pulse, and before the workers.
  [[nodiscard]] Evidence evidence(const Pulse& pulse) const {
    return header->evidence_beat.load() >= pulse.beat ? Evidence{header->evidence_until.load()}
                                                      : Evidence{};
  }
  // Whether a pause that was not counted may have followed that instant.
  [[nodiscard]] bool is_unsure(Time instant) const {
    const Time before = header->unsure_before.load(std::memory_order_acquire);
    return before != 0 && instant <= before;
  }
  // The instant, put back by the most that such pauses can have lasted.
  [[nodiscard]] Time earliest(Time instant) const {
    return is_unsure(instant) ? instant - header->unsure_time.load() : instant;
  }
  // The instant, or an unknown one if such a pause may have followed it.
  [[nodiscard]] Time if_sure(Time instant) const { return is_unsure(instant) ? kLongAgo : instant; }
  // The same for a worker's last sign of life. An unknown one would excuse an optional worker.
  [[nodiscard]] Time sign_if_sure(std::size_t worker, Time alive_at) const {
    return is_optional(worker) ? earliest(alive_at) : if_sure(alive_at);
  }
  [[nodiscard]] std::size_t column_count() const {
    return std::min(header->columns.load(std::memory_order_acquire), mapped_columns);
  }

  [[nodiscard]] std::span<std::byte> spare_arena() const {
    return std::span(arena, header->geometry.matrix_bytes).subspan(header->matrix_limit.load());
  }

  [[nodiscard]] Vitals& vitals(std::size_t worker) const {
    return visit(groups[worker / kBlockCells].vitals[worker % kBlockCells]);
  }
  [[nodiscard]] HeardBounds& heard(std::size_t worker) const {
    return visit(groups[worker / kBlockCells].heard[worker % kBlockCells]);
  }
  [[nodiscard]] std::atomic<std::uint16_t>& heard_reuses(std::size_t worker) const {
    return visit(groups[worker / kBlockCells].heard_reuses[worker % kBlockCells]);
  }
  // Whether `heard` is of a worker that the column had before. Read this first.
  [[nodiscard]] bool is_hearing_bygone(std::size_t worker) const {
    const std::uint16_t reuses = owner(worker).reuses;
    return reuses != 0 && heard_reuses(worker).load() < reuses;
  }
  [[nodiscard]] Latch<RowEntry>& row(std::size_t worker) const {
    return visit(groups[worker / kBlockCells].rows[worker % kBlockCells]);
  }
  [[nodiscard]] Seqlock<Lead>& lead(std::size_t subject) const {
    return visit(groups[subject / kBlockCells].leads[subject % kBlockCells]);
  }
  [[nodiscard]] Seqlock<StoredStandings>& stored_standings(std::size_t subject) const {
    return visit(groups[subject / kBlockCells].standings[subject % kBlockCells]);
  }
  // False if the agent died or stopped while it was changing them. Only the incarnation of a
  // generation that is not kept is set.
  bool read_standings(std::size_t subject, Standings& into) const {
    return stored_standings(subject).read([&](const StoredStandings& stored) {
      static_cast<StandingsHead&>(into) = stored.head;
      into.generations[0] = stored.newest;
      into.generations[1].incarnation = into.generations[2].incarnation = 0;
      for (std::size_t rank = 0; rank < stored.seats.size(); ++rank) {
        const std::size_t index = stored.seats[rank] - std::size_t{1};
        if (index >= earlier_seats(header->columns.load())) break;
        into.generations[rank + 1] = seat(index);
      }
    });
  }
  [[nodiscard]] Generation& seat(std::size_t index) const {
    return visit(earlier[index / EarlierPlace::kSeats].generations[index % EarlierPlace::kSeats]);
  }
  [[nodiscard]] bool trusts(const Canvassed& canvass, Time now) const {
    const Time from = header->covers_from[canvass.clerk % kMaxMachines].load();
    return now < canvass.good_until && from != 0 && canvass.cover >= from;
  }
  // The most that a living worker without a place had at that canvass.
  [[nodiscard]] std::uint64_t floor_of(const Proof& proof, const Canvassed& canvass) const {
    const bool counts_away =
        proof.away_floor > proof.floor && header->returned_at.load() >= canvass.at;
    return counts_away ? proof.away_floor : proof.floor;
  }
  [[nodiscard]] Column& column(std::size_t worker) const {
    return visit(groups[worker / kBlockCells].columns[worker % kBlockCells]);
  }
  [[nodiscard]] Seqlock<HealthRecord>& health(std::size_t worker) const {
    return visit(groups[worker / kBlockCells].health[worker % kBlockCells]);
  }
  [[nodiscard]] Seqlock<KeeperTable>& keepers(std::size_t subject) const {
    return visit(groups[subject / kBlockCells].keepers[subject % kBlockCells]);
  }
  [[nodiscard]] std::atomic<SetMark>& set_mark(std::size_t subject) const {
    return visit(groups[subject / kBlockCells].set_marks[subject % kBlockCells]);
  }
  [[nodiscard]] bool is_member(std::size_t worker) const {
    return (header->members[worker / kBlockCells].load(std::memory_order_relaxed) &
            bit_of(worker)) != 0;
  }
  [[nodiscard]] bool is_retired(std::size_t worker) const {
    return (header->retired[worker / kBlockCells].load(std::memory_order_relaxed) &
            bit_of(worker)) != 0;
  }
  [[nodiscard]] bool is_optional(std::size_t worker) const {
    return (header->optional[worker / kBlockCells].load(std::memory_order_relaxed) &
            bit_of(worker)) != 0;
  }
  // In order of id.
  [[nodiscard]] std::vector<WorkerId> left_out() const {
    std::vector<WorkerId> ids;
    for (std::size_t block = 0; block < header->left_out.size(); ++block) {
      const std::uint64_t unmapped =
          block * kBlockCells < mapped_columns ? 0 : header->members[block].load();
      for_each_bit(header->left_out[block].load(std::memory_order_relaxed) | unmapped,
                   [&](std::size_t bit) {
                     ids.push_back(static_cast<WorkerId>(block * kBlockCells + bit));
                   });
    }
    return ids;
  }
  [[nodiscard]] Time transit(MachineId machine) const {
    return header->least_transits[machine % kMaxMachines].load() * kTransitUnit;
  }
  // The last beat of the worker's machine, if that says `what` of it, and otherwise `kLongAgo`.
  [[nodiscard]] Time beat_of(const Vitals& one, std::uint8_t what) const {
    const MachineId machine = one.machine.load();
    // First, since a beat that follows a stall must not meet the flags from before it.
    const Time beat = header->beats[machine % kMaxMachines].load();
    return (one.steady.load() & what) != 0 && one.machine.load() == machine ? beat : kLongAgo;
  }
  // These three are as in `life`, and cheaper.
  [[nodiscard]] Time alive_at(std::size_t worker) const {
    const Vitals& one = vitals(worker);
    const Time by_beat = beat_of(one, Steady::kLively) - Steady::kLifeLag;
    return std::max(by_beat, one.alive_at.load());
  }
  [[nodiscard]] Time heard_after(std::size_t worker) const {
    if (is_hearing_bygone(worker)) return kLongAgo;
    const Time by_beat = beat_of(vitals(worker), Steady::kHeard) - Steady::kHeardLag;
    return std::max(by_beat, heard(worker).after.load());
  }
  [[nodiscard]] Time reported_at(std::size_t worker) const {
    const Vitals& one = vitals(worker);
    const Time by_beat = beat_of(one, Steady::kVouched);
    return std::max(by_beat, one.machine_heard_at.load());
  }
  // The agent stores the vitals first, so they are at least as new as the rest.
  [[nodiscard]] Life life(std::size_t worker) const {
    const LifeRecord record = column(worker).life.load();
    const bool was_another_heard = is_hearing_bygone(worker);
    const Time beat = beat_of(vitals(worker), Steady::kVouched);
    const std::uint8_t steady = vitals(worker).steady.load();
    const Time heard_at = vitals(worker).machine_heard_at.load();
    Life result{.incarnation = record.incarnation,
                .binding = record.binding,
                .alive_at = vitals(worker).alive_at.load(),
                .machine_heard_at = heard_at,
                .transit = transit(record.machine),
                .quiet_for = vitals(worker).quiet.load() * Vitals::kQuietUnit,
                .heard_after = heard(worker).after.load(),
                .heard_before = heard(worker).before.load(),
                .machine_epoch = record.machine_epoch,
                .unread = vitals(worker).unread.load(),
                .restarts = record.restarts,
                .machine = record.machine,
                .phase = record.phase,
                .awaits_successor = record.awaits_successor,
                .steady = steady,
                .stay = record.stay};
    if (was_another_heard) result.forget_hearing();
    result.advance_to(beat);
    return result;
  }

  // Read it after whatever has the incarnation.
  [[nodiscard]] ColumnOwner owner(std::size_t column) const {
    if (header->reuses_ids.load() == 0 || column >= column_count()) return {};
    return shared_owner(column).load();
  }
  [[nodiscard]] SharedColumnOwner& shared_owner(std::size_t column) const {
    return visit(groups[column / kBlockCells].owners[column % kBlockCells]);
  }
  // The public id of that incarnation's worker, or else of the column's present owner.
  [[nodiscard]] WorkerId id_at(WorkerId column, Incarnation incarnation = 0) const {
    return public_id(column, owner(column).reuses_at(incarnation));
  }
  [[nodiscard]] bool is_of(WorkerId public_id, Incarnation incarnation = 0) const {
    return id_at(column_of(public_id), incarnation) == public_id;
  }
  // Whether it is of a worker that the column had before.
  [[nodiscard]] bool is_bygone(WorkerId column, Incarnation incarnation) const {
    return incarnation != 0 && incarnation < owner(column).first;
  }

  // Null unless the worker has a mailbox on this machine.
  [[nodiscard]] Latch<Permit>* permit(WorkerId worker) const {
    const std::size_t count = header->residents.load(std::memory_order_acquire);
    for (std::size_t i = 0; i < std::min(count, kMaxResidents); ++i) {
      if (header->permits[i].load().worker == worker) return &header->permits[i];
    }
    return nullptr;
  }

  // A bit for each cell in that block of the row that is not empty, but for the worker's own.
  [[nodiscard]] std::uint64_t known_cells(std::size_t p, std::size_t block) const {
    return row(p).read([&](const RowEntry& live) {
      const MatrixBlock* found = find_block(live, block);
      return found != nullptr ? found->known : 0;
    });
  }

  [[nodiscard]] Claim matrix_cell(std::size_t p, std::size_t q, Time now) const {
    return row(p).read([&](const RowEntry& live) {
      const RowEntry entry = live;
      const std::size_t limit = header->matrix_limit.load(std::memory_order_relaxed);
      const std::size_t cell = q % kBlockCells;
      Claim claim{
          entry.incarnation, {}, entry.incarnation != 0 ? age_of(entry.as_of, now) : kUnknownAge};
      if (p == q && entry.own_event != 0) {
        claim.stamp = {entry.incarnation, entry.own_event};
        return claim;
      }
      const MatrixBlock* found = find_block(entry, q / kBlockCells);
      if (found == nullptr) return claim;
      const MatrixBlock& block = *found;
      const std::uint64_t highs = block.highs_offsets[block.from_second >> cell & 1];
      if ((block.known >> cell & 1) == 0 || highs > limit - sizeof(Highs)) return claim;
      const auto* stamps = reinterpret_cast<const Stamp*>(arena + highs / 8 * 8);
      std::memcpy(&claim.stamp, &visit(stamps[cell]), sizeof(Stamp));
      claim.stamp.event |= block.lows[cell];
      return claim;
    });
  }

  ViewHeader* header;
  std::byte* arena;
  EarlierPlace* earlier;
  SupersededBlock* superseded;
  std::byte* absences;
  ColumnGroup* groups;
  PageBudget* budget = nullptr;  // Of a worker whose bound has no room for all of the view.
  // Fewer for a client whose addresses are limited. Later workers count as left out.
  std::uint32_t mapped_columns = kMaxWorkers;

 private:
  // A torn entry may point anywhere, and what is past the limit is not allocated.
  [[nodiscard]] const MatrixBlock* find_block(const RowEntry entry, std::size_t block) const {
    const std::size_t at = entry.offset / 8 * 8 + block * sizeof(MatrixBlock);
    const std::size_t limit = header->matrix_limit.load(std::memory_order_relaxed);
    if (block >= entry.blocks || at + sizeof(MatrixBlock) > limit) return nullptr;
    return &visit(*reinterpret_cast<const MatrixBlock*>(arena + at));
  }
  template <class T>
  [[nodiscard]] T& visit(T& part) const {
    if (budget != nullptr) [[unlikely]]
      budget->touch(part);
    return part;
  }
};

// No file of shared memory grows past this.
inline constexpr std::size_t kMappingReserve = std::size_t{256} << 20;

}  // namespace hearsay
