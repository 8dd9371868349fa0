// Notices the reads that a clerk could otherwise find only by its next canvass.
//
// A subject that has ended, or whose machine is gone, nominates nobody. So a canvass about it also
// asks to be told when the messages that still wait here are read. No proof rests on that, so a
// request may be dropped.
#pragma once

#include <map>

#include "protocol/holders/extract.hpp"
#include "protocol/residents/residents.hpp"

namespace hearsay {

class LateReads {
 public:
  LateReads(const Context& context, const Residents& residents)
      : context_(context), residents_(residents) {}

  void take(MachineId clerk, const CanvassQuestion& question);
  void tick();

  // At most once a tick for each.
  std::function<void(MachineId clerk, WorkerId subject, WorkerId reader)> on_read;

 private:
  struct Key {
    WorkerId subject = 0;
    WorkerId reader = 0;
    MachineId clerk = 0;
    Track track = Track::ordinary;

    friend auto operator<=>(const Key&, const Key&) = default;
  };
  struct Wait {
    Mark read;
    Incarnation last = 0;  // The subject's latest that the clerk asked about.
    Time until = 0;
  };

  const Context& context_;
  const Residents& residents_;
  std::map<Key, Wait> waits_;
};

}  // namespace hearsay
