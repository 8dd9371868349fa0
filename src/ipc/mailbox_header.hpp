// The words at the start of a mailbox, and of each of its ports. Each has one writer.
#pragma once

#include "ipc/failure_log.hpp"
#include "ipc/letters.hpp"
#include "ipc/news_entries.hpp"
#include "ipc/number_jumps.hpp"
#include "ipc/recent_calls.hpp"

namespace hearsay {

// Reasons to wake a worker. The low byte has the public `Interest` bits.
inline constexpr std::uint32_t kWakeArrivals =
    kMessages | kOrdinaryMessages | kUrgentMessages | kReplies;
inline constexpr std::uint32_t kWakeCopies = 256;   // `StateHeader::copied` rose.
inline constexpr std::uint32_t kWakeControl = 512;  // Its permit changed, or its stop was seen.
inline constexpr std::uint32_t kWakeAll =
    kWakeArrivals | kOutcomes | kRoom | kWakeCopies | kWakeControl;
// Reasons shifted by this ask for the worker's bell instead of its futex.
inline constexpr unsigned kWakeByBell = 16;

constexpr std::uint32_t arrival_reasons(Track track) {
  if (track == Track::reply) return kReplies;
  return kMessages | (track == Track::urgent ? kUrgentMessages : kOrdinaryMessages);
}

// Reasons to ring the agent's bell.
inline constexpr std::uint32_t kRingForSends = 1;
inline constexpr std::uint32_t kRingForRest = 2;
// The worker has freed a quarter of its inbox, or all of it.
inline constexpr std::uint32_t kRingForRoom = 4;

// An incarnation that only sends reads nothing, so the messages that wait for its worker go on
// waiting.
enum class Role : std::uint8_t { receives_too, only_sends };

// Of the worker as a whole.
struct MailboxHeader {
  std::atomic<std::uint64_t> magic;  // Agent.

  // Worker.
  alignas(64) std::atomic<std::uint64_t> request;  // Raised, under the lock, to start a life.
  std::atomic<Incarnation> closed;
  std::atomic<Incarnation> stopping;  // Also the agent, before it admits one that `only_sends`.
  std::atomic<Incarnation> done_reading;
  std::atomic<std::uint64_t> refusals;
  std::atomic<Time> busy_until;  // Until then it is alive for as long as it holds its lock.
  std::atomic<Time> send_lag;    // What it adds to each `Envelope::sent_at`, so that none is early.
  // Either side, for good, before their first message. Until then nobody looks at those ports.
  std::atomic<std::uint8_t> uses_side_tracks;
  std::atomic<std::uint8_t> wants_names;      // Whether any bit of `news_subjects` is set.
  std::atomic<std::uint8_t> awaits_outcomes;  // The agent clears it when it tells other machines.
  std::atomic<std::uint8_t> flushes;          // Likewise.
  std::atomic<std::uint8_t> only_sends;       // Stored before `request`: see `Role`.
  std::atomic<std::uint8_t> fresh_queue;      // Likewise.
  alignas(64) std::atomic<Time> life;
  std::atomic<Time> spins_until;  // The worker spins for replies, and asks the agent to as well.
  Latch<Stamp> stamp;
  // The send count of that incarnation's last ordinary message, stored before it is submitted.
  std::atomic<std::uint64_t> sends;
  alignas(64) std::atomic<Time> queue_grace;  // One more than its own, or 0 for the fleet's.
  // The `Permit::moves` of a held worker, if its process states that the old machine is off.
  std::atomic<Moves> takes_over;
  std::atomic<Incarnation> urgent_stopping;  // Like `stopping`, which is for ordinary messages.

  // Agent.
  std::atomic<Incarnation> stop_seen;
  std::atomic<Incarnation> urgent_stop_seen;
  // The last incarnation after whose end the row went on rising. All that it knew is in `learnt`.
  std::atomic<Incarnation> row_frozen;
  std::atomic<Time> admitted_at;  // Of the last incarnation. Stored before its permit.

  // A sleeper sets its reasons, then looks for work once more; the other side publishes work,
  // then takes the reasons. Both use sequentially consistent operations, so no wake-up is lost.
  alignas(64) std::atomic<std::uint32_t> worker_waits_for;
  std::atomic<std::uint32_t> futex;  // Raised by the agent before it wakes the worker.
  // Worker, before it sets its reasons: by then every thread that waits will look again by itself.
  std::atomic<Time> sleeps_until;
  alignas(64) std::atomic<std::uint32_t> agent_waits_for;

  DirtyGroups learnt;  // Worker.
  StateHeader state;
  NewsSubjects news_subjects;  // Worker, before it raises `request`.
  Time subjects_changed_at;    // Worker: letters that arrived by then may name other subjects.
  FailureLog failures;         // Worker.
  Latch<NumberJumps> jumps;    // Agent, before the permit that makes one.

  std::array<std::uint64_t, 16> spare;  // For later releases.
  RecentCalls recent_calls;             // Worker. The letters are those of the ordinary track.
};

// Of its messages on one track.
struct PortHeader {
  // Worker.
  alignas(64) std::atomic<std::uint32_t> send_extent;  // It uses no send block from here on.
  std::atomic<std::uint32_t> send_growth;    // It is allocating send blocks up to here, or 0.
  std::atomic<std::uint32_t> contacts_seen;  // It has looked up no contact before this version.
  std::uint32_t refused_groups;              // No later group names a channel that is refused.
  // Since when it refuses sends on any channel because it has not read their outcomes, or 0. Such a
  // channel may have no message under way, so its agent could not tell that it is stuck.
  std::atomic<Time> refused_since;
  std::uint32_t unsettled_places;  // It has allocated so many of `Mailbox::unsettled`.
  alignas(64) std::atomic<std::uint64_t> submitted;   // The tail of the submission ring.
  alignas(64) std::atomic<std::uint64_t> inbox_head;  // The inbox is free up to here.
  std::atomic<std::uint64_t> letters_taken;
  // That count when it last had nothing unsettled. The agent clears it before each incarnation.
  std::atomic<std::uint64_t> letters_settled;
  // The worker moves it past a letter to take that letter, and then records the reading and moves
  // `inbox_read` up to it.
  alignas(64) std::atomic<std::uint64_t> inbox_taken;
  std::atomic<std::uint64_t> inbox_read;

  // Agent.
  alignas(64) Latch<InboxState> inbox;
  std::atomic<Time> spilled_since;  // No letter behind the inbox arrived before this.
  Latch<QueueStart> start;          // Stored before the permit of the reader that begins there.
  alignas(64) std::atomic<std::uint64_t> releases;  // Rises after tickets are cleared.
  std::atomic<std::uint32_t> send_limit;            // The worker takes no send block from here on.
  std::atomic<std::uint32_t> send_reserved;         // From here on, it must allocate them itself.
  // The send blocks that the plan allowed when this mailbox was made. Its ring of submissions has
  // as many places, so its limit is never higher.
  std::atomic<std::uint32_t> send_ring;
  std::atomic<std::uint32_t> contacts_used;  // No slot from here on has been used.
  // Raised to ask the worker to let go of its contacts with retired workers.
  std::atomic<std::uint32_t> contacts_version;
  // The pages of the tables of outcomes, for what the worker sent and what it received.
  std::atomic<std::uint32_t> fates_logged;
  std::atomic<std::uint32_t> gaps_logged;
  std::atomic<Time> contact_awaited_at;  // On the reply track: when one last found no place.

  Redo agent_redo;
  Redo worker_redo;

  // Agent: rises after a failure is marked in `settled`, so that a send need not look there.
  alignas(64) std::atomic<std::uint64_t> failures_settled;

  DirtySet heard;    // Worker: `read` or `confirmed` changed.
  DirtySet settled;  // Agent: `send` changed.
  Drops drops;

  std::array<std::uint64_t, 16> spare;  // For later releases.
};

}  // namespace hearsay
