# What an expired message taught is dated as if a query had taught it

- Rank: 3
- State: open
- Found by: the simulator
- Promises: none
- Test: none is staged; `hearsay-sim --seed 806` at commit aeb1c683
- Cost: none

## How it showed

`unheard_for` was 1.177 s, where the truth was 1.084 s. The worker's last two messages had expired, and their knowledge arrived 66 ms after they were sent.

## Cause

This is from the trace and from reading. A sender's agent dates a hearing by the departure of a message that is accepted. Knowledge that arrives with no acceptance shows only in the receiver's claim, which is dated by when the event was made, or 0.4 s before it was noticed.

## A likely fix

Let a claim say that its time is exact, as it is for a row that the agent merged itself.
