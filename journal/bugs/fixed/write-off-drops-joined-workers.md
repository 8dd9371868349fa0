# `fleet write-off` deleted joined workers from the only file that had them

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: W8, L12
- Test: `test_an_edit_keeps_the_joined_workers_that_no_record_has`
- Cost: none

## How it showed

The restore after the loss of every disk failed if any worker had joined.

## Cause

An edit dropped every joined worker that it had not changed, as if a record had them.

## Fix

It drops only lines that a running record has just so. [Only what has changed is a wish](../../rules/only-changes-are-wishes.md).
