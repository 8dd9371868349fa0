#include "bench/lone_agent/script/scripted_bulletins.hpp"

#include "protocol/liveness/lasting_lives.hpp"
#include "protocol/liveness/signs.hpp"

namespace hearsay::lone {

void ScriptedBulletins::put_lives(MachineId machine, Buffer& out) {
  const Time now = cast_.context.now;
  roll_.clear();
  signs_.clear();
  for (const WorkerId id : cast_.machines[machine].workers) {
    ScriptedWorker& worker = cast_.workers[id];
    Life& life = worker.life;
    if (worker.runs()) {
      life.alive_at =
          std::max(life.alive_at, now - cast_.random.below(cast_.is_loaded ? kTick : 4 * kTick));
      if (cast_.is_loaded) {
        life.heard_before = life.alive_at;
        life.heard_after = life.alive_at - 2 * kTick;
      } else {
        life.heard_before = life.heard_after = kLongAgo;
      }
      // The first incarnations have run for long, so their rolls no longer change.
      lasting_[id].note(life.incarnation, worker.started_at == founded_at_
                                              ? LastingLives::kLongMs
                                              : (now - worker.started_at) / kMillisecond);
    }
    life.machine_heard_at = now;
    life.steady = steadiness_of(life, now);
    put_signs(signs_, id, life, now);
    put_roll_entry(roll_, cast_.context.identity.epoch, id, life, lasting_[id]);
  }
  put_life_section(out, now, roll_.bytes(), signs_.bytes(), 0);
}

void ScriptedBulletins::put_roll(Link& link, MachineId machine) const {
  const Roll& roll = rolls_[machine];
  put_dated_bulletin(link.control, {.written = {roll.written_at}, .beat = beaten_at_},
                     roll.body.bytes());
}

void ScriptedBulletins::write(MachineId machine, bool is_urgent) {
  if (!beating_.has(machine)) return;
  cast_.speak_as(machine);
  Context& context = cast_.context;
  Roll& roll = rolls_[machine];
  const Edition edition = Edition::of(context.identity, ++roll.sequence);
  roll.written_at = context.now;
  // The fleet has run for long, so its machines do not restate their rolls together.
  const Time gap = restating_gap(context);
  const bool are_all_due =
      std::exchange(roll.is_loaded, cast_.is_loaded) != cast_.is_loaded || roll.sequence == 1;
  roll.restate_at = context.now + (are_all_due ? cast_.random.below(gap) : context.jitter(gap));
  roll.body.clear();
  BulletinHead{machine, edition, BulletinHead::kRoll | (is_urgent ? BulletinHead::kUrgent : 0)}.put(
      roll.body);
  section_.clear();
  put_lives(machine, section_);
  put_section(roll.body, index_of(Topic::life), section_.bytes());
  neighbours_.note_roll(machine, edition.tag());
  for (Link* link : neighbours_.subscribed_to(machine)) {
    put_roll(*link, machine);
    if (is_urgent) link->send_by(context.now);
  }
}

void ScriptedBulletins::beat() {
  beating_.clear();
  const bool is_last_mute = cast_.options.fault == Fault::mute && cast_.is_loaded;
  for (std::size_t index = 0; index < rolls_.size() - (is_last_mute ? 1 : 0); ++index) {
    const auto machine = static_cast<MachineId>(index);
    if (machine == kReal) continue;
    beating_.add(machine);
    const Roll& roll = rolls_[machine];
    if (cast_.context.now >= roll.restate_at || roll.is_loaded != cast_.is_loaded)
      write(machine, false);
  }
}

// All machines beat in the last tick of four.
void ScriptedBulletins::tick() {
  const Time now = cast_.context.now;
  const auto catch_up = [&] {
    for (; ticks_since_beat_ < 4 && beaten_at_ + ticks_since_beat_ * kTick <= now;
         ++ticks_since_beat_)
      neighbours_.pass_beats(beating_, beaten_at_, ticks_since_beat_);
  };
  catch_up();
  if (now - beaten_at_ < 4 * kTick) return;
  beaten_at_ = next_multiple(now, 4 * kTick, kTick) - 4 * kTick;
  ticks_since_beat_ = 0;
  beat();
  catch_up();
}

}  // namespace hearsay::lone
