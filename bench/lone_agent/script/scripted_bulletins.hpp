// The scripted machines' bulletins: their workers' signs of life, and their news of claims.
#pragma once

#include "bench/lone_agent/script/scripted_claims.hpp"

namespace hearsay::lone {

class ScriptedBulletins {
 public:
  ScriptedBulletins(Cast& cast, Neighbours& neighbours, ScriptedClaims& claims)
      : cast_(cast),
        neighbours_(neighbours),
        claims_(claims),
        sequences_(cast.machines.size()),
        lasting_(cast.workers.size()) {}

  void update();
  // A worker of that machine has started or ended.
  void hurry(MachineId machine) { write(machine, true); }

 private:
  void write(MachineId machine, bool is_urgent);
  void put_lives(MachineId machine, Buffer& out);

  Cast& cast_;
  Neighbours& neighbours_;
  ScriptedClaims& claims_;
  Time founded_at_ = cast_.context.now;
  std::vector<std::uint64_t> sequences_;
  std::vector<LastingLives> lasting_;
  Time round_at_ = 0;
  std::size_t written_ = 0;  // In this round.
  Buffer body_;
  Buffer section_;
  Buffer roll_;
  Buffer signs_;
};

}  // namespace hearsay::lone
