# In the example, the last keeper of a dead aggregator's table ends after 5 s

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), of the clients
- Promises: O8, O9
- Test: `test_the_last_keeper_of_a_dead_aggregator_stays_for_its_successor`
- Cost: a rolling deploy waits at the last keeper of an aggregator that is dead or out of reach, until that is back, taken over or retired. A successor waits while half of the witnesses are off

## How it showed

A machine died during a rolling deploy. Both keepers of its aggregator exited with 0 before it was taken over, and its table was gone.

## Cause

A keeper gave the others 5 s to catch up, and then went whatever they held. They pull only from the subject.

## Fix

It [stays until another holds that round](pipeline-deploy-trusts-stale-keepers.md#fix), or the subject has retired.

A successor now also waits while its fetch says that a later round may be saved out of reach. That was a lead of the same tester's, and has no test.
