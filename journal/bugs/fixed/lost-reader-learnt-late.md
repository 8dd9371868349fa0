# A machine that boots can lack a lost reader, and later take it for a new loss

- Rank: 3
- State: fixed
- Found by: the simulator, at seed 880001542
- Promises: promise 1
- Test: `KeptIncarnations.ALostReaderThatHasMovedIsStillListedWhereItRead` and `ASubjectsMachineThatLearnsLateOfALostReaderPassesItOn`
- Cost: 8 bytes for each worker id

## How it showed

`freshest` was not reliable for a second in a fleet that had been calm for seven. Before that, it had named no `lost_reader` where there was one.

## Cause

Two machines list a lost reader: its own and the subject's. The reader had moved, so the machine on which it read stopped listing it, and its new one had rebooted. The subject's machine had rebooted too. It learnt of the loss only after the asker had taken its feed, and gave the feed no new version for that. So the asker heard of it with the next repair, seconds later, and waited for other machines to fill the place.

## Fix

A machine lists the lost readers of every worker that is or was its resident. Whenever what it lists changes, it says so. That replaces the special case for a reader that had just moved in.
