// Keeps up the links that the topology calls for, and a few more: where those leave a machine out
// of reach, and where so much goes to one machine that relays would suffer.
#pragma once

#include "protocol/routing/routes.hpp"

namespace hearsay {

class Dialler {
 public:
  Dialler(Context& context, Links& links, const Routes& routes)
      : context_(context), links_(links), routes_(routes) {}

  void tick();
  void on_close(const Link& link);
  [[nodiscard]] bool is_dialling(MachineId machine) const {
    return machine < attempts_.size() && attempts_[machine].link != 0;
  }
  // Messages are waiting for this machine, and no route leads there.
  void note_missed(MachineId machine) { missed_ = machine; }
  // This machine's own session has sent these bytes there.
  void note_sent(MachineId machine, std::size_t bytes) {
    entry_for(attempts_, machine).sent += bytes;
  }

 private:
  struct Attempt {
    LinkId link = 0;
    Time next_at = 0;
    Time pause = 0;
    std::size_t sent = 0;  // Since the last look for heavy traffic.
    Time heavy_at = 0;
    std::optional<Time> round_trip;  // Of the last link that worked.
    Time hasty_until = 0;
  };

  void try_dial(MachineId machine);
  void hasten(MachineId machine);
  void reach_out();
  void cut_short();

  Context& context_;
  Links& links_;
  const Routes& routes_;
  std::vector<Attempt> attempts_;
  std::optional<MachineId> missed_;
  Time next_reach_at_ = 0;
  Time weighed_at_ = 0;
};

}  // namespace hearsay
