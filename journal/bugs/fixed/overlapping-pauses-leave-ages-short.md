# Overlapping pauses of machines leave ages too short for good

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `OverlappingPauses`
- Cost: a clock that jumps ahead for no pause now moves the whole fleet's on, and not only its neighbours'

## How it showed

Promise (1, A4, A20; faults.md, "Paused machines"): no age is too short. A paused machine's are short only "until it hears one that
was not paused with it". This stages the known issue of this name.

Steps: three machines. A worker of m2 crashes. A hypervisor pauses m1 from 0 to 1.5 s, and m2 from 1 to 3 s. (Here: SIGSTOP, and a
preloaded library that holds the clocks back.) m0 is never paused, but its agent is stalled from 1.7 to 3.4 s. Four seconds later each
machine asks silent(1 s). There are three rounds.

Seen: the reliable answers of m1, and of m0 which was never paused, have that worker's silent_for 1.3 s short. With the pauses alone
(STALL=0) these rounds show nothing, but random overlapping pauses of four machines of five left ages 13 to 62 ms short in most rounds.

## Cause

Links::observe_clock in src/protocol/links/links.cpp looks for a pause by the peer's clock LESS its hidden time, but gives the link's
clock the whole time. m1's own pause thus hides m2's, and m2's link sees times from after a pause that has not been made up for, which
the comment there forbids. m1 is told that bound, and places m2's earlier instants too late. Roster::update keeps the latest for good.
How the error reaches m0 was not traced.

## Fix

A correction errs on the long side, so neighbours were told the system clock alone, or one correction would set off the next. Now a machine keeps apart the share of its corrections that is proven, a lower bound on its pauses, and tells its system clock plus that. It never runs ahead of true time, so nothing is set off, and a machine that has made up for its pause shows a neighbour's like any other. No format changes: frames already say what to subtract.

| Option | Why not |
|---|---|
| Compare whole clocks | One long correction, or a clone's false one, would spread and grow |
| Let a later report lower a worker's last sign | It mends one of many ages, and only afterwards |
| Distrust a neighbour that is owed time | If nobody shows it its pause, it stays unheard for good |

An agent of 0b717b7d tells no proven time, so its pause can still hide a neighbour's. The simulator's random runs have no pause that stops a clock, so they missed it.
