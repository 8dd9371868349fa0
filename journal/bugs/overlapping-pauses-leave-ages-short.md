# Overlapping pauses of machines leave ages too short for good

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (1, A4, A20; faults.md, "Paused machines"): no age is too short. A paused machine's are short only "until it hears one that
was not paused with it". This stages the known issue of this name.

Steps: three machines. A worker of m2 crashes. A hypervisor pauses m1 from 0 to 1.5 s, and m2 from 1 to 3 s. (Here: SIGSTOP, and a
preloaded library that holds the clocks back.) m0 is never paused, but its agent is stalled from 1.7 to 3.4 s. Four seconds later each
machine asks silent(1 s). There are three rounds.

Seen: the reliable answers of m1, and of m0 which was never paused, have that worker's silent_for 1.3 s short. With the pauses alone
(STALL=0) these rounds show nothing, but random overlapping pauses of four machines of five left ages 13 to 62 ms short in most rounds.

## Cause

Cause (read): Links::observe_clock in src/protocol/links/links.cpp looks for a pause by the peer's clock LESS its hidden time, but gives the link's
clock the whole time. m1's own pause thus hides m2's, and m2's link sees times from after a pause that has not been made up for, which
the comment there forbids. m1 is told that bound, and places m2's earlier instants too late. Roster::update keeps the latest for good.
How the error reaches m0 was not traced.

CONTROL=1 has m1's pause 3 s sooner, so that they do not overlap.
