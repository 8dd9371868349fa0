# A loop on `fd(kRoom)` spins once its retry has failed for another reason

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: C9
- Test: `LongWaits.ASendThatFailsForAnotherReasonClearsTheSignOfRoom` in tests/runtime/long_waits_test.cpp
- Cost: none

## How it showed

After a retry had given `unknown_worker`, a loop on `fd(kRoom)` woke 800,000 times a second.

## Cause

Only a send that was accepted cleared the sign.

## Fix

Every send does.
