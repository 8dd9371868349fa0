# The late roll of a scale-in that crashed deletes what the next leaver has handed over

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), of the clients
- Promises: O8
- Test: `test_the_late_roll_of_a_try_that_crashed_voids_no_later_gifts`
- Cost: one request for each roll, and a dead leaver's roll holds its reader up for 2 s

## How it showed

While one aggregator's agent was away for 3 s, a scale-in was killed and another was made. Of 20,000 confirmed samples, over 1,000 were lost, and nothing said so, in 4 of 6 turns.

## Cause

Channels have no order between them. The returning aggregator read the second leaver's roll and gifts, and then the first one's roll, which voided them. [Taking turns](../../rules/a-hand-over-commits-in-one-step.md) ruled out only leavers that live.

## Fix

Before it acts on a roll, an aggregator asks the sender whether that incarnation has its turn now. If so, every gift that it has read is from an earlier turn. Otherwise it rejects the roll, and a leaver that lives tries again.

To judge by `Presence` would not do, since that lags just when an agent returns. Gifts for each giver would make rows grow, and a late roll would still be wrong about who has retired.
