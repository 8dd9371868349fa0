// A few links that the topology does not call for: where it leaves a machine out of reach, and
// where so much goes to one machine that relays would suffer.
#pragma once

#include "protocol/routing/dialler.hpp"

namespace hearsay {

class ExtraLinks {
 public:
  ExtraLinks(Context& context, Links& links, const Routes& routes, Dialler& dialler)
      : context_(context), links_(links), routes_(routes), dialler_(dialler) {}

  void tick();
  // Messages are waiting for this machine, and no route leads there.
  void note_missed(MachineId machine) { missed_ = machine; }
  // This machine's own session has sent these bytes there.
  void note_sent(MachineId machine, std::size_t bytes) {
    if (bytes > kSlightBytes) entry_for(traffic_, machine).sent += bytes;
  }

 private:
  // Heavy traffic comes in larger pieces, so these are not worth a cache miss to count.
  static constexpr std::size_t kSlightBytes = 2 << 10;

  struct Traffic {
    std::size_t sent = 0;  // Since it was last weighed.
    Time heavy_at = 0;
  };

  void cut_short();
  void reach_out();
  [[nodiscard]] bool has_served(const Link& link) const;

  Context& context_;
  Links& links_;
  const Routes& routes_;
  Dialler& dialler_;
  std::vector<Traffic> traffic_;  // For each machine.
  std::optional<MachineId> missed_;
  Time next_reach_at_ = 0;
  Time weighed_at_ = 0;
};

}  // namespace hearsay
