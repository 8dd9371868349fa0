// How a worker's agent times its incarnations, and tells other machines which of them have lasted.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

// Call with each report on a worker of this machine.
inline void time_life(const Context& context, WorkerId worker, const Life& life) {
  context.view.column(worker).lasting.edit([&](LastingLives& lives) {
    if (std::exchange(lives.timed, life.incarnation) != life.incarnation)
      lives.began_at = std::min(life.alive_at, context.now);
    const Time ms = (life.alive_at - lives.began_at) / kMillisecond;
    lives.note(life.incarnation, static_cast<std::uint64_t>(std::max<Time>(ms, 0)));
  });
}

// The oldest first. One that still runs is in whole seconds, so that its roll seldom changes.
inline void put_lasting(Buffer& out, const LastingLives& lives, const Life& life) {
  const auto is_told = [&](Incarnation one) { return one != 0 && one <= life.incarnation; };
  out.varint(static_cast<std::uint64_t>(std::ranges::count_if(lives.incarnations, is_told)));
  for (std::size_t place = LastingLives::kCapacity; place-- != 0;) {
    const Incarnation incarnation = lives.incarnations[place];
    if (!is_told(incarnation)) continue;
    const unsigned grain =
        incarnation == life.incarnation && life.phase == Phase::running ? 1000 : 1;
    out.varint(life.incarnation - incarnation);
    out.varint(LastingLives::kLongMs - lives.lived_ms[place] / grain * grain);
  }
}

// One worker's entry in the roll of the agent with that epoch.
inline void put_roll_entry(Buffer& out, std::uint64_t epoch, WorkerId worker, const Life& life,
                           const LastingLives& lives) {
  out.varint(worker);
  out.byte(static_cast<unsigned>(life.phase));
  if (life.phase == Phase::never_started) return;
  out.step(epoch, life.incarnation);
  if (is_late(least_moves_of(life.incarnation))) out.varint(life.stay);
  out.varint((life.incarnation - life.binding) << 1 | (life.awaits_successor ? 1 : 0));
  out.varint(life.restarts);
  put_lasting(out, lives, life);
}

// Adds to `lives`, which may go back to before that machine booted.
inline void take_lasting(Reader& in, Incarnation current, LastingLives& lives) {
  for (std::size_t count = in.below(LastingLives::kCapacity + 1); count != 0; --count) {
    const Incarnation incarnation = current - in.below<std::uint64_t>(current);
    const std::size_t ms = LastingLives::kLongMs - in.below(LastingLives::kLongMs + 1);
    if (in.ok()) lives.note(incarnation, ms);
  }
}

}  // namespace hearsay
