# A removed machine never joins again if the members that it was given have left

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: tests/cli/test_joining.py
- Cost: up to 3 s at a boot while the other machines are off

## How it showed

Every machine of a loaded fleet was replaced three times over. One that had joined early rebooted, and was away for longer than `remove_after`, which was 8 s. Its agent then started again every 7 s, and never served. The manual says that the same command needs none of its addresses to answer.

## Cause

The agent reached members by its record, and was told of its removal. To join again it asked only the addresses of `--join`, which had all left. It then fell back on its record, and was told the same.

## Fix

If none of the given addresses answers, it asks three machines of its record, and others at the next try. Each address that is off takes about a second, so a boot while all are off listens up to 3 s later.

A first fix did so only if the run folder had lost its view, to spare boots. That never applied: a removed agent deletes the whole folder.
