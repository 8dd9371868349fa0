# A backup from a fleet of one decides alone, though the file lists more

- Rank: 1
- State: fixed
- Found by: the simulator
- Promises: S4
- Test: `OutgrownBackup.DeniesNothingWhileItsFileListsTheOthers`
- Cost: a fleet of one or two that boots with more machines in its file is unsure until up to two of those have started, or are retired

## How it showed

A fleet had grown from one machine to two. The first got an old backup behind a cut, and gave a sure `empty`.

## Cause

Its record had one witness, so asking "all, of any life" asked only the lost disk.

## Fix

While all of fewer than three witnesses are doubtful, the record stands still until the first three machines of the file have shown that they have no later one.
