# A forced move was called taken up while it waited

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: L12
- Test: `test_a_forced_move_that_waits_is_not_called_taken_up`
- Cost: none

## How it showed

With most witnesses off, `--force` on a waiting move said that the fleet had taken it up.

## Cause

No field of the names shows it.

## Fix

After `--force`, the agent must also have judged the whole file.
