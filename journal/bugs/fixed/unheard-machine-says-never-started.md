# A worker that runs on a cut-off machine is reliably called `never_started`, if it ran before that machine's last boot

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to liveness and the dashboard
- Promises: L7, L9
- Test: `PresenceOfAWorker.OnlyAMachineThatIsHeardCanSayThatItHasNotStarted` in tests/sim/presence_test.cpp, and the check `cause` of the simulator
- Cost: none

## How it showed

A machine booted, was heard, and was cut off before its worker started again. `why` said that the worker had not started, while it had run for 6 s. [Naming only causes that were seen](../../rules/only-causes-that-were-seen.md) caused this, and it was never released.

## Cause

`Life::cause` gave `never_started` for a lost life before it asked whether the machine was heard. That order was chosen to keep `Roster.AWorkerThatItsMachineNoLongerListsAfterARebootDoesNotRun` close to what it had demanded. Its worker is retired, so no roll renews it, and it turns `machine_unheard`. That cause is true, and bending the code to the test was the mistake.

## Fix

The machine must be heard first. That test now demands the lost phase itself, and still the sure outcome that follows from it. The simulator refuses `never_started` on a report that is a second old. The new test failed before the fix, and the script now holds.
