# Just after a reboot, a machine reliably lists its own workers as unheard for ever, though they were heard a second ago

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A1, A17
- Test: `Recalling.ABootedMachineDoesNotCallItsWorkerUnheardBeforeItHasAsked`
- Cost: none

## How it showed

For 40 ms after a boot, a machine reliably listed a worker that had been heard a second before. In the test it did so for good.

## Cause

Only the roll said that the agent was undecided, and not its own view. And the recall was made once, whoever answered.

## Fix

[The rule](../../rules/unknown-is-not-never.md) has it.
