# A receiver passes its memory bound while its senders restart

- Rank: 2
- State: fixed
- Found by: `hearsay-lone-agent --churn 0.3`
- Promises: 5
- Test: `Receiving.KeepsWithinTheLimitOnMappedColumns`
- Cost: none

## How it showed

With 0.3% of the workers restarting each second, a worker took 22 MiB at 8,000 ids, against 9 in a calm fleet. At 32,768 ids it took 42 of its 40.

## Cause

At the first message of a sender's new incarnation, `receive` looks at that sender's column of the view, to choose which earlier reading to keep. Queries go through a budget that unmaps the view at `groups_limit`. This look did not, and each fault maps 64 KiB. So a worker that asked nothing soon had the whole view resident.

## Fix

The look goes through the same budget.
