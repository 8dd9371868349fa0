# Machines that are paused together never count the pause, if their other neighbours were down well before it

- Rank: 2
- State: fixed
- Found by: the model that fixed the clients
- Promises: M36, L1
- Test: `UnsureTime` in tests/sim/unsure_time_test.cpp
- Cost: see [the rule](../../rules/a-wall-clock-moves-no-time.md)

## How it showed

m0 lost power 4 s before m1 and m2 were paused together for 10 s, and booted 3 s before they woke. Expired messages were handed over. So they are if every neighbour's agent starts only after the pause.

## Cause

It takes both [fellow-guest-hides-pause](fellow-guest-hides-pause.md) and [early-outage-hides-pause](early-outage-hides-pause.md). Only m0's wall clock shows the pause, and m2's clock denies it.

## Fix

It cannot be counted. In another history nobody is paused, and m0 boots behind a cut with its wall clock 10 s ahead. m1 and m2 read the same clocks and bytes in both. The first needs the messages to expire, and the second, in which clocks need not agree, needs them not to. To choose the pause would let any one machine with a wrong clock expire the queues of all its neighbours, and end their workers' `busy_for`.

That proof holds, but only for answers that must choose. [They now say that they cannot tell](../../rules/a-wall-clock-moves-no-time.md), which is true in both histories.
