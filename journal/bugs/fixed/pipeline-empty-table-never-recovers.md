# The example's last aggregator ends with an empty table, and its successor waits for ever

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), of the clients
- Promises: O8
- Test: `test_the_last_aggregator_is_deployed_with_an_empty_table` in tests/cli/test_pipeline_hand_overs.py
- Cost: none

## How it showed

Two aggregators were scaled in to one before any sample, and that one was deployed. Its successor never ran, in 4 of 4 runs.

## Cause

The leaver's roll made a round, whose stamp was saved. The stop went by the rows, and needed no keeper. The successor went by the stamp, and needed one.

## Fix

Both go by the rows: no round is saved while the table has none.
