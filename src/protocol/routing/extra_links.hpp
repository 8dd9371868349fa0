// The links that the topology does not call for: where it leaves a machine out of reach, where so
// much goes to one machine that relays would suffer, and, while there is CPU to spare, to any
// machine that this one talks to.
#pragma once

#include "protocol/routing/search.hpp"

namespace hearsay {

class ExtraLinks {
 public:
  ExtraLinks(MachineContext& context, Links& links, Routes& routes, Dialler& dialler)
      : context_(context), links_(links), routes_(routes), dialler_(dialler) {}

  void tick();
  // Some way may be full, and more connections across it would only lose more packets.
  void note_congestion() {
    hold_down_until_ = context_.now + context_.tuning.network.links.congestion_memory;
  }
  // Messages are waiting for this machine, and no route leads there.
  void note_missed(MachineId machine) { search_.note_missed(machine); }
  // This machine's own session has sent a segment there, with these bytes.
  void note_sent(MachineId machine, std::size_t bytes) {
    Sent& sent = entry_for(sent_, machine);
    ++sent.segments;
    sent.bytes += bytes;
  }
  void expect_sent(MachineId machine) const {
    if (machine < sent_.size()) prefetch_line(&sent_[machine]);
  }

 private:
  // Since traffic was last weighed.
  struct Sent {
    std::uint32_t segments = 0;
    std::uint32_t bytes = 0;
  };
  struct Demand {
    Time heavy_until = 0;
    Time frequent_until = 0;
    Time hold_down_until = 0;  // The machine had no CPU to spare for a link.
  };

  void weigh();
  void review_spare(double segments_per_second);
  void choose_direct();
  void dial_wanted();
  void close_one_unused();

  MachineContext& context_;
  Links& links_;
  Routes& routes_;
  Dialler& dialler_;
  Search search_{context_, routes_, dialler_};
  std::vector<Sent> sent_;  // For each machine, as is the next.
  std::vector<Demand> demands_;
  std::vector<MachineId> wanted_;  // To be dialled, the most wanted last.
  bool affords_direct_ = false;
  Time hold_down_until_ = 0;
  Time weighed_at_ = 0;
};

}  // namespace hearsay
