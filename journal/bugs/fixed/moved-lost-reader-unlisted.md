# A machine that boots never learns a lost reader that has moved

- Rank: 3
- State: fixed
- Found by: the simulator, seed 113002384 of a commit that was not kept
- Promises: K18
- Test: `ReliableHolders.ALostReaderThatHasMovedIsNamedAfterItsSubjectsReboot`
- Cost: one more claim for each such subject, when any worker of the new home starts or comes back

## How it showed

Three machines gave no `lost_reader` for 6 s. An unrelated restatement then brought it, and a calm answer was not reliable for a second.

## Cause

The subject's machine and the reader's list a lost reader. The first had rebooted. The second had become another by a move, and that one had never put the subject in its feed.

## Fix

The new home restates such subjects once the worker starts there.
