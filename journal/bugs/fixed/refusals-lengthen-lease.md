# A sender whose letters were turned away could keep its room for 51 s

- Rank: 3
- State: fixed
- Found by: the model that fixed messages, from a reviewer's suspicion
- Promises: O1
- Test: `RoomGrants.RefusalsOfLettersThatWereNotLateLengthenNoLease` in tests/sim/overload_test.cpp
- Cost: none

## How it showed

Only in a test of `RoomGrants` alone. After ten refusals in a row, a sender that then sent nothing kept most of the ring from others.

## Cause

[Each refusal doubled the lease](late-letter-starved-by-full-queue.md), also when the letter had come in time and lost its room to another.

## Fix

Only a refusal that follows a lapsed grant doubles it. So a lease is at most about twice the time that the sender's last letter took. The test failed before the fix.
