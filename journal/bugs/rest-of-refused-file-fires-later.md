# A refused file that stays installed makes its other retirements at a later start of the agent

- Rank: 1
- State: open
- Found by: an independent tester (a model), of the fixes of the clients and the operator's tools
- Promises: R4
- Test: tests/bugs/rest-of-refused-file-fires-later.sh
- Cost: no command edits a file whose retirements were refused, until `hearsay fleet show` has replaced it

## How it showed

A stale file retired a machine with its two workers, and was refused since one had moved. The machine and the other worker were retired all the same: by an unrelated edit in 3 of 3 runs, and in 3 of 3 by a restart of the agent once the moved worker had retired.

## Cause

An edit brought the stale line up to date, which was the only ground for the refusal. And a starting agent judges its file afresh, by a record that may no longer have that ground.

## Fix

The edit is fixed: it fails if the file has a retirement that the running fleet has refused (`test_a_file_retires_no_worker_on_a_machine_that_it_has_left`).

The restart is open, and no fix was built. The log now says that each start tries the file again. An agent could remember the digest of a file that contradicted the record. But a machine that was away meanwhile would still propose its own copy, so a whole fix needs the record to remember it.
