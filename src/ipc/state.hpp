// The parts of a mailbox and of the view that say who keeps whose state.
#pragma once

#include <algorithm>
#include <hearsay/types.hpp>
#include <tuple>

#include "base/time.hpp"
#include "ipc/latch.hpp"
#include "ipc/set_marks.hpp"

namespace hearsay {

// A worker's last call of `hold` for one subject. An unknown stamp means that it has let go.
struct Hold {
  static constexpr std::uint64_t kUnproven = ~std::uint64_t{0};  // As `send_count`: see `Keeping`.

  Incarnation keeper = 0;
  Stamp stamp;
  // Of the message that brought the state; 0 if not known.
  std::uint64_t send_count = 0;
  Time at = 0;
};

// Describes one of a mailbox's two buffers for published state. The worker fills the one that
// does not hold its newest whole version, so dying in `publish` loses only that call.
struct Publication {
  std::atomic<std::uint64_t> sequence;  // A seqlock: odd while the buffer is being written.
  Stamp stamp;
  std::uint32_t length;
  std::uint16_t is_event;    // Otherwise the stamp is ahead of the worker's events.
  std::uint16_t recoveries;  // `Dealings::recoveries`, as it then was.
  std::uint64_t checksum;    // Of the bytes.
};

// FNV-1a a word at a time, with the high half folded back. Clients link no hashing library.
inline std::uint64_t publication_checksum(Bytes bytes) {
  std::uint64_t sum = 0xcbf29ce484222325;
  for (std::size_t at = 0; at < bytes.size(); at += sizeof sum) {
    std::uint64_t word = 0;
    if (bytes.size() - at >= sizeof word) {
      std::memcpy(&word, &bytes[at], sizeof word);
    } else {
      std::memcpy(&word, &bytes[at], bytes.size() - at);
    }
    sum = (sum ^ word) * 0x100000001b3;
    sum ^= sum >> 32;
  }
  return sum;
}

struct StateHeader {
  // Worker.
  alignas(64) std::atomic<std::uint64_t> changes;  // Rises after each hold and publication.
  std::array<Publication, 2> publications;
  DirtyGroups held;
  // Agent: this version, or a later one of its incarnation, is synced on every machine that should
  // have it.
  alignas(64) Latch<Stamp> copied;
  std::atomic<bool> has_buffers;     // Agent. False where the memory bounds have no room for them.
  std::atomic<bool> holds_up_start;  // Agent: a successor waits for room for the last version.
  std::atomic<Impasse> impasse;      // Agent.
  // Agent: versions of earlier incarnations have been overtaken, and must not be taken again.
  std::atomic<Incarnation> overtaken_end;
};

// That a worker or an agent keeps a subject's state as of a stamp.
struct Keeping {
  Stamp stamp;                     // Unknown in a free place.
  Incarnation incarnation = 0;     // The keeper's, if it is a worker.
  std::uint64_t detail = 0;        // A worker's `Hold::send_count`, or the size of an agent's copy.
  std::uint64_t keeper : 16 = 0;   // A worker's id, or an agent's machine.
  std::int64_t since_ms : 46 = 0;  // Negative before this machine's boot.
  // The keeper knew of that very event, so askers may learn it.
  std::uint64_t is_proven : 1 = 0;
  // Otherwise its agent has seen that the subject got so far. Without that, the stamp may be only
  // the program's word, and no answer shows it.
  std::uint64_t is_reached : 1 = 0;

  [[nodiscard]] Time since() const { return Time{since_ms} * kMillisecond; }
  void set_since(Time time) { since_ms = std::max(time, kLongAgo) / kMillisecond; }

  // A total order, so that tables which have heard the same claims keep the same ones.
  [[nodiscard]] bool beats(const Keeping& other) const {
    return std::tuple(stamp, detail, WorkerId(other.keeper)) >
           std::tuple(other.stamp, other.detail, WorkerId(keeper));
  }
};
static_assert(sizeof(Keeping) == 40);

// The workers that keep one subject's state.
struct KeeperTable {
  static constexpr std::size_t kCapacity = 6;

  // Of the living keepers that have found no place since the last recount began: the best claim,
  // and the best about any earlier incarnation than that one's.
  Stamp left_out;
  Stamp left_out_earlier;
  // During a recount, in which other machines state their claims again: `left_out` as it was.
  Stamp left_out_before;
  std::array<Keeping, kCapacity> ranked;  // Best first.

  void leave_out(Stamp stamp) {
    if (stamp.incarnation > left_out.incarnation) left_out_earlier = left_out;
    Stamp& bound = stamp.incarnation < left_out.incarnation ? left_out_earlier : left_out;
    bound = std::max(bound, stamp);
  }
  // Whether a keeper with no place may have more than `best` of that incarnation, or of any for 0.
  // Under the same stamp it may have a later message, unless `wins_ties`.
  [[nodiscard]] bool may_lack(Incarnation incarnation, Stamp best, bool wins_ties) const {
    const auto may_beat = [&](Stamp bound) {
      return incarnation <= bound.incarnation &&
             (best < bound || (!wins_ties && best == bound) ||
              (incarnation != 0 && incarnation < bound.incarnation));
    };
    const bool is_earlier = incarnation != 0 && incarnation < left_out.incarnation;
    return may_beat(left_out_before) || may_beat(is_earlier ? left_out_earlier : left_out);
  }
};

// The place of the best keeper that would outlive both the subject's machine and the winner's, or
// the size of `ranked`.
template <class MachineOf>
std::size_t find_outsider(std::span<const Keeping> ranked, MachineId home, MachineOf machine_of) {
  const auto outsider = std::ranges::find_if(ranked, [&](const Keeping& one) {
    return machine_of(one) != home && machine_of(one) != machine_of(ranked.front());
  });
  return static_cast<std::size_t>(outsider - ranked.begin());
}

}  // namespace hearsay
