# A stopped ingest of the example exits with 0, though it saw its last batches fail

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the clients
- Promises: O8
- Test: `test_a_stopped_ingest_exits_with_1_if_a_batch_fails_after_it_has_left`
- Cost: none

## How it showed

An aggregator was killed half a second after the ingest's stop. The ingest logged that its messages had ended as `unknown`, and exited with 0.

## Cause

It counted outcomes for the last time before a close that waited for up to 2 s more.

## Fix

It spends those 2 s counting, and then closes without a wait.
