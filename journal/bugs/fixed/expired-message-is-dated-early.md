# What an expired message taught is dated as if a query had taught it

- Rank: 3
- State: fixed
- Found by: the simulator, seed 806 of aeb1c683
- Promises: none
- Test: `Grounds.WhatAnExpiredMessageTaughtIsDatedByTheDepartureOfItsRow`
- Cost: none

## How it showed

`unheard_for` was 1.177 s, where the truth was 1.084 s. The worker's last two messages had expired, and their knowledge arrived 66 ms after they were sent.

## Cause

This is from the trace and from reading. A sender's agent dates a hearing by the departure of a message that is accepted. Knowledge that arrives with no acceptance shows only in the receiver's claim, which is dated by when the event was made, or 0.4 s before it was noticed.

## Fix

The row that is sent for an expired message carries its time of departure. The answer gives that back if the row had news of its worker, and the sender's agent dates the hearing by it. The test's age was 407 ms too long, and is now under 10. The seed's own commit was not run again.
