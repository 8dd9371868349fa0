// Ten times a second each machine beats, to say that its roll still holds. A beat is one bit.
//
// Machines beat together, so beats travel in groups that share one time, the earliest. In its turn
// a link carries all that have risen since its last, each group as its difference from one of that
// turn's. In a steady fleet there is none. A beat takes every link, so it needs no repair.
//
// A beat is of the roll that its link last offered, and counts only where that roll or a later one
// of the same agent has come. So it never hides a change.
#pragma once

#include "protocol/gossip/dating.hpp"
#include "protocol/links/offers.hpp"

namespace hearsay {

inline constexpr Offers::Kind kRollOffers{&Link::rolls, Record::roll_offers, Record::roll_asks};

class Beats {
 public:
  static constexpr unsigned kNoDimension = kMaxDimensions + 1;

  struct Group {
    Dating dating;
    unsigned dimension = kNoDimension;  // That it came along, until it is ready.
    MachineBits machines;
  };

  Beats(Context& context, const Links& links, Offers& rolls)
      : context_(context), links_(links), rolls_(rolls) {}

  [[nodiscard]] Dating latest(MachineId machine) const {
    return machine < latest_.size() ? latest_[machine] : Dating{};
  }
  [[nodiscard]] bool is_overdue(MachineId machine) const;

  // This machine's own, or one that came with a roll.
  void note(MachineId machine, Dating beat, unsigned dimension = kNoDimension);
  // Leaves in the group only the machines that it is news of.
  void note(Group& group);
  // Returns the machines whose beats have risen.
  MachineBits on_beats(Link& link, Reader& in);
  // Its beat goes on at once. A way round a cut can have many hops, and each would wait up to four
  // ticks for its link's turn.
  void hurry(MachineId machine);

  // Call each tick, with a bit for each dimension whose turn it is.
  void take_turns(unsigned dimensions);
  // Call each turn of the agent.
  void update();
  [[nodiscard]] Time next_due() const { return hurry_at_; }

 private:
  [[nodiscard]] Time tick_of(Time instant) const;
  void gather(std::vector<Group>& groups, const Group& more) const;
  void make_ready(unsigned held_back);
  void take_group(Group& group, Link& link);
  void put(Link& link, const MachineBits& machines, bool is_its_turn);
  void greet(Link& link);

  Context& context_;
  const Links& links_;
  Offers& rolls_;
  std::vector<Dating> latest_;
  // In each, no machine is in two groups, and the newest group is first.
  std::vector<Group> arrived_;
  std::vector<Group> ready_;
  Group single_;
  MachineBits hurried_;
  Time hurry_at_ = kEndOfTime;
  Time hurried_at_ = kLongAgo;
  std::uint64_t neighbours_version_ = 0;
};

}  // namespace hearsay
