# The limit on turns makes a far machine take several times as long to catch up after a pause

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the newest changes
- Promises: I4
- Test: `Overload.APauseAloneOrBesideSpareCpuLimitsNoTurn` in tests/sim/overload_test.cpp
- Cost: a stall and then a pause, on a machine with no CPU to spare, still bring the limit

## How it showed

At a round trip of 200 ms, an agent was stopped for 0.1 s, ran one turn, and was stopped for 2 s. Messages then stayed over a second late for about 4 s, where they had for 0.7 s. None failed. No release had this.

## Cause

[The limit](long-turns-fail-messages.md) took any long wait after a busy turn for work. What it allows for a turn holds for a whole round trip, so on a far link it is eased slowly.

## Fix

Turns grow step by step, so a long one counts only after one of over 50 ms. And the limit is dropped at the next turn if the machine had CPU to spare. Without any, nothing that the agent measures tells two stalls in a row from overload.

The tester also saw a plain pause cost about 3 s on that link, with or without the limit. In the simulator that takes 0.4 to 2.6 s. It is not traced.
