// One worker's signs of life, as its machine's roll carries them. Times travel as ages, and
// each is rounded so that it blames the worker for no more than its agent saw.
#pragma once

#include "protocol/gossip/bulletin_part.hpp"
#include "protocol/liveness/origin_clocks.hpp"

namespace hearsay {

// What may be said of it at a beat now, if its agent vouches for it.
inline std::uint8_t steadiness_of(const Life& life, Time now) {
  const bool is_lively = life.phase == Phase::running && now - life.alive_at <= Steady::kLifeLag;
  const Time latest = std::max(life.heard_after, life.heard_before);
  return Steady::kVouched | (is_lively ? Steady::kLively : 0) |
         (now - life.heard_after <= Steady::kHeardLag ? Steady::kHeard : 0) |
         (now - latest <= Steady::kHeardLag ? Steady::kMayBeHeard : 0);
}

inline void put_signs(Buffer& out, WorkerId worker, const Life& life, Time now) {
  const auto in_ms = [](Time span) {
    return static_cast<std::uint64_t>(std::max<Time>(span, 0) / kMillisecond);
  };
  const bool was_heard = !is_unknown(life.heard_after);
  const bool may_have_been_heard = !is_unknown(life.heard_before);
  const bool is_quiet = life.quiet_for >= kLeastStall;
  const bool is_older = life.machine_heard_at < now;
  out.varint(worker);
  out.byte(life.steady);
  put_age(out, life.phase != Phase::never_started ? now - life.alive_at : 0);
  out.varint(std::uint64_t{life.unread} << 4 | (was_heard ? 1 : 0) | (may_have_been_heard ? 2 : 0) |
             (is_quiet ? 4 : 0) | (is_older ? 8 : 0));
  if (was_heard) put_age(out, now - life.heard_after);
  if (may_have_been_heard) out.varint(in_ms(now - life.heard_before));
  if (is_quiet) out.varint(in_ms(life.quiet_for));
  if (is_older) put_age(out, now - life.machine_heard_at);
}

inline void put_life_section(Buffer& out, Time now, Bytes roll, Bytes signs, unsigned flags) {
  put_clock(out, now);
  out.sized(roll);
  out.sized(signs);
  if (flags != 0) out.byte(flags);
}

inline WorkerId take_signs(Reader& in, const Source& roll, Life& life) {
  const Time written_at = roll.written_at;
  const WorkerId worker = take_worker(in);
  life.steady = in.byte() & ~Steady::kFirsthand;
  if ((life.steady & Steady::kVouched) == 0) life.steady &= Steady::kOfReport;
  life.alive_at = written_at - take_age(in);
  const std::uint64_t head = in.below(std::uint64_t{1} << 36);
  life.unread = static_cast<std::uint32_t>(head >> 4);
  life.heard_after = (head & 1) != 0 ? written_at - take_age(in) : kLongAgo;
  life.heard_before = (head & 2) != 0 ? written_at - take_age(in) : kLongAgo;
  life.quiet_for = (head & 4) != 0 ? std::min(take_age(in), kSureStall) : 0;
  life.machine_heard_at = written_at - ((head & 8) != 0 ? take_age(in) : 0);
  // A beat may be dated more exactly than its roll, and the time between must not look too long.
  if (const Time latest = std::max(life.heard_after, life.heard_before);
      (life.steady & Steady::kVouched) != 0 && !is_unknown(latest)) {
    life.heard_before = latest + roll.slack;
  }
  life.advance_to(roll.beat.at);
  return worker;
}

}  // namespace hearsay
