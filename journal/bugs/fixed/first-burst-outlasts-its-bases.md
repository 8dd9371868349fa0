# A burst that comes before any credit can wait until its bases are gone

- Rank: 3
- State: fixed
- Found by: the developers (models), when a test failed after a change that only moved its course
- Promises: I14
- Test: `Credit.KeepsTheQueueOfAnAgentThatIsOfferedTenTimesItsCapacityShort` in tests/sim/credit_test.cpp
- Cost: none beyond the memory that the plan has for spare bases

## How it showed

With other values of `HEARSAY_RIG_SEED`, that test failed in 2 runs of 6 on the last release, and in 3 of 6 afterwards. Up to 64 runs found their base gone, and were sent again.

## Cause

Each sender fills its window before it hears of any credit. The last run of that burst waited about 2 s, and the bases lasted about 1.5.

## Fix

An agent that is behind keeps three times as many spare bases, as far as its plan has memory for them. The test then passed on 7 seeds of 7. Large fleets in default bounds have no such memory, and gain nothing.
