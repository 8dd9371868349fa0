// The witnesses decide the entries of the fleet record, one at a time, while their machines boot,
// lose their disks and are cloned. A write-off is a clone with an empty disk. Any request may be
// late or lost, and any proposer or reader may have an old record. With SEATS, an entry may also
// seat or unseat a witness.
#include "search.hpp"

#ifndef WITNESSES
#define WITNESSES 5
#endif
#ifndef MACHINES
#define MACHINES WITNESSES  // The first entry seats only WITNESSES of them.
#endif
#ifndef SEATS
#define SEATS 0  // What an entry may add to the number of witnesses: 1 or -1.
#endif
#ifndef DISKS
#define DISKS 1  // The fewest answers that are enough: 3 in a fleet of four or more machines.
#endif
#ifndef LOST
#define LOST 2  // Disks that are emptied, rolled back or cloned.
#endif
#ifndef ENTRIES
#define ENTRIES 1
#endif
#ifndef ROUNDS
#define ROUNDS 2
#endif
#ifndef LIVES
#define LIVES 2  // Of each witness.
#endif
#ifndef READER
#define READER 0
#endif

enum Vote : u8 { kNone, kDoubtful, kNamed };
enum Phase : u8 { kIdle, kPreparing, kAccepting, kDone };

struct Copy {
  u8 life;      // 0 if it does not run.
  u8 record;    // The last entry on its disk. The next two are about the one after that.
  u8 promised;  // A ballot, which is a round's number plus 1.
  u8 accepted;
  u8 trusted;  // Only for CATCH_UP_IS_ENOUGH.
};
struct Machine {
  Copy copies[2];
  u8 last_life;
  u8 is_lost;
  u8 votes[ROUNDS + 1];  // In each round's present phase. The last is the reader's.
  u8 admits[ROUNDS];     // The life that the round's own value would name.
  u8 first_seat;
  u8 is_sidelined;
  u8 toggles[ROUNDS];  // Whether the round's own value would change its seat.
};
struct Round {
  u8 phase, entry, best, value;
};

struct State {
  std::array<Machine, MACHINES> machines;
  Round rounds[ROUNDS];
  u8 decided[ENTRIES + 1];  // Each value is the ballot that first proposed it.
  u8 last_decided, lost;
  u8 is_reading, readers_record, readers_floor;

  u8 named(const Machine& machine, int record) const {
    for (; record > 0; --record) {
      if (const u8 life = machine.admits[decided[record] - 1]) return life;
    }
    return 1;
  }
  bool sits(const Machine& machine, int record) const {
    u8 seat = machine.first_seat;
    for (; record > 0; --record) seat ^= machine.toggles[decided[record] - 1];
    return seat;
  }
  u8 vote(const Machine& machine, const Copy& copy, int record) const {
#ifdef DISKS_ARE_TRUSTED
    return kNamed;
#endif
#ifdef NEW_SEATS_ARE_TRUSTED
    if (!machine.first_seat) return kNamed;
#endif
    return copy.trusted || copy.life == named(machine, record) ? kNamed : kDoubtful;
  }
  bool is_enough(int round, int record, [[maybe_unused]] bool decides = false) const {
    int disks = DISKS;
#ifdef ONLY_DECISIONS_NEED_THREE
    if (!decides) disks = 1;
#endif
    int all = 0, sure = 0, seats = 0;
    for (const Machine& one : machines) {
      all += one.votes[round] != kNone, sure += one.votes[round] == kNamed;
      seats += sits(one, record);
    }
#ifdef ALL_BUT_ONE
    ++all;
#endif
#ifdef ONE_IS_SIDELINED
    int in_play = 0;
    for (const Machine& one : machines) in_play += one.votes[round] == kNamed && !one.is_sidelined;
    if (2 * in_play == seats && 2 * all > seats) return true;
#endif
#ifdef ANY_HALF_WILL_DO
    if (2 * sure == seats && 2 * all > seats) return true;
#endif
    return (2 * sure > seats && all >= disks) || all >= seats || all + (seats / 2 + 1) - seats >= 3;
  }
  void clear_votes(int round) {
    for (Machine& one : machines) one.votes[round] = kNone;
  }

  void steps(Search<State>& search) const {
    for (int r = 0; r < ROUNDS; ++r) propose(search, r);
    if (READER) read(search);
    for (int m = 0; m < MACHINES; ++m) strike(search, m);
  }

  void propose(Search<State>& search, int r) const {
    const Round& round = rounds[r];
    const u8 ballot = r + 1;
    if (round.phase == kDone) return;
    if (round.phase == kIdle) {
      for (u8 entry = 1; entry <= std::min(last_decided + 1, ENTRIES); ++entry) {
        State next = *this;
        next.rounds[r] = {kPreparing, entry, 0, 0};
        search.visit(next, "round %d begins for entry %d", r, entry);
      }
      return;
    }
    if (is_enough(r, round.entry - 1, round.phase == kAccepting)) {
      State next = *this;
      next.clear_votes(r);
      next.rounds[r].best = 0;
      ++next.rounds[r].phase;
      if (round.phase == kPreparing) {
        next.rounds[r].value = round.best ? rounds[round.best - 1].value : ballot;
        if (round.best) {
          for (Machine& one : next.machines) one.admits[r] = 0;
        }
      } else {
        search.require(!decided[round.entry] || decided[round.entry] == round.value,
                       "an entry has one value");
        next.decided[round.entry] = round.value;
        next.last_decided = std::max(last_decided, round.entry);
      }
      search.visit(next, "round %d ends phase %d", r, round.phase);
      if (SEATS && round.phase == kPreparing && !round.best && round.entry < ENTRIES)
        next.change_a_seat(search, r);
    }
    for (int m = 0; m < MACHINES; ++m) {
      if (!sits(machines[m], round.entry - 1)) continue;
      for (int c = 0; c < 2 && !machines[m].votes[r]; ++c) {
        State next = *this;
        Machine& machine = next.machines[m];
        Copy& copy = machine.copies[c];
        if (!copy.life || copy.record >= round.entry) continue;
        if (copy.record < round.entry - 1)
          copy = {copy.life, u8(round.entry - 1), 0, 0, copy.trusted};
        if (copy.promised > ballot) continue;
        copy.promised = ballot;
        machine.votes[r] = vote(machine, copy, round.entry - 1);
        if (round.phase == kAccepting) {
          copy.accepted = ballot;
        } else {
          if (copy.accepted != ballot) next.rounds[r].best = std::max(round.best, copy.accepted);
          if (round.entry < ENTRIES) machine.admits[r] = copy.life;
        }
        search.visit(next, c ? "round %d hears the clone of %d" : "round %d hears %d", r, m);
      }
    }
  }

  void change_a_seat(Search<State>& search, int r) const {
    for (int m = 0; m < MACHINES; ++m) {
      if (SEATS != (sits(machines[m], rounds[r].entry - 1) ? -1 : 1)) continue;
      State next = *this;
      next.machines[m].toggles[r] = 1;
      search.visit(next, "round %d ends phase 1, and will change the seat of %d", r, m);
    }
  }

  // The reader takes its record for the latest if enough witnesses know of nothing after it.
  void read(Search<State>& search) const {
    if (!is_reading) {
      for (u8 record = 0; record < last_decided; ++record) {
        State next = *this;
        next.is_reading = 1, next.readers_record = record, next.readers_floor = last_decided;
        search.visit(next, "a reader begins with the old record %d", record);
      }
      return;
    }
    search.require(!is_enough(ROUNDS, readers_record),
                   "an old record does not pass for the latest");
    for (int m = 0; m < MACHINES; ++m) {
      if (!sits(machines[m], readers_record)) continue;
      for (const Copy& copy : machines[m].copies) {
        if (!copy.life || copy.record + (copy.accepted != 0) > readers_record) continue;
        State next = *this;
        u8& held = next.machines[m].votes[ROUNDS];
        held = std::max(held, vote(machines[m], copy, readers_record));
        search.visit(next, "the reader hears %d", m);
      }
    }
  }

  void strike(Search<State>& search, int m) const {
    const Machine& machine = machines[m];
#ifdef CATCH_UP_IS_ENOUGH
    for (unsigned set = 0; set < 1U << WITNESSES && machine.copies[0].life > 1; ++set) {
      State next = *this;
      Copy& copy = next.machines[m].copies[0];
      int sure = 0;
      for (int other = 0; other < WITNESSES; ++other) {
        const Copy& source = machines[other].copies[0];
        if (!(set >> other & 1) || source.life != 1) continue;
        ++sure;
        copy.promised = std::max(copy.promised, source.promised);
        copy.accepted = std::max(copy.accepted, source.accepted);
      }
      copy.trusted = 1;
      if (2 * sure > WITNESSES) search.visit(next, "%d catches up from a majority", m);
    }
#endif
#ifdef THE_UNSEATED_FORGET
    if (!sits(machine, last_decided)) {
      State next = *this;
      next.machines[m].copies[0] = {machine.copies[0].life};
      search.visit(next, "%d is no witness, and forgets", m);
    }
#endif
    if (machine.last_life == LIVES) return;
    State booted = *this;
    const u8 life = ++booted.machines[m].last_life;
    {
      State next = booted;
      next.machines[m].copies[0].life = life;
      next.machines[m].copies[0].trusted = 0;
      search.visit(next, "%d boots", m);
    }
    if (!machine.is_lost && lost == LOST) return;
    booted.lost += !machine.is_lost;
    booted.machines[m].is_lost = 1;
    const Copy& disk = machine.copies[0];
    for (int c = 0; c < 2; ++c) {
      for (u8 record = 0; record <= disk.record; ++record) {
        // It keeps no vote, or none since it last accepted, or all.
        for (int kept = 0; kept < (record == disk.record ? 3 : 1); ++kept) {
          const u8 accepted = kept ? disk.accepted : 0;
          State next = booted;
          next.machines[m].copies[c] = {life, record, kept == 2 ? disk.promised : accepted,
                                        accepted, 0};
          search.visit(next, c ? "%d is cloned" : "%d boots from an old disk", m);
        }
      }
    }
  }
};

int main() {
  State first{};
  for (Machine& machine : first.machines) machine.copies[0].life = machine.last_life = 1;
  for (int m = 0; m < WITNESSES; ++m) first.machines[m].first_seat = 1;
#ifdef ONE_IS_SIDELINED
  first.machines[0].is_sidelined = 1;
#endif
  return Search<State>::run(first);
}
