# Purges and watches take two owners of a column for one worker

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_commands_and_watches_tell_the_owners_of_a_column_apart`
- Cost: a purge by sender spares what waits behind unread messages of an earlier owner

## How it showed

A purge of one sender dropped the messages of the worker that had its column before. A watch called the first start of the new owner a restart.

## Cause

Both compared columns.

## Fix

They compare whole ids.
