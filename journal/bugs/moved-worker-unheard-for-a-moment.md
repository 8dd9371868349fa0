# A worker that has just moved can be `machine_unheard` for a moment, though its machine is in reach

- Rank: 3
- State: fixed
- Found by: the project's benchmark
- Promises: the causes of silence
- Test: `EarlyWord.OneThatHasMovedBeganAfterTheLastBeatOfItsNewMachine`
- Cost: 8 bytes an id in the view

## How it showed

[The study of unusable polls](../unusable-polls.md) has it. Asking again gives the right cause.

## Cause

Its stamp overtook its new machine's roll, and only a successor on the same machine was dated by the last beat.

## Fix

The first number of a stay is fixed by the move and by its machine's boot. While that machine's roll lacks the start, the view has the number. An asker that has it knows that the worker began after that machine's last beat.

Taking any number of the new stay would be unsafe: it may be a clone's, or have died with a boot. So the moment remains where the stamp also overtakes the move's entry, where the asker's machine has been out of touch, and for the first start after a reboot. The cause is then as the manual has it: no agent has vouched for the worker.
