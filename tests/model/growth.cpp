// A fleet of three adds, retires, writes off, seats and unseats machines. Each entry is one step,
// which record.cpp justifies, and reaches any quorum of disks. Two of those may later be rolled
// back, so an old record can pass for the latest unless three of its witnesses have a later one.
#include <bit>

#include "search.hpp"

#ifndef MACHINES
#define MACHINES 4
#endif
#ifndef ENTRIES
#define ENTRIES 6
#endif

enum Standing : u8 { kAdded = 1, kServes = 2, kSits = 4, kClaims = 8, kWrittenOff = 16 };

struct Machine {
  u8 standing[ENTRIES + 1];  // In each record.
  u8 synced;
};

struct State {
  std::array<Machine, MACHINES> machines;
  u8 last;

  // A bit for each machine.
  unsigned those(Standing standing, int record) const {
    unsigned all = 0;
    for (int m = 0; m < MACHINES; ++m) all |= machines[m].standing[record] & standing ? 1U << m : 0;
    return all;
  }

  bool is_quorum(unsigned voters, bool adds) const {
    const unsigned seats = those(kSits, last);
    const unsigned answered = voters | (those(kWrittenOff, last) & seats);
#ifdef ANY_THREE_ARE_THE_SAME
    const bool needs_three = adds || std::popcount(those(kServes, last)) > 3;
#else
    const bool needs_three = adds || (those(kServes, last) & ~seats) != 0;
#endif
    if ((voters & ~seats) != 0) return false;
    return answered == seats || (2 * std::popcount(voters) > std::popcount(seats) &&
                                 (!needs_three || std::popcount(answered) >= 3));
  }

  void decide(Search<State>& search, int m, int standing, const char* step) const {
    for (unsigned voters = 1; voters < 1U << MACHINES; ++voters) {
      if (!is_quorum(voters, machines[m].standing[last] == 0)) continue;
      State next = *this;
      ++next.last;
      for (int other = 0; other < MACHINES; ++other) {
        Machine& one = next.machines[other];
        one.standing[next.last] = other == m ? standing : one.standing[last];
        if (voters >> other & 1) one.synced = next.last;
      }
      search.visit(next, step, m, static_cast<int>(voters));
    }
  }

  void steps(Search<State>& search) const {
    const unsigned serving = those(kServes, last);
    const int seats = std::popcount(those(kSits, last));
    for (int old = 0; old < last; ++old) {
      const unsigned witnesses = those(kSits, old);
      unsigned knowing = those(kWrittenOff, last);
      for (int m = 0; m < MACHINES; ++m) knowing |= machines[m].synced > old ? 1U << m : 0;
      // Fewer than three witnesses doubt their own record after a boot.
      search.require(std::popcount(witnesses) < 3 || (serving & ~witnesses) == 0 ||
                         std::popcount(knowing & witnesses) >= 3,
                     "no record from before a growth passes for the latest");
    }
    for (int m = 0; m < MACHINES && last < ENTRIES; ++m) {
      const int own = machines[m].standing[last];
#ifdef CLAIMS_ARE_IGNORED
      const bool may_grow = true;
#else
      const bool may_grow = those(kClaims, last) == 0;
#endif
      if (own == 0) {
        if (may_grow) decide(search, m, kAdded | kServes, "%d is added by the set %#x");
      } else if (own & kServes) {
        if (std::popcount(serving) > 1) decide(search, m, own & ~kServes, "%d is retired by %#x");
        decide(search, m, own | kSits, "%d sits by %#x");
      } else {
        if (!(own & kWrittenOff))
          decide(search, m, (own | kWrittenOff) & ~kClaims, "%d is written off by %#x");
        const int claim = seats == 3 && !(own & kWrittenOff) ? kClaims : 0;
        if (own & kSits && seats > 1)
          decide(search, m, (own & ~kSits) | claim, "%d is unseated by %#x");
        if (!(own & kClaims)) continue;
        State told = *this;
        told.machines[m].synced = last;
        told.decide(search, m, own & ~kClaims, "%d yields its seat by %#x");
      }
    }
  }
};

int main() {
  State first{};
  for (int m = 0; m < 3; ++m) first.machines[m].standing[0] = kAdded | kServes | kSits;
  return Search<State>::run(first);
}
