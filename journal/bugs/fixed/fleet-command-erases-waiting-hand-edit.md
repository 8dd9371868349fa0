# A command erased a hand edit that was waiting

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was joins, leaves and edits
- Promises: R2
- Test: `test_a_command_keeps_a_hand_edit_that_waits`
- Cost: none

## How it showed

`fleet add worker` took `optional` out of another line, while most witnesses were away.

## Cause

[The rule for changes](../../rules/only-changes-are-wishes.md) brought this in: a command gave every tie to the running fleet.

## Fix

It does so only once the agent has judged the file.
