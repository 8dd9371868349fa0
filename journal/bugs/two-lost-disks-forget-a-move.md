# Two founders of three lose their disks behind a cut, and forget a move

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Promises: none
- Test: tests/bugs/two-lost-disks-forget-a-move.sh, expected to fail
- Cost: none

## How it showed

A file of three had grown to six by joining, and a worker had moved to a joiner. Two of the three booted behind a cut, with empty or old disks. Fetches were rightly unsure. But `silent` was reliable and called the worker `never_started`, and it opened on its old machine too.

## Cause

They have the files, the disks and the silence of two that boot while the third is dead and nothing has joined. Those must serve, since a fleet of three outlives one machine.

## Fix

None yet. Waiting for the third disk would stop every such fleet, so the second start stays a limit in the manual. The answers could be unreliable until a machine's life is admitted or it hears three disks. That is not tried, and would leave two that boot beside a dead third with only `reliable_in_view`. Listing five founders rules it out for any two disks.
