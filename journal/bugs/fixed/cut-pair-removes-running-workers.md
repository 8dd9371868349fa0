# A long cut between the two machines of a fleet removes the second one's running workers as it ends

- Rank: 1
- State: fixed
- Found by: the simulator, with `--churn` and seed 91000303 on ed01f921
- Promises: R15, R16
- Test: `DoesNotCountWhileNeitherHearsTheOther` in tests/sim/watched_absence_test.cpp
- Cost: while one machine of two is down, no time counts towards any removal

## How it showed, and its cause

`removed: t3 was away for only 0.019 s`. The first witness had been cut off for longer than `remove_after`. A tenth of a second after the heal it removed a worker that ran on the other machine. With `state_retention` set and a cut as long, that would take the worker's saved state, which is why this has rank 1. An independent tester (a model) then showed both on the real programs.

Time stops counting in a wide outage: when the agent does not hear half of the fleet, or misses two or more machines that make a quarter. In a fleet of two, the agent alone is half, and misses only one. So it took its own cut for the other's absence. Its proposal could not be decided without the other machine, and was decided by that machine's return.

## Fix

An agent that misses some machine and hears none counts no time. The test failed without that, and also shows that a closed worker still goes afterwards.

A machine that has truly been unheard for `remove_after` can still lose a worker in the instant of its return, since a proposal takes time. That is within the promise.
