// The receiving end of timing messages: adds each sample's way and its time in the queue, and
// counts it once it is read.
#pragma once

#include "protocol/health/slow_messages.hpp"
#include "protocol/liveness/origin_clocks.hpp"
#include "protocol/routing/routes.hpp"

namespace hearsay {

class WaitMeter {
 public:
  WaitMeter(Context& context, const Residents& residents, const Routes& routes,
            const OriginClocks& clocks)
      : context_(context), residents_(residents), routes_(routes), clocks_(clocks) {}

  void on_trace(MachineId machine, Reader& in);
  // Call it each turn, which looks only at the newest samples, and each tick.
  void poll(bool is_tick);

 private:
  void add_way(WaitSample& sample, Time left_at, bool is_sender_starved);
  // Returns whether the sample is over.
  bool follow(WaitSample& sample);
  void count(const WaitSample& sample);

  Context& context_;
  const Residents& residents_;
  const Routes& routes_;
  const OriginClocks& clocks_;
  WaitSamples unread_;
  Stalls stalls_;
  SlowMessages slow_{context_, residents_};
};

}  // namespace hearsay
