# A worker that has just moved can be `machine_unheard` for a moment, though its machine is in reach

- Rank: 3
- State: fixed
- Found by: the project's benchmark
- Promises: the causes of silence
- Test: `EarlyStamp.OneThatHasMovedBeganAfterTheLastBeatOfItsNewMachine` and `TheFirstOfABootBeganAfterTheLastBeatOfThatBoot`
- Cost: 8 bytes an id in the view

## How it showed

[The study of unusable polls](../../unusable-polls.md) has it. Asking again gives the right cause.

## Cause

Its stamp overtook its new machine's roll, and only a successor on the same machine was dated by the last beat.

## Fix

The first number of a stay is fixed by the move and by its machine's boot. While that machine's roll lacks the start, the view has the number. An asker that has it knows that the worker began after that machine's last beat.

The same goes for the first start after a reboot. Where the asker cannot know the number, [the moment remains](../stamp-overtakes-move.md).
