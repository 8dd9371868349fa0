# A machine that missed a worker's last incarnation calls it `machine_unheard` for good, though its machine is heard

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), core
- Promises: K2, L7
- Test: `PresenceOfAWorker.ARebootEndsAnIncarnationThatTheAskerMissed` and `ARebootEndsOneThatTheAskerMissedAfterAMove` in tests/sim/presence_test.cpp
- Cost: none

## How it showed

While one agent was down, a worker elsewhere restarted and sent a message, and then its machine rebooted. 20 s after that agent was back it reliably said `machine_unheard`, and the other four `never_started`.

## Cause

A holder's claim named an incarnation that the roster lacked. The asker took that for one whose report was still on its way, but the rebooted machine would never speak for it.

## Fix

When a worker's machine reports that it has not started, a claimed incarnation from before that boot or that stay is [lost](../../rules/only-causes-that-were-seen.md) too. The roster raises the life's binding to cover it. It does not take the incarnation over, since a watch could not then tell whether it had missed others. So a watch says nothing of this one.

Both tests failed before the fix. The script and its control hold.

The simulator never doubted a `machine_unheard` of a worker that had ended. Its `cause` check now forbids one from a machine that has been joined for 5 s, except in an incarnation's first second.
