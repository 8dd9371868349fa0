# Near the least `agent_memory`, gaps and retired workers' contacts come on top of the bound

- Rank: 3
- State: open
- Found by: the model that fixed messages, from a reviewer's suspicion
- Promises: B5
- Test: `UnlearntGaps.OnAFullDiskStayWithinTheLeastBound` in tests/sim/gap_bounds_test.cpp, expected to fail
- Cost: none

## How it showed

In the simulator, at the least bound for 20 workers, each had 60,000 gaps that their senders could not learn of, and the disk was full. The agent passed its bound. With a working disk and 40,000 each it did not, and real agents were not tried.

Contacts beyond the plan have no cap either, but for one for each worker id. Each takes 672 bytes, and stays only while its retired worker has a message unconfirmed or an outcome unread. We have not seen those pass a bound.

## Cause

Both [take their memory from the other budgets](gaps-outside-memory-plan.md), and at the least bound those are already at their least.

## Fix

Not found. Senders now wait at half the memory on a full disk, but a backlog that is already queued still makes gaps. To reserve the worst case would raise the least bounds, so old fleet files would be refused.
To forget gaps would turn true outcomes into `unknown`, and a cap on contacts [kept new workers out](unconfirmed-retired-senders-block-new.md).
