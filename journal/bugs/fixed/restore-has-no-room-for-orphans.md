# A backup with many workers of departed machines cannot be restored

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: W7, W8
- Test: `test_workers_whose_machines_have_left_take_no_room_where_they_are_restored`
- Cost: such a worker uses two moves, and afterwards opens only with `join`, as before the loss

## How it showed

Of 96 such states, 18 found no room on three machines, and no new worker could join afterwards.

## Cause

`restore` moves each onto its host for good, where it takes a mailbox.

## Fix

`restore` hands each back once it is saved, by a new change, `HandBackWorker`, to its old machine or any other that is written off. Its mailbox then [makes room for the next](retired-jobs-block-new-joins.md).

Letting `EditWorker` name a retired machine would have needed no new change, but then a file's late move would evict a worker where today it is refused.

Taking any machine [was a mistake](restore-piles-workers-on-leaver.md). In a fleet that is not joinable, restored workers stay on their host, and `restore` fails for those that do not fit.
