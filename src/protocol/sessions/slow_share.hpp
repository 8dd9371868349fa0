// Keeps slow machines to their share of a pool of memory for large records.
//
// A record holds its memory for as long as it is on its way, so a few machines behind a narrow link
// could hold a whole pool for good. The slow ones together leave room for one largest record. A
// machine counts as quick unless its last record took long, and not far less than the slowest now
// do.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/time.hpp"
#include "fleet/fleet.hpp"

namespace hearsay {

class SlowShare {
 public:
  // The machine now holds so much, and its stream has got to `position`. `has_finished` if a record
  // has just come to its end.
  void note(MachineId machine, std::size_t bytes, std::uint64_t position, bool has_finished,
            Time now);
  // Its session has ended.
  void forget(MachineId machine) { note(machine, 0, 0, false, 0); }

  [[nodiscard]] bool is_slow(MachineId machine) const;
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
    Time took_before = 0;
    std::uint64_t start = 0;  // Its position then, and now.
    std::uint64_t position = 0;
    bool is_slow = false;
    bool began_quick = false;
  };

  [[nodiscard]] Time took(MachineId machine) const {
    return machine < took_.size() ? took_[machine] : 0;
  }
  [[nodiscard]] Holder begin(MachineId machine, std::uint64_t position, Time now) const;
  void set_took(MachineId machine, const Holder& holder, Time span);

  std::map<MachineId, Holder> holders_;
  std::vector<Time> took_;  // For each machine's last record, or 0. It outlasts sessions.
  Time slowest_ = 0;        // Of the holders.
  std::size_t bytes_ = 0;
  std::size_t slow_bytes_ = 0;
};

}  // namespace hearsay
