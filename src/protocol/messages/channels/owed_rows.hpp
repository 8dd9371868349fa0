// Brings a receiver the knowledge of messages that expired before they reached its queue.
//
// Their channel owes it the sender's row, until a later message is accepted or the row has been
// taken by itself. The debt is kept in the sender's mailbox, so it outlasts any cut, and a restart
// of either agent. The receiver keeps nothing for it, and a repeat does no harm.
#pragma once

#include "protocol/messages/channels/departures.hpp"
#include "protocol/messages/outcomes/fates.hpp"

namespace hearsay {

class OwedRows final : Requester {
 public:
  OwedRows(const Context& context, const Residents& residents, const Destinations& destinations,
           Requests& requests, Departures& departures)
      : context_(context),
        residents_(residents),
        destinations_(destinations),
        requests_(requests),
        kind_(requests.enrol(*this)),
        departures_(departures) {}

  void tick();
  void on_taken(MachineId machine, Reader& in);

 private:
  void offer(Port& sender, Outbox::Debt& debt);
  Written write(const Request& request, Session& session) override;

  const Context& context_;
  const Residents& residents_;
  const Destinations& destinations_;
  Requests& requests_;
  Requests::Kind kind_;
  Departures& departures_;
  Time look_at_ = 0;
};

}  // namespace hearsay
