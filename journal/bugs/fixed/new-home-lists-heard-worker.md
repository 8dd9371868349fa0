# A worker's new machine reliably lists it as never heard, seconds after its message was read

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A1, A17
- Test: `Recalling.ANewHomeAsksWhenItsWorkerWasLastHeard`
- Cost: A canvass for each move. A machine's recalls are 2 ms apart for each machine of the fleet, and an unheard worker may be `machine_unheard` meanwhile

## How it showed

Ten seconds after its message was read, the machine that took a worker over listed it as unheard for a minute.

## Cause

A machine asked the others only about the workers that it had at its boot.

## Fix

It asks about each that arrives. [The rule](../../rules/unknown-is-not-never.md) has the rest.
