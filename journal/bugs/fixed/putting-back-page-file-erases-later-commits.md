# The advised cure for a damaged page erases later commits

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `TroubledLogs.APageThatAllHaveLostIsNamedAndItsFileCanBePutBack` checks the advice
- Cost: none

## How it showed

An operator followed the agent's advice, and copied a file of pages back from a backup. That erased the pages of later commits.

## The cause

A file grows until it has 16 MiB, so a backup's may be shorter.

## The fix

The advice is now to lay the backup over the file, with `dd conv=notrunc,sparse`. Pages never change, so that loses none.
