# Near the least `agent_memory`, gaps and retired workers' contacts come on top of the bound

- Rank: 3
- State: fixed
- Found by: the model that fixed messages, from a reviewer's suspicion
- Promises: B5
- Test: `UnlearntGaps.OnAFullDiskStayWithinTheLeastBound` in tests/sim/gap_bounds_test.cpp; `Replacing.AtTheLeastBoundNewSendersWaitUntilThoseThatRetiredHaveBeenRead` and `UnsettledMessagesOfRetiredWorkersKeepNoContactAndCanStillBeSettled` in tests/sim/turnover_test.cpp
- Cost: a sender that is too far behind with its outcomes gets `unknown`

## How it showed

In the simulator, at the least bound for 20 workers, each had 60,000 gaps that their senders could not learn of, and the disk was full. The agent passed its bound. With a working disk and 40,000 each it did not, and real agents were not tried.

Contacts beyond the plan have no cap either, but for one for each worker id. Each takes 672 bytes, and stays only while its retired worker has a message unconfirmed or an outcome unread. We have not seen those pass a bound.

## Cause

Both [take their memory from the other budgets](gaps-outside-memory-plan.md), and at the least bound those are already at their least.

## Fix

Gaps have [a fixed budget](../../tables-of-outcomes.md). A retired sender's contact is taken back once its messages have been read, settled or not, since nobody reads its outcomes.
So a cap on contacts no longer [keeps new workers out](unconfirmed-retired-senders-block-new.md): at the bound they wait only until the reader has read. The two tests of contacts failed before the fix, and the first was the expected failure.
