// Keeps up the links that the topology calls for, and spaces out the attempts at any link.
#pragma once

#include "protocol/routing/routes.hpp"

namespace hearsay {

class Dialler {
 public:
  Dialler(MachineContext& context, Links& links, const Routes& routes)
      : context_(context), links_(links), routes_(routes) {}

  void tick();
  // Does nothing if the machine has a working link or an attempt, or if it is too soon for another.
  void try_dial(MachineId machine);
  // Ends a dial that has got no answer in this time. Returns whether none is under way any more.
  bool give_up(MachineId machine, Time timeout);
  // Closes every link that it has dialled, and forgets which machines did not answer.
  void start_afresh();
  void on_close(const Link& link);

  // True from the dial until the link closes.
  [[nodiscard]] bool is_dialling(MachineId machine) const {
    return machine < attempts_.size() && attempts_[machine].link != 0;
  }
  // The link that was dialled there, open or not, or null.
  [[nodiscard]] Link* link_to(MachineId machine) const;
  // Among the last links that worked.
  [[nodiscard]] Time longest_round_trip() const;
  // How many machines are being dialled that the topology does not call for.
  [[nodiscard]] std::size_t off_topology() const;

 private:
  struct Attempt {
    LinkId link = 0;
    Time next_at = 0;
    Time pause = 0;
    std::optional<Time> round_trip;  // Of the last link that worked.
    Time routed_at = kLongAgo;
  };

  [[nodiscard]] Time rival_after() const;
  [[nodiscard]] bool is_last_chance(const Attempt& attempt) const;
  [[nodiscard]] bool is_hasty(const Attempt& attempt) const;
  void hasten(MachineId machine);

  MachineContext& context_;
  Links& links_;
  const Routes& routes_;
  std::vector<Attempt> attempts_;
};

}  // namespace hearsay
