// No simulated clock ever stands still, so every pause that an agent makes up for was none. It is
// excused only for the time that a clone, whose wall clock is ahead, has run beside its original.
// An agent may be unsure only of the time before it heard some boot's wall clock gain, and only
// until it hears the replaced boot again.
#pragma once

#include "sim/world/computer.hpp"

namespace hearsay::sim {

class Pauses {
 public:
  explicit Pauses(const Timeline& timeline) : timeline_(timeline) {}

  // Returns whether it has just met a copy that looks like a pause.
  bool note_heard(const Computer& listener, const Voice& voice, std::size_t bytes);
  // After a step of its agent. Returns whether that has made up for a pause.
  bool check(const Computer& computer);

 private:
  // One boot of a neighbour. Times are true ones.
  struct Acquaintance {
    Voice voice;  // As last heard.
    Time heard_at = 0;
    Time heard_by = 0;  // The start of the listener's agent that heard it.
    std::size_t bytes = 0;
  };
  // When that boot's agents ran.
  struct Run {
    Time began = 0;
    Time last_step = 0;
  };
  // A clone that has greeted with a wall clock ahead of its original's.
  struct Lookalike {
    std::uint64_t replaced = 0;
    Time span = 0;
  };
  // Any boot that has done so.
  struct Gain {
    std::uint64_t replaced = 0;
    Time at = 0;  // By the listener's clock.
    Time heard_by = 0;
    std::size_t heard_since = 0;  // Bytes of the replaced boot.
  };
  struct Listener {
    std::map<std::uint64_t, Acquaintance> boots;
    std::vector<Lookalike> lookalikes;
    Time made_up = 0;
    std::vector<Gain> gains;
  };

  const Timeline& timeline_;
  std::map<std::shared_ptr<Mapping>, Listener> listeners_;  // By view, which has a boot's memory.
  std::map<std::uint64_t, Run> runs_;
};

}  // namespace hearsay::sim
