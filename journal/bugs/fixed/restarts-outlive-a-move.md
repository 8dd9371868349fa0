# `restarts` keeps its old count between a move and the next start

- Rank: 3
- State: fixed
- Found by: the model that fixed [crash-loop-returns-after-move-back](crash-loop-returns-after-move-back.md)
- Promises: H26
- Test: `test_restarts_count_from_a_move_even_before_the_next_start`
- Cost: A question about a worker that has restarted reads the agent's list of names, once for each change of the fleet file

## How it showed

A worker restarted twice, and was moved to a machine that was down, or there and back. `why` and `silent` still said 2, though the count is since its machine booted or it moved.

## Cause

Only a start, or the new machine's word, cleared it.

## Fix

`presence` and `silent` give 0 if the fleet file has moved the worker since its last incarnation started. Both cases of the test failed before.

Clearing the count in the worker's agent was rejected. It would not help while the new machine is down, and a machine that was cut off goes by that count to tell its watches that they have missed a start.
