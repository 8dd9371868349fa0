# Over a long link, a short cut and then a restart of the sender's agent fail messages

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the newest changes to messages
- Promises: M10, M12
- Test: none. The finder's script holds
- Cost: none

## How it showed

With a round trip of 1 s, a cut of 4.5 s and a restart at the heal, ten messages ended `unknown`. No release had this.

## Cause

[A timeout that is carried over](../rules/a-restart-puts-off-no-timeout.md) left out the round trips of a dial.

## Fix

The view has each machine's transit from the last agent. Those trips now count, and a new agent always has time for a dial of its own.

A simulated test was withdrawn. It added 0.5 s each way to a running fleet, and its message then neither arrived nor failed in 60 s, with or without the fix. Whether the staging or the product is at fault is not traced.
