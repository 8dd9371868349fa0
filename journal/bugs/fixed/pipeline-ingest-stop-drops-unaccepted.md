# The example's ingest drops the clients that it had not accepted, and exits with 0

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the fixes of messages
- Promises: O8
- Test: `test_a_stopped_ingest_reads_the_clients_that_it_had_not_accepted` in tests/cli/test_pipeline_hand_overs.py
- Cost: Clients that keep coming hold up the stop for `-give-up`

## How it showed

1,000 clients each wrote a line and closed before the stop. 13 to 33% were lost, in 3 of 3 runs on a busy host.

## Cause

Closing a listener resets the connections in its backlog. We had thought of that in [the first fix](pipeline-ingest-deploy-drops-lines.md), and wrongly guessed that the window was too short to matter.

## Fix

It closes only after an `Accept` that began after the stop has found nobody.
