// One worker id passes from an old owner to a new one, with no count of moves to rank their stamps.
// Entry 1 frees the id, and entry 2 gives it out with the first era that is the new owner's. The
// old owner's machine may be cut off, and go on starting it. A stamp stands for its era alone. The
// record is taken to be one history, and no witness forgets its floors.
#include "search.hpp"

#ifndef LAST_ERA
#define LAST_ERA 4
#endif

enum Home : u8 { kOld, kNew, kOnlooker, kHomes };
enum Entry : u8 { kFreed = 1, kReused };

struct Witness {
  u8 record;
  u8 floor;     // Of the old owner's machine.
  u8 voted;     // For the era that this machine wants.
  u8 promised;  // For entry 2.
};
struct Agent {
  u8 record, era, cell;
};

struct State {
  std::array<Witness, 3> machines;
  Agent agents[kHomes];
  u8 decided, first, highest_floor;
  u8 wanted, needed;  // The old machine's next era, and the last entry that a vote told of.
  u8 made[2];         // By each owner, as bits by era.

  bool are_most(u8 Witness::*field) const { return std::ranges::count(machines, 1, field) >= 2; }

  void steps(Search<State>& search) const {
    for (const Agent& agent : agents) {
      if (!agent.cell || agent.record == kFreed) continue;
#ifndef EVERY_CELL_COUNTS
      if (agent.record == kReused && agent.cell < first) continue;
#endif
      search.require(made[agent.record == kReused] >> agent.cell & 1,
                     "a stamp counts only for the worker that made it");
    }
    search.require(!made[kNew] || (made[kNew] & -made[kNew]) > made[kOld],
                   "no stamp of the old owner hides one of the new owner");
    decide(search);
    reserve(search);
    for (int a = 0; a < kHomes; ++a) work(search, a);
  }

  void decide(Search<State>& search) const {
    if (decided == 0 || (decided == kFreed && are_most(&Witness::promised))) {
      State next = *this;
      if (++next.decided == kReused) next.first = highest_floor + 1;
      search.visit(next, "entry %d is decided", next.decided);
    }
    for (int w = 0; w < 3 && decided != kReused; ++w) {
#ifndef ONE_ENTRY_IS_ENOUGH
      if (decided != kFreed) continue;
#endif
      State next = *this;
      next.machines[w].record = decided;
      next.machines[w].promised = 1;
      next.highest_floor = std::max(highest_floor, machines[w].floor);
      search.visit(next, "witness %d tells its floor", w);
    }
  }

  void reserve(Search<State>& search) const {
    for (u8 era = 2; era <= LAST_ERA; ++era) {
      State next = *this;
      next.agents[kNew].era = std::max(era, agents[kNew].era);
      search.visit(next, "the new machine gets era %d", era);
      if (wanted || era <= agents[kOld].era) continue;
      next = *this;
      next.wanted = era;
      search.visit(next, "the old machine wants era %d", era);
    }
    for (int w = 0; w < 3 && wanted; ++w) {
      State next = *this;
      next.machines[w].floor = wanted;
      next.machines[w].voted = 1;
#ifndef VOTES_TELL_NO_ENTRY
      next.needed = std::max(needed, machines[w].record);
#endif
      search.visit(next, "witness %d records the era", w);
    }
    if (!are_most(&Witness::voted) || agents[kOld].record < needed) return;
    State next = *this;
    next.agents[kOld].era = std::exchange(next.wanted, 0);
    for (Witness& witness : next.machines) witness.voted = 0;
    search.visit(next, "the old machine gets that era");
  }

  void work(Search<State>& search, int a) const {
    const Agent& agent = agents[a];
    if (agent.record < decided) {
      State next = *this;
      ++next.agents[a].record;
      search.visit(next, "agent %d learns entry %d", a, agent.record + 1);
    }
    bool may_arrive = agent.record == kReused;
#ifndef ANY_ERA_WILL_DO
    may_arrive &= agent.era >= first;
#endif
    if (a == kOld ? agent.record == 0 : a == kNew && may_arrive) {
      State next = *this;
      next.made[a] |= 1 << agent.era;
      next.agents[a].cell = std::max(agent.cell, agent.era);
      search.visit(next, "owner %d starts in era %d", a, agent.era);
    }
    for (int from = 0; from < kHomes; ++from) {
#ifndef ROWS_PASS_ENTRIES
      if (agents[from].record > agent.record) continue;
#endif
      State next = *this;
      next.agents[a].cell = std::max(agent.cell, agents[from].cell);
      search.visit(next, "agent %d reads a row of %d", a, from);
    }
  }
};

int main() {
  State first{};
  for (Witness& witness : first.machines) witness.floor = 1;
  first.agents[kOld].era = first.agents[kNew].era = 1;
  return Search<State>::run(first);
}
