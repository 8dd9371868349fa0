// Asks the machine that got a worker's newest message to claim what it holds of that worker. Only
// the sender's side knows which machine that is.
#pragma once

#include "protocol/holders/cue.hpp"
#include "protocol/residents/residents.hpp"
#include "protocol/sessions/sessions.hpp"

namespace hearsay {

class Nominations {
 public:
  Nominations(Context& context, const Residents& residents, Sessions& sessions)
      : context_(context), residents_(residents), sessions_(sessions) {}

  // A run that ends with `last` has left for that machine.
  void note_sent(Port& sender, MachineId machine, const Envelope& last);
  void fill(Session& session);
  // Nominates the receivers of the last messages that senders sent before they went quiet.
  void tick();
  // What that machine was sent may be lost.
  void on_reset(MachineId machine);

 private:
  void nominate(WorkerId sender, Trail& trail, bool is_busy);

  Context& context_;
  const Residents& residents_;
  Sessions& sessions_;
  std::vector<std::vector<std::pair<WorkerId, Cue>>> owed_;  // For each machine.
  std::size_t lists_in_use_ = 0;
};

}  // namespace hearsay
