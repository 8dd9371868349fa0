// The part of `Exchange` that runs before the machine has an era: only what fills the view.
#include "protocol/exchange.hpp"

namespace hearsay {

void Exchange::tick_as_listener(unsigned phase) {
  gossip.tick(phase);
  // The first host's word must not pass for the whole view.
  if (!network_.listening.has_host()) return roster.note_gap(context_.now, 1500 * kMillisecond);
  if (context_.is_outgrown()) grow_for_peer(context_.columns_wanted);
  holders.tick();
  state.tick_as_listener();
  take_interests();
  subscriptions.tick();
  requests.tick();
  health.tick();
  pulls.tick();
  roster.review_machines(network_.routes);
  for (std::size_t machine = 0; machine < network_.routes.machine_limit(); ++machine)
    listener_repairs_.send_asks(static_cast<MachineId>(machine));
}

void Exchange::serve_as_listener() {
  status.serve();
  if (network_.links.neighbours().empty()) return;
  subscriptions.update();
  holders.update();
  gossip.update();
}

}  // namespace hearsay
