# After `silence_threshold` is raised during a cut, a reliable `freshest` is stale

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: K2, K16, K17, B8
- Test: `ReliableHolders.NoneIsReliableOnceARaisedThresholdBringsUnheardWorkersBack`
- Cost: none

## How it showed

The cut-off best holder was no longer silent, yet every answer was reliable and left it out.

## Cause

Clients judge life by the present threshold. The agent never judged a silent worker again without a new sign, so it did not [wait for that machine's claims](unheard-machine-hides-best-holder.md).

## Fix

An agent that takes up a longer threshold judges its silent workers again.
