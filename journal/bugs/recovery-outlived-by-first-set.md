# A recovery that lacks a worker drops its first version, if that is not yet saved

- Rank: 3
- State: open
- Found by: a staged simulation, from a lead of an independent tester (a model)
- Promises: none
- Test: `LostJoin.EndsTheMakingOfItsFirstSet`, expected to fail
- Cost: none

## How it showed

A recovered record arrived while a worker's first version waited for the disks. Afterwards a fetch no longer gave that version. Its publisher had not been told that it was saved. It was not run on real programs.

## Cause

Not traced. By reading, `Store::follow_owner` sets aside only what is synced, and the mailbox is not read again.

## Fix

The first guess was that the change of set outlived its worker, since a first term is 0 also for a worker that the record lacks. A change now ends once its column has no worker, or another owner. By reading that prevents a null pointer, but the test still fails. It was wrongly recorded as fixed for a while, since a filter had left the test out.

To try: take the mailbox's versions again once the worker is restored.
