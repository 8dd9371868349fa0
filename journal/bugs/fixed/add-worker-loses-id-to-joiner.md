# `fleet add worker` loses its id to a worker that joins in the same moment, and leaves the file refused

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the operator's tools
- Promises: R1
- Test: `test_an_added_worker_gets_another_id_if_one_that_joins_takes_its_first`
- Cost: a second try skips 16 ids, which later joins fill

## How it showed

The command exited with 0, and the worker was not added. Every later edit of that file failed, in 3 of 3 runs.

## Cause

The command and the record both take the lowest new id, and nothing reserves it.

## Fix

If the command sees that the running fleet has given the id to another, it makes the edit again further on. After four tries it puts the file back, and exits with 1.

It sees that only if this host has an agent that judges the file within 2 s. Otherwise it says, as before, that the edit is not yet in force. `fleet add machine` has the same race with a machine that joins, and does not try again.
