// Keeps slow machines to their share of a pool of memory for large records.
//
// A record holds its memory for as long as it is on its way, so a few machines behind a narrow link
// could hold a whole pool for good. A machine counts as quick until a record of its own takes long.
// The slow ones together leave room for one largest record.
#pragma once

#include <bitset>
#include <map>
#include <optional>

#include "base/time.hpp"
#include "fleet/fleet.hpp"

namespace hearsay {

class SlowShare {
 public:
  // The machine now holds so much. `has_finished` if a record of it has just come to its end.
  void note(MachineId machine, std::size_t bytes, bool has_finished, Time now);

  [[nodiscard]] bool is_slow(MachineId machine) const { return is_slow_[machine]; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  // How much more the machine may take, if the slow ones have `share`. One of them always has room
  // for a `largest` record.
  [[nodiscard]] std::size_t room_for(MachineId machine, std::size_t share,
                                     std::size_t largest) const;

  // Call each tick. Returns a machine that has turned slow while it held more than the share has
  // room for. If a quick one waits, that one's session must start again.
  std::optional<MachineId> review(std::size_t share, Time now);

 private:
  struct Holder {
    std::size_t bytes = 0;
    Time since = 0;
    bool began_quick = false;
  };

  void set_slow(MachineId machine, const Holder& holder, bool is_slow);

  std::map<MachineId, Holder> holders_;
  std::bitset<kMaxMachines> is_slow_;  // It outlasts sessions.
  std::size_t bytes_ = 0;
  std::size_t slow_bytes_ = 0;
};

}  // namespace hearsay
