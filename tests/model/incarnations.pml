/*
 * How the starts of one machine's agent reserve their eras (src/protocol/epochs/reservation.cpp).
 *
 * Any step can be put off for ever, which stands for pauses, lost messages and cuts in either
 * direction. A new start ends the copy's last one wherever it was, and may find an old, empty or
 * cloned disk. The wall clock can read anything. The other machines lose power, and disks.
 *
 * Each WITHOUT_ macro takes one safeguard away, and each CLAIM_ macro asserts more than is true.
 * Every one of them must make an assertion fail.
 */

#ifndef COPIES
#define COPIES 1 /* Of the agent, running at once. */
#endif
#ifndef STARTS
#define STARTS 2 /* At most 3. */
#endif
#ifndef RESTARTS
#define RESTARTS 1 /* Of the other machines. */
#endif
#ifndef LAST_ERA
#define LAST_ERA 2 /* At most 4. */
#endif
#ifndef BYSTANDERS
#define BYSTANDERS 1 /* Machines that remember, but have no vote. */
#endif
#ifndef OWN_VOTE
#define OWN_VOTE 0 /* 1 if the starting machine is one of the three witnesses. */
#endif

#define WITNESSES (3 - OWN_VOTE)
#define OTHERS (WITNESSES + BYSTANDERS)
/* ONLY_WITNESS, with OWN_VOTE, makes the machine's own vote a majority. */
#if defined(WITHOUT_QUORUM) || defined(ONLY_WITNESS)
#define QUORUM 1
#else
#define QUORUM 2
#endif

/* A floor is an era and the nonce of the start that proposed it. */
#define CONTESTED 0
#define floor_of(era, nonce) ((era) * 4 + (nonce))
#define era_of(floor) ((floor) / 4)

#define bit_of(n) (1 << (n))
#define votes(set) (OWN_VOTE + (set & 1) + (set >> 1 & 1) + (set >> 2 & 1))
#define highest_up_to(set, limit)                 \
  ((limit) >= 4 && (set) & bit_of(4) -> 4 :       \
   ((limit) >= 3 && (set) & bit_of(3) -> 3 :      \
    ((limit) >= 2 && (set) & bit_of(2) -> 2 :     \
     ((limit) >= 1 && (set) & bit_of(1) -> 1 : 0))))
#define raise(x, to) x = ((to) > x -> (to) : x)

/* What each other machine holds about the starting one, in memory and on its disk. */
byte floor[OTHERS];
byte synced[OTHERS];

byte disk[COPIES]; /* The era on each copy's own disk. */
byte starts;
byte restarts;

/* History, which only the assertions use. */
byte spoken;                   /* A bit for each era that has been used. */
byte spoken_from_disk[COPIES]; /* The last one since this disk was last replaced. */
byte spoken_in_share[2];       /* The same as `spoken`, for each share of an era's numbers. */
bool witness_lost_disk;        /* Another machine's. */
bool own_vote_forgotten;

/* Scratch values, cleared after each step so that they do not tell states apart. */
byte machine, source, wall_clock, told;
#define step(body) atomic { body; machine = 0; source = 0; wall_clock = 0; told = 0 }

inline merge(mine, theirs) {
  if
  :: era_of(theirs) > era_of(mine) -> mine = theirs
#ifndef WITHOUT_CONTESTED_FLOORS
  :: era_of(theirs) == era_of(mine) && theirs != mine ->
     mine = floor_of(era_of(mine), CONTESTED)
#endif
  :: else
  fi
}

inline restart() {
  restarts++;
  if
  :: skip
  :: synced[machine] = floor[machine]
  :: synced[machine] != 0 ->
     select(told : 0 .. era_of(synced[machine]) - 1);
     synced[machine] = floor_of(told, CONTESTED);
     witness_lost_disk = witness_lost_disk || machine < WITNESSES
  fi;
  floor[machine] = synced[machine]
}

/* A witness that catches up may reach nobody, so catching up is gossip like any other. */
active proctype other_machines() {
end:
  do
  :: step(restarts < RESTARTS -> select(machine : 0 .. OTHERS - 1); restart())
  :: step(select(machine : 0 .. OTHERS - 1); select(source : 0 .. OTHERS - 1);
          merge(floor[machine], floor[source]))
  od
}

inline start() {
  starts++;
  nonce = starts;
  if
  :: copy == 0
  :: copy != 0 || starts > 1 ->
     select(told : 0 .. disk[0]);
     disk[copy] = told;
     spoken_from_disk[copy] = 0;
     own_vote_forgotten = OWN_VOTE
  fi;
#ifdef WITHOUT_DISK_FLOOR
  own = 0;
#else
  own = floor_of(disk[copy], CONTESTED);
#endif
  proposal = 0;
  recorded = 0;
  speaking = false;
  earlier = spoken;
  owed = spoken_from_disk[copy]
}

/* The machine's floor arrives. It remembers every earlier start up to that, unless all it holds is
 * our own proposal. */
inline hear() {
  told = (floor[machine] == proposal -> 0 : era_of(floor[machine]));
  raise(owed, highest_up_to(earlier, told))
}

inline gather() {
  hear();
#ifndef WITHOUT_REMEMBERED_FLOOR
  merge(own, floor[machine])
#endif
}

/* An agent speaks only once its clock has left the tick of its era, so `wall_clock` is the last
 * era that the clock has passed. */
inline propose() {
  select(wall_clock : 0 .. LAST_ERA - 1);
  raise(owed, highest_up_to(earlier, wall_clock));
  told = era_of(own);
#ifndef WITHOUT_CLOCK_FLOOR
  raise(told, wall_clock);
#endif
  proposal = floor_of(told + 1, nonce);
  own = proposal;
  recorded = 0;
#ifndef WITHOUT_OWN_SYNC
  disk[copy] = told + 1
#endif
}

#ifdef WITHOUT_NONCE
#define holds_proposal(floor) (era_of(floor) == era_of(proposal))
#else
#define holds_proposal(floor) (floor == proposal)
#endif

/* A request or answer that is lost leaves no more behind than gossip and a lazy write would. */
inline ask() {
  merge(floor[machine], proposal);
  if
  :: holds_proposal(floor[machine]) ->
     recorded = recorded | bit_of(machine);
#ifndef WITHOUT_WITNESS_SYNC
     synced[machine] = floor[machine]
#endif
  :: else -> hear(); own = floor_of(era_of(floor[machine]), CONTESTED)
  fi
}

#ifdef CLAIM_NO_LIMITS
#define may_repeat false
#else
#define may_repeat witness_lost_disk
#endif
#ifdef CLAIM_CLONES_ARE_ORDERED
#define may_fall may_repeat
#else
#define may_fall (may_repeat || own_vote_forgotten)
#endif

/* A witness divides an era's numbers among the other witnesses, and uses the share of the first
 * that voted for it. Within a share only a random offset differs, which the model leaves out. */
#if OWN_VOTE && !defined(WITHOUT_SHARES) && !defined(ONLY_WITNESS)
#define share (recorded & 1 -> 0 : 1)
#else
#define share 0
#endif

inline speak() {
  told = era_of(proposal);
  /* Promise 3: above each earlier start that the disk, the clock or a machine in reach recalls. */
  assert(told > owed);
  /* While all the witnesses keep their disks, no clock, disk or cut is an excuse. */
  assert(may_fall || told > highest_up_to(earlier, LAST_ERA));
  /* While the other witnesses keep theirs, no two starts or copies get the same numbers. */
  assert(may_repeat || !(spoken_in_share[share] & bit_of(told)));
#ifdef CLAIM_NO_SECOND_START_SPEAKS
  assert(earlier == 0);
#endif
  spoken = spoken | bit_of(told);
  spoken_in_share[share] = spoken_in_share[share] | bit_of(told);
  spoken_from_disk[copy] = told;
  speaking = true;
  recorded = 0;
  earlier = 0;
  owed = 0
}

#define starting (nonce != 0 && !speaking)
#define must_propose (proposal == 0 || own != proposal)

active [COPIES] proctype agent() {
  byte copy = _pid - 1;
  byte nonce, own, proposal, recorded;
  bool speaking;
  byte earlier; /* History: the eras that had been used when this start began. */
  byte owed;    /* History: the highest of them for which promise 3 has no excuse. */
end:
  do
  :: step(starts < STARTS && (copy == 0 || starts > 0) -> start())
  :: step(starting -> select(machine : 0 .. OTHERS - 1); gather())
  :: step(starting && must_propose && era_of(own) < LAST_ERA -> propose())
  :: step(starting && !must_propose -> select(machine : 0 .. WITNESSES - 1); ask())
  :: step(starting && !must_propose && votes(recorded) >= QUORUM -> speak())
  :: step(proposal != 0 -> select(machine : 0 .. OTHERS - 1); merge(floor[machine], own))
  od
}
