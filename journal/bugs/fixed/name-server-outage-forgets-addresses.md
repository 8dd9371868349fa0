# An outage of the name server makes agents forget addresses

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was other systems' reports
- Promises: R26, M10
- Test: `LookingUp.KeepsAnAddressThroughEachRestartInAnOutageThatLooksLikeADenial`
- Cost: the address of a name that is gone is dialled for 10 minutes more

## How it showed

With a source after `dns` in nsswitch.conf, an agent that restarted in the outage was not dialled again.

## Cause

The C library then reports an outage as a name that is gone.

## Fix

A denial is believed only once dials have failed, and the name has been denied, for 10 minutes on end. Asking the name server directly would tell the two apart at once, but doubles the queries, and is wrong where names come from elsewhere.
