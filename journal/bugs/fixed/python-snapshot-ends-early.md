# Python: a snapshot that was partly read ends silently in the next loop, as if it were whole

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: S20, S21, P1
- Test: `test_a_snapshot_goes_on_where_its_last_loop_stopped` in tests/python/test_state.py
- Cost: none

## How it showed

After `next(iter(snapshot))`, a loop over the snapshot gave nothing, and no error.

## Cause

Each loop dropped the stream as it ended, and no stream was taken for the end.

## Fix

A loop that is left keeps the stream. One whose reading raises drops it, since a traceback could keep the agent's desk
for long, and later loops raise too. The test failed before and passes now. The script and its control hold.
