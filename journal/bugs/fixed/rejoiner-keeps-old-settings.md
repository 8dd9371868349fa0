# A machine that joined again could not link after a size limit had changed

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R18
- Test: `test_a_machine_that_joins_again_takes_the_settings_that_it_missed`
- Cost: none

## How it showed

It joined, refused every link for its old `max_state_bytes`, and counted as dead.

## Cause

[The same](rejoiner-deletes-by-old-retention.md) as when it deleted state.

## Fix

It takes the member's settings.
