// The facts that a process writes down as it runs. Each is a plain struct of 64-bit words.
//
// What a call may do is written before the call, and what it returned is written after it. So a
// process killed at any instant leaves at most one call whose result is not on record.
#pragma once

#include <hearsay/types.hpp>
#include <variant>

namespace hearsay::chaos {

using Word = std::uint64_t;

// Microseconds on the wall clock, which is the only clock that machines roughly share.
using Micros = std::uint64_t;
inline constexpr Micros kMillisecond = 1'000;
inline constexpr Micros kSecond = 1'000'000;

inline Micros wall_now() {
  const auto since_epoch = std::chrono::system_clock::now().time_since_epoch();
  return static_cast<Micros>(since_epoch / std::chrono::microseconds(1));
}

// The threshold that recording clients give to `silent`.
inline constexpr Micros kSilence = kSecond;

// A channel on which a message or a refusal has waited this long is held up.
inline constexpr Micros kLongestHold = kSecond;

// A message's place on its channel.
struct Position {
  Word incarnation = 0;  // The sender's.
  Word number = 0;
  friend constexpr auto operator<=>(const Position&, const Position&) = default;
};

enum class Call : Word { none, open, send, receive, tick, outcomes, close };
// An `unattributed` answer names no holder: a change from a `Watch`, or an observer's `knows(q)`.
// A `followed` one is of `knows(p, q)` for a row that the worker keeps asking about, and may be
// empty. So may a `repeated` one, which is asked 1 to 5 s after an answer that was old or empty.
// A `best` one is the first stamp, if any, of a `freshest` that is reliable in view and excludes
// nobody. It must lack nothing that was known as long ago as its age.
enum class Query : Word { knows, holder, reader, known_by, unattributed, followed, repeated, best };
enum class Role : Word { worker, agent };

struct Opening {
  Micros time;
  Word worker;
};
struct Opened {
  Micros time;
  Word incarnation;
  Word machine;
  Word earlier_outcomes_lost;
};
struct Calling {
  Call call;
  Word peer;        // Of a send.
  Word more_ticks;  // That follow the first with no entry between.
};
// The call returned nothing that has an entry of its own, or all of its entries are written.
struct Returned {
  Word error;  // An `Errc`, or 0.
};
struct Sent {
  Micros time;
  Word peer;
  Word number;
  Word expiring = 0;
};
struct Received {
  Word sender;
  Position position;
  Word send_count;
  Word intact;  // The payload's checksum fits its bytes, its id and its send count.
  Word exact;
  Word news_adds_up = 1;  // Its verdict fits its count, and an exact message has one.
};
// Of the stamps that a payload says its sender knew, the one that the receiver does worst on.
struct Carried {
  Word sender;
  Word subject;
  Stamp sender_knew;
  Stamp receiver_knows;
};
// It covers the channel's earlier messages too, but none that the worker has rejected.
struct Confirming {
  Word sender;
  Position position;
};
// Of one message, behind another that is unsettled.
struct ConfirmingAlone {
  Word sender;
  Position position;
};
struct Rejecting {
  Word sender;
  Position position;
  friend constexpr auto operator<=>(const Rejecting&, const Rejecting&) = default;
};
struct Told {
  Word peer;
  Position first;
  Position last;
  Word fate;
  friend constexpr bool operator==(const Told&, const Told&) = default;
};
// Written before the call, and again after it.
struct Dismissing {
  Told failure;
  Word is_done;
};
// The worker is about to dismiss `earlier_outcomes_lost`.
struct DismissingLoss {
  Micros time;
};
// The worker's own newest event.
struct Reached {
  Stamp stamp;
  Word new_events;  // At least this many since the last such entry.
};
// An answer of `knows(subject)`, given at some instant between the two times.
struct Knows {
  Micros asked;
  Micros answered;
  Word subject;
  Stamp stamp;
};
// An answer which says that `holder` knew `stamp` of `subject`.
struct Claimed {
  Micros answered;
  Query query;
  Word subject;
  Stamp stamp;
  Word holder;
  Word holder_incarnation;  // 0 where the answer does not name one.
  Word send_count;
  Micros age;    // Of the row behind `knows(p, q)`, rounded up. 0 where the answer gives none.
  Micros asked;  // Only with an age.
};
// What a reliable answer of `silent` said about one worker.
struct Judged {
  Micros as_of;  // The time of asking, less the age of the agent's view.
  Micros answered;
  Word subject;
  Word cause;  // `Cause::none` if it was not listed.
  Word incarnation;
};
// A call of `silent`.
struct Polled {
  Micros asked;
  // Since then no answer has been reliable, though none showed trouble of the asker's own.
  Micros since;
};
// A reliable answer of `freshest` named this incarnation, which must then not have been silent.
struct Named {
  Micros as_of;
  Micros answered;
  Word holder;
  Word incarnation;
};
// What a reliable answer of `silent` about state said of one worker.
struct Unheard {
  Micros as_of;
  Micros answered;
  Word subject;
  Micros listed_for;  // 0 if it was not listed.
};
// An answer had a stamp of this incarnation, at a time when `presence` named `current`.
struct Dated {
  Word subject;
  Word incarnation;
  Word current;
  Word asked_for_previous;
};
// A call failed with `timed_out`. Both times are nanoseconds on the clock of deadlines.
struct TimedOut {
  Word deadline;
  Word returned;
};
// A send failed with `no_room`.
struct Refused {
  Word peer;
  Word bytes;
};
// Whether an answer had the form that its header gives: in order, and with nobody left in or out.
struct Formed {
  Query query;
  Word subject;
  Word well;
};
// `flush` succeeded or failed with `undelivered`, and the outcomes that it left are written.
struct Flushed {
  Word error;
};
// The worker is calling the library.
struct Alive {
  Micros time;
  Word reading = 0;  // It is also taking its messages.
};
struct LoadEnded {
  Micros time;
};
// It drains as the last on its machine, so its queue is not kept.
struct GivingUpQueue {
  Micros time;
};
// `close` returned, and the outcomes that it left are written.
struct Closed {
  Micros time;
  Word error;
};

// The worker is about to call `hold`. An unknown stamp lets go.
struct HoldCalled {
  Micros time;
  Word subject;
  Stamp stamp;
  Word is_boast =
      0;  // The stamp is made up, so answers may show the claim without it, or not at all.
};
// That call has succeeded.
struct HoldMade {
  Micros time;
  Word subject;
};
// `freshest` named this keeper.
struct KeeperNamed {
  Word subject;
  Word keeper;
  Word incarnation;
  Stamp stamp;
  Micros kept_at;  // By its `feed_age`, it kept the stamp then or later.
};
// The first keeper's stamp in a reliable answer of `freshest`.
struct BestKept {
  Micros asked;
  Micros answered;
  Word subject;
  Stamp stamp;
};
struct Publishing {
  Word checksum;
};
struct Published {
  Micros time;
  Stamp stamp;
  Word checksum;
};
// `wait_for_copies` succeeded.
struct Copied {
  Micros time;
  Stamp stamp;
};
// One entry of a snapshot.
struct Fetched {
  Micros asked;
  Micros answered;
  Word subject;
  Stamp stamp;
  Word checksum;
  Stamp newer;
  Word out_of_reach = 0;
};
// The worker fetches its own state before it publishes.
struct Resuming {
  Word is_done;  // It has had an answer that left no doubt.
};

// A supervisor writes the next five.
struct Resident {
  Role role;
  Word id;
  Word peak_bytes;
  Word bound_bytes;
};
// The process ended in a way that nobody asked for.
struct Broke {
  Micros time;
  Role role;
  Word id;
  Word wait_status;
};

// The machine's disk has been emptied, rolled back or given up, without leave of `--safe-to-stop`.
struct DiskLost {
  Micros time;
  Word machine;
};

// The worker is about to join, move or retire.
struct Reassigned {
  Micros time;
  Word machine;  // Whose clock that is.
  Word worker;
  Word retires;
};

// At `time` on this machine's clock, that of the fleet's first machine was this far ahead.
struct Offset {
  Micros time;
  Word machine;
  std::int64_t least;
  std::int64_t most;
};

// A message that expires was received, by a call that began at `asked`.
struct TakenInTime {
  Word sender;
  Position position;
  Micros expires;  // On the sender's clock.
  Micros asked;
};
// `busy_for` has succeeded.
struct BusyUntil {
  Micros time;
  Micros until;
};
// The worker runs `hearsay purge` on its own queue.
struct Purging {
  Micros time;
};
struct Purged {
  Micros time;
  Word own_through;  // It succeeded, and its messages to itself up to this one were queued. Or 0.
};

// A request has ended, with a reply if `error` is 0. A reply repeats its request's payload.
struct Requested {
  Word peer;
  Word number;
  Micros sent_by;
  Word error;
  Word is_its_own_reply;
};
// It was received by a call that began at `asked`.
struct RequestTaken {
  Word sender;
  Position position;
  Word intact;
  Micros asked;
  Micros waited;
  Word is_answered;  // Else it is rejected.
};

// It comes before each `RequestTaken`.
struct RequestRead {
  Word sender;
  Word incarnation;
  Word send_count;
};

// New kinds go last, so that the journals of an earlier release can still be read.
using Entry =
    std::variant<Opening, Opened, Calling, Returned, Sent, Received, Carried, Confirming, Told,
                 Reached, Knows, Claimed, Judged, Named, Formed, Flushed, Alive, LoadEnded, Closed,
                 Resident, Broke, Offset, Unheard, Dated, TimedOut, Refused, HoldCalled, HoldMade,
                 KeeperNamed, BestKept, Publishing, Published, Copied, Fetched, TakenInTime,
                 BusyUntil, Purging, Purged, Resuming, DiskLost, Polled, Rejecting, Dismissing,
                 DismissingLoss, GivingUpQueue, Requested, RequestTaken, Reassigned,
                 ConfirmingAlone, RequestRead>;

}  // namespace hearsay::chaos
