# A founder that doubts its record still opens workers and answers alone

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: S4
- Test: `JoinableFounder.*`, `OutgrownBackup.OpensNoWorkerThatHasMovedSince`, `OutgrownBackup.DeniesNothingWhileTheSecondMachinesFileListsTheOthers`
- Cost: such a machine opens no worker until it meets the others, or gets `fleet recover`

## How it showed

A joinable founder had grown to three, and booted behind a cut with an empty or old disk. It opened a worker that ran elsewhere, under a lower incarnation, and `silent` was reliable about one machine of one.

Reading found a second case. A fleet grew to two by the founder's file, and to five by the second machine's. With a backup on the first and an empty disk on the second, the first gave a sure `empty`.

## Cause

Only the record stood still. The founder was its own majority of witnesses, so it took an era. In the second case the other machine had the doubt, but no vote.

## Fix

A machine in such doubt takes no era, like any that lacks its witnesses. The doubt ends once it has the record of a machine that has an era, which by the same rule is past it. A link that is dialled to it stays open to bring that record.

| Option that lost | Why |
|---|---|
| Hold back starts and each kind of answer one by one | The era already guards all of them |
| The founder sends the second machine a query, which that refuses while in doubt | It was built, and mended only the second case |
