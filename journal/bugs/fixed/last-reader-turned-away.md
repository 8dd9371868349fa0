# A machine that was paused while others died never learns of the only living reader and holder

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), known
- Promises: K2, K16, K18, B8
- Test: `ReliableHolders.AMachineThatSleptThroughTheLossOfTheBestLearnsOfTheSurvivor` in tests/sim/reliable_holders_test.cpp
- Cost: one repair from every machine when an agent wakes to a loss

## How it showed

An agent was paused while the machines of a subject's last readers lost power. It then reliably named nobody, for good, though the others named the one survivor.

## Cause

On waking it took the dead for alive until it had caught up. The survivor's claim came first, found the table full, and was never made again.

## Fix

See [whoever drops a claim asks again](../../rules/whoever-drops-a-claim-asks-again.md). Until that repair is done, an answer that rests on the loss is not reliable. The test failed before the fix. The script and its control hold now.

In the script every machine now names the survivor, but as not reliable: all the listed holders were lost after the subject's successor was learnt of, which is the limit in [quick-restart-freezes-runners-up](quick-restart-freezes-runners-up.md). In the test nobody has learnt of the successor, and the answer is reliable.
