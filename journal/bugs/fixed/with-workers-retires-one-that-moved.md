# `retire machine --with-workers` retired a worker that had moved away

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R1, S1
- Test: `test_a_file_retires_no_worker_on_a_machine_that_it_has_left`
- Cost: a file must have a worker on its present machine to retire it

## How it showed

The command ran on a stale view. A worker that had since joined another machine was retired, and its copies deleted.

## Cause

`retired` was taken from a line of any age.

## Fix

A file that retires a worker on a machine that it has left is refused, and the next edit brings that line up to date. Demanding the present `moves` would also refuse fair edits, since the record raises late ones by itself.
