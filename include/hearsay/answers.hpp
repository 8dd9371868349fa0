// What the queries return. Ages are measured on the asker's own clock, and count a suspend. They
// err on the long side, but for a machine whose clocks stood still, until it hears a neighbour.
#pragma once

#include <array>
#include <hearsay/types.hpp>
#include <optional>
#include <vector>

namespace hearsay {

/// An age that is not known, such as that of a worker which died before this machine booted. It is
/// longer than any other, so do not add to it.
inline constexpr Duration kUnknownAge = Duration::max();

struct Member {
  WorkerId id = 0;
  std::string name;
  MachineId machine = 0;
  std::string machine_name;
  std::string zone = {};   ///< Its machine's, or empty.
  std::string group = {};  ///< Empty if it is in none.
  bool draining = false;   ///< It has called `leave_group`, and not started since. It owns no key.
};

/// The members of a group that a key belongs to.
struct Owners {
  std::vector<WorkerId> workers;  ///< The first owner first. Asking for more only adds to the end.
  /// A hash of the members that were ranked. Wherever it is the same, so are each key's owners.
  std::uint64_t version = 0;
};

/// Why an answer is not reliable. Later versions may add reasons.
enum class Doubt : std::uint8_t {
  none,
  own_agent,  ///< This machine's agent is down, stalled, starting or only just back.
  minority,   ///< It is on the lesser side of a cut, or hears too few to know the fleet's size.
  /// Word from other machines has yet to come, as just after a first question or a loss. Ask again.
  awaited,
  excluded,        ///< So many are left out that the next best is not on record.
  forgotten,       ///< Workers have forgotten what they knew of that incarnation.
  unknown_worker,  ///< A worker that this machine does not have yet may change the answer.
  keeper,          ///< The best keeper is in doubt. The holders and readers are not.
  distance,        ///< Only a long round trip or a pause may put a worker past the threshold.
};
std::string_view name(Doubt doubt);

/// How much of the fleet an answer rests on.
struct Coverage {
  std::uint32_t machines_heard = 0;  ///< Within the last second, this machine included.
  std::uint32_t machines = 0;
  Duration agent_age{};  ///< Since this machine's agent last updated the answers.
  /// If false, `doubt` says why.
  bool reliable = false;
  /// The answer is right for the machines that are heard, however few. `silent` lists the others'
  /// workers as `machine_unheard`, and `freshest` leaves them out. They may be running behind a
  /// cut, and know more. True whenever `reliable` is, and otherwise only if another machine is
  /// heard.
  bool reliable_in_view = false;
  Doubt doubt = Doubt::own_agent;  ///< `none` if `reliable`.
};

/// That one incarnation of a worker knew a stamp. `incarnation` is 0 if nothing is known.
struct Claim {
  Incarnation incarnation = 0;  ///< Of the worker that knew.
  Stamp stamp;
  /// The answer has all that the worker knew this long ago. Keep asking to keep it short.
  Duration age = kUnknownAge;
};

struct Holder {
  WorkerId worker = 0;
  Incarnation incarnation = 0;
  Stamp stamp;                   ///< The subject's event that it knows.
  Duration age{};                ///< Since that event was made, or `kUnknownAge`.
  std::uint64_t send_count = 0;  ///< Of the subject's message that it read; 0 if none is known.
  /// The answer has the best holder and reader as of this long ago. A keeper kept the stamp then,
  /// or later.
  Duration feed_age{};
  /// That is a second or more, so a keeper may have let go. From two seconds on, a keeper is named
  /// only if it is better than all that are not so late, and the answer is then not reliable.
  bool behind = false;
};

/// The winner, then its runners-up. Once the subject is quiet, the list has one off the subject's
/// machine and off the winner's, if there is one. Until then the runners-up may lag by seconds.
struct Ranking {
  static constexpr std::size_t kCapacity = 4;
  std::array<Holder, kCapacity> entries{};
  std::size_t count = 0;

  [[nodiscard]] bool empty() const { return count == 0; }
  [[nodiscard]] std::size_t size() const { return count; }
  [[nodiscard]] const Holder& operator[](std::size_t rank) const { return entries[rank]; }
  [[nodiscard]] const Holder* begin() const { return entries.data(); }
  [[nodiscard]] const Holder* end() const { return entries.data() + count; }
};

struct Freshest {
  WorkerId subject = 0;
  Ranking holders;  ///< By stamp. A tie goes to the last reader. Empty if none is known.
  Ranking readers;  ///< By the send count of the message read. Empty if none is known.
  /// Those that `hold` the subject's state, by the stamp held, whatever its incarnation. The asker
  /// is not left out. `age` counts from the call of `hold`. One whose stamp cannot be checked comes
  /// last, with an unknown stamp. If it claims more than the first, the answer is not reliable.
  Ranking keepers = {};
  Coverage coverage;
  /// Who read a later message than any of `readers`, but has since gone silent or restarted. Its
  /// `incarnation` is 0 if no such reader is known. It is named even if it is excluded.
  Holder lost_reader;
  /// The next incarnation of the subject before this answer's that can be asked about, or 0.
  Incarnation earlier = 0;
  /// Machines whose keepers are `behind`, but which are not silent. They may have better ones.
  std::uint32_t machines_behind = 0;
};

struct ExactFreshest {
  Freshest answer;
  /// The machines that did not answer, in order of id. Their workers may know more.
  std::vector<MachineId> unanswered;
};

struct FreshestOptions {
  std::span<const WorkerId> exclude = {};
  /// Ask about the newest incarnation before the subject's current one, which `presence` names.
  /// A restart can come between two calls, so check the incarnation of the answer's stamps.
  bool previous_incarnation = false;
  /// Ask about exactly this incarnation of the subject. Holders and readers are kept for the two
  /// newest that anyone has learnt of, and for the one before them or, through a crash loop, before
  /// that.
  Incarnation incarnation = 0;
};

/// `closed`, `crashed` and `stalled` are what the worker's own agent saw, as of `report_age` ago.
enum class Cause : std::uint8_t {
  none,             ///< It shows life.
  never_started,    ///< Its machine is heard, and has not seen it open since booting.
  closed,           ///< It called `close`, or was moved or retired while open.
  crashed,          ///< It ended without `close`.
  stalled,          ///< Its process exists, but has not called the library while its agent ran.
  machine_unheard,  ///< Its agent has not vouched for it in time. This does not blame the worker.
};
std::string_view name(Cause cause);

/// What is known of one worker's life.
struct Presence {
  WorkerId worker = 0;
  Incarnation incarnation = 0;  ///< The newest heard of, from its machine or by a stamp.
  Cause cause = Cause::none;
  Duration silent_for{};              ///< Since it last showed life, or `kUnknownAge`.
  Duration unheard_for{};             ///< Since its state was last heard (see `Silence`), likewise.
  std::uint32_t restarts = 0;         ///< Since its machine booted, or it moved.
  std::uint64_t unread = 0;           ///< Messages in its queue, as last reported.
  bool optional = false;              ///< The fleet file marks it so.
  Duration report_age = kUnknownAge;  ///< Since its own agent wrote the report that this rests on.

  /// An optional worker that has closed, or of which no start is reported. `silent` never lists it.
  [[nodiscard]] bool is_excused() const {
    return optional && (incarnation == 0 || silent_for == kUnknownAge || cause == Cause::closed);
  }
  [[nodiscard]] bool is_silent() const { return cause != Cause::none && !is_excused(); }
};

enum class Silence : std::uint8_t {
  life,  ///< It has not called the library or waited in it.
  /// No other worker has learnt a new event of it or accepted a new message from it, and no version
  /// that it published has been saved. It is listed once its own agent is sure of that, or else as
  /// `machine_unheard` while that agent is not heard.
  state,
};

struct Silent {
  /// While this machine's agent is down or catching up, silence is judged as of the last moment
  /// it was listening. A cut-off asker lists the others as `machine_unheard`, and is not reliable.
  std::vector<Presence> workers;
  Coverage coverage;
};

struct KnownBy {
  Stamp least;                    ///< Every member of the group knows at least this.
  Stamp most;                     ///< The best that any member is known to know.
  std::vector<WorkerId> lagging;  ///< Members below `most`, the furthest behind first.
  Coverage coverage;
  Duration age = kUnknownAge;  ///< The greatest `Claim::age` of the members' rows.
};

struct Change {
  enum class Kind : std::uint8_t {
    went_silent,  ///< For the fleet's `silence_threshold`, or at once if it closed or crashed.
    came_back,    ///< The same incarnation shows life again.
    started,      ///< Its first incarnation that this machine has heard of.
    restarted,
    /// Changes may have been lost: the reader fell behind, a worker started or moved twice before
    /// this machine heard of it, one moved or retired while its machine was unheard, a machine
    /// rebooted, or this one had no word for so long that a silence can have come and gone. Ask
    /// `silent` and `presence` for the present state.
    missed,
    closed,  ///< An optional worker has closed, or is excused now. Any other goes silent instead.
  };
  Kind kind = Kind::missed;
  WorkerId worker = 0;
  Incarnation incarnation = 0;
  Cause cause = Cause::none;
  Duration age{};
};
std::string_view name(Change::Kind kind);

}  // namespace hearsay
