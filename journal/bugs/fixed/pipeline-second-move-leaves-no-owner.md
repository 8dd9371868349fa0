# Moving the example's two aggregators in turn leaves samples with no owner

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the clients
- Promises: O8
- Test: `test_a_successor_owns_its_keys_once_it_says_that_it_runs` in tests/cli/test_pipeline_hand_overs.py
- Cost: After a move, "running" comes up to half a second later

## How it showed

The second was moved as soon as the first's successor logged "running". 15 to 40 samples were refused, in 3 of 3 runs.

## Cause

A start ends a drain only by a later entry of the record. The successor logged "running" before it.

## Fix

It logs that once its group shows it as an owner. The next one's leave is then a later entry, so no ingest sees both draining.
