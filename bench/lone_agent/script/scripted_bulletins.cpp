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
      }
      // The first incarnations have run for long, so their rolls no longer change.
      lasting_[id].note(life.incarnation, worker.started_at == founded_at_
                                              ? LastingLives::kLongMs
                                              : (now - worker.started_at) / kMillisecond);
    }
    life.machine_heard_at = now;
    put_signs(signs_, id, life, now);
    put_roll_entry(roll_, cast_.context.identity.epoch, id, life, lasting_[id]);
  }
  put_life_section(out, now, roll_.bytes(), signs_.bytes(), 0);
}

void ScriptedBulletins::write(MachineId machine, bool is_urgent) {
  const bool is_mute = cast_.options.fault == Fault::mute && cast_.is_loaded &&
                       machine + 1U == cast_.machines.size();
  if (machine == kReal || is_mute) return;
  cast_.speak_as(machine);
  const Context& context = cast_.context;
  body_.clear();
  BulletinHead{machine, Edition::of(context.identity, ++sequences_[machine]),
               BulletinHead::kRegular | (is_urgent ? BulletinHead::kUrgent : 0)}
      .put(body_);
  section_.clear();
  put_lives(machine, section_);
  put_section(body_, index_of(Topic::life), section_.bytes());
  section_.clear();
  claims_.put_news(section_);
  if (!section_.empty()) put_section(body_, index_of(Topic::holders), section_.bytes());
  for (Link* link : neighbours_.subscribed_to(machine)) {
    put_dated_bulletin(link->control, context.now, 0, body_.bytes());
    if (is_urgent) link->send_by(context.now);
  }
}

// All machines write in the last tick of four, and their bulletins take up to a tick to come.
void ScriptedBulletins::update() {
  const Time now = cast_.context.now;
  if (now < round_at_) return;
  const std::size_t machines = cast_.machines.size();
  const std::size_t due = machines * std::min(now - round_at_, kTick) / kTick;
  for (; written_ < due; ++written_) write(static_cast<MachineId>(written_), false);
  if (written_ < machines) return;
  written_ = 0;
  round_at_ = next_multiple(now, 4 * kTick, kTick);
}

}  // namespace hearsay::lone
