// One column passes from owner to owner. Three entries make each turn: the owner retires, the id
// has rested, and the next owner is added. Agents learn entries late, or never, and an old owner's
// machine may go on starting it. A stamp stands for its moves alone. The record is one history.
#include "search.hpp"

#ifndef OWNERS
#define OWNERS 3
#endif

enum Stage : u8 { kOwned, kRetired, kRested, kStages };

struct Stamp {
  u8 is_known, moves, maker;
};

struct Agent {
  u8 record;
  u8 rested;  // It has that entry, and hears only those that have it too.
  Stamp cell;

  u8 owner() const { return record / kStages; }

  static u8 moves_of([[maybe_unused]] u8 owner) {
#ifdef A_REUSE_IS_NO_MOVE
    return 0;
#else
    return owner;
#endif
  }

  // As `ColumnOwner::reuses_at`. -1 is nobody.
  int maker_of(Stamp stamp) const {
#ifndef LATER_STAMPS_COUNT
    if (record % kStages != kOwned && stamp.moves > moves_of(owner())) return owner() + 1;
#endif
#ifndef EARLIER_STAMPS_COUNT
    if (stamp.moves < moves_of(owner()))
      return stamp.moves == moves_of(owner() - 1) ? owner() - 1 : -1;
#endif
    return owner();
  }

  void hear(Stamp stamp) {
    if (stamp.is_known && (!cell.is_known || stamp.moves > cell.moves)) cell = stamp;
  }
};

constexpr int kOnlookers = 2;
constexpr int kAgents = OWNERS + kOnlookers;

struct State {
  std::array<Agent, kOnlookers> machines;
  Agent homes[OWNERS];
  u8 decided;

  Agent& at(int a) { return a < OWNERS ? homes[a] : machines[a - OWNERS]; }
  const Agent& at(int a) const { return a < OWNERS ? homes[a] : machines[a - OWNERS]; }

  void steps(Search<State>& search) const {
    if (decided < (OWNERS - 1) * kStages) {
      State next = *this;
      ++next.decided;
      search.visit(next, "entry %d is decided", next.decided);
    }
    for (u8 a = 0; a < kAgents; ++a) {
      check(search, at(a));
      work(search, a);
    }
  }

  void check(Search<State>& search, const Agent& agent) const {
    if (!agent.cell.is_known) return;
    const int maker = agent.maker_of(agent.cell);
    search.require(maker == agent.cell.maker || (maker < 0 && agent.cell.maker + 1 < agent.owner()),
                   "a stamp counts for the worker that made it, or if long gone for nobody");
  }

  void work(Search<State>& search, u8 a) const {
    const Agent& agent = at(a);
    if (agent.record < decided) {
      State next = *this;
      ++next.at(a).record;
#ifndef NO_REST
      if (next.at(a).record % kStages == kRested) next.at(a).rested = agent.record;
#endif
      search.visit(next, "agent %d learns entry %d", a, agent.record + 1);
    }
    if (agent.record == a * kStages) {
      State next = *this;
      next.at(a).hear({1, Agent::moves_of(a), a});
      search.require(next.at(a).cell.maker == a, "no stamp hides one of a later owner");
      search.visit(next, "owner %d starts", a);
    }
    for (int from = 0; from < kAgents; ++from) {
#ifndef ROWS_PASS_ENTRIES
      if (at(from).rested > agent.record) continue;
#endif
      State next = *this;
#ifndef REST_IS_NOT_PASSED_ON
      next.at(a).rested = std::max(agent.rested, at(from).rested);
#endif
      next.at(a).hear(at(from).cell);
      search.visit(next, "agent %d reads a row of %d", a, from);
    }
  }
};

int main() { return Search<State>::run({}); }
