// One worker's signs of life, as its machine's bulletin carries them. Times travel as ages, and
// each is rounded so that it blames the worker for no more than its agent saw.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

inline void put_signs(Buffer& out, WorkerId worker, const Life& life, Time now) {
  const auto in_ms = [](Time span) {
    return static_cast<std::uint64_t>(std::max<Time>(span, 0) / kMillisecond);
  };
  const bool was_heard = !is_unknown(life.heard_after);
  const bool may_have_been_heard = !is_unknown(life.heard_before);
  const bool is_quiet = life.quiet_for >= kLeastStall;
  out.varint(worker);
  put_age(out, life.phase != Phase::never_started ? now - life.alive_at : 0);
  out.varint(std::uint64_t{life.unread} << 3 | (was_heard ? 1 : 0) | (may_have_been_heard ? 2 : 0) |
             (is_quiet ? 4 : 0));
  if (was_heard) put_age(out, now - life.heard_after);
  if (may_have_been_heard) out.varint(in_ms(now - life.heard_before));
  if (is_quiet) out.varint(in_ms(life.quiet_for));
}

// Reads them into `life`, whose `machine_heard_at` must say when they were written.
inline WorkerId take_signs(Reader& in, Life& life) {
  const WorkerId worker = take_worker(in);
  life.alive_at = life.machine_heard_at - take_age(in);
  const std::uint64_t head = in.below(std::uint64_t{1} << 35);
  life.unread = static_cast<std::uint32_t>(head >> 3);
  life.heard_after = (head & 1) != 0 ? life.machine_heard_at - take_age(in) : kLongAgo;
  life.heard_before = (head & 2) != 0 ? life.machine_heard_at - take_age(in) : kLongAgo;
  life.quiet_for = (head & 4) != 0 ? std::min(take_age(in), kSureStall) : 0;
  return worker;
}

}  // namespace hearsay
