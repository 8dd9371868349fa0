# While another sender kept a queue at its quota, a large message on a modest link was sent and turned away for ever

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), recent fixes
- Promises: O5, O9, B4
- Test: `SharedPools.ALateLetterGetsIntoAQueueThatAnotherSenderKeepsFull` in tests/sim/shared_pools_test.cpp
- Cost: If such a message expires on its way, its room stays reserved for up to twice as long as its last lease

## How it showed

One message of 1 MB at 20 Mbit/s had no outcome after 40 s, and was sent 28 times, while the receiver took 200,000 others.

## Cause

A lease was meant to double with each refusal. But the account ended with the lease, before the letter came, so each refusal was the first. [The earlier fix](late-letters-turned-away-for-ever.md) helped only where the room was still free.

## Fix

An account whose letter was turned away outlasts its lease by a minute, holding no room. The lease doubles up to nine times. A dead sender's account is dropped with its route, so it cannot hold the longer lease.
The count starts again with each letter that gets in, so each such message is still sent a few times.
