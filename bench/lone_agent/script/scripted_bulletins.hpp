// The scripted machines' beats, and the rolls of their workers' lives.
#pragma once

#include "bench/lone_agent/script/neighbours.hpp"

namespace hearsay::lone {

class ScriptedBulletins {
 public:
  ScriptedBulletins(Cast& cast, Neighbours& neighbours)
      : cast_(cast),
        neighbours_(neighbours),
        rolls_(cast.machines.size()),
        lasting_(cast.workers.size()) {}

  void tick();
  // A worker of that machine has started or ended.
  void hurry(MachineId machine) { write(machine, true); }
  void put_roll(Link& link, MachineId machine) const;

 private:
  struct Roll {
    std::uint64_t sequence = 0;
    Time written_at = 0;
    Time restate_at = 0;
    bool is_loaded = false;
    Buffer body;
  };

  void beat();
  void write(MachineId machine, bool is_urgent);
  void put_lives(MachineId machine, Buffer& out);

  Cast& cast_;
  Neighbours& neighbours_;
  Time founded_at_ = cast_.context.now;
  std::vector<Roll> rolls_;
  std::vector<LastingLives> lasting_;
  MachineBits beating_;
  Time beaten_at_ = 0;
  unsigned ticks_since_beat_ = 0;
  Buffer section_;
  Buffer roll_;
  Buffer signs_;
};

}  // namespace hearsay::lone
