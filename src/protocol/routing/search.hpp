// Dials machines that no route leads to. One link to the far side of a cut joins the two sides for
// every machine.
#pragma once

#include "protocol/routing/dialler.hpp"

namespace hearsay {

// Each machine tries about one a second. But machines that have just lost most of the fleet may be
// one of several scattered groups, which would then find each other only by luck. So such a group
// first makes one quick pass over all that it has lost, and its members share the dials.
class Search {
 public:
  Search(MachineContext& context, const Routes& routes, Dialler& dialler)
      : context_(context), routes_(routes), dialler_(dialler) {}

  void tick();
  // Messages are waiting for this machine, so it is tried first.
  void note_missed(MachineId machine) { missed_ = machine; }

 private:
  void dial(MachineId machine);
  void give_up_needless();
  void survey();
  void dial_round();
  void dial_one();

  MachineContext& context_;
  const Routes& routes_;
  Dialler& dialler_;
  std::uint64_t routes_version_ = 0;
  std::size_t group_ = 1;        // The machines in reach, with this one,
  std::size_t rank_ = 0;         // and how many of them have lower ids.
  std::vector<MachineId> lost_;  // The others, but for neighbours, which are dialled anyway.
  bool in_majority_ = false;
  std::vector<MachineId> pass_;     // Yet to be tried, the next last.
  std::vector<MachineId> dialled_;  // Those whose dials may still be under way.
  std::vector<MachineId> round_;    // Being tried.
  std::optional<MachineId> missed_;
  Time next_round_at_ = 0;
  Time next_dial_at_ = 0;
};

}  // namespace hearsay
