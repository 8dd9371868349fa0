// Carries a listener's repairs and wishes, since it has no sessions. Each ask and each answer
// travels alone, and is coded against nothing, so the machine that answers keeps nothing for the
// listener.
#pragma once

#include "protocol/gossip/repairs.hpp"
#include "protocol/holders/holders.hpp"
#include "protocol/routing/listening.hpp"

namespace hearsay {

class ListenerRepairs final : ListenerQuestions {
 public:
  ListenerRepairs(Context& context, Listening& listening, Requests& requests, Repairs& repairs,
                  Holders& holders);

  // Sends the asks that wait for that machine.
  void send_asks(MachineId origin);

 private:
  void answer(Reader& question, Buffer& out) override;
  void take_answer(MachineId origin, Reader& in) override;

  Context& context_;
  Listening& listening_;
  Requests& requests_;
  Repairs& repairs_;
  Holders& holders_;
  Bases no_bases_;
  Session asks_;  // It only lends its buffer.
};

}  // namespace hearsay
