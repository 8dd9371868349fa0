# A cut of 3 s turns 24,000 confirmed messages into `unknown`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was leads from reading
- Promises: M10, M16
- Test: `Rejecting.FarMoreThanTheTableHoldsIsExactThroughACutWithinTheTimeout` in tests/sim/rejections_test.cpp
- Cost: a reader whose table is full can stand still for `delivery_timeout` longer

## How it showed, and its cause

**Takes** An ordinary fault, while a reader works off a backlog with tens of thousands of gaps. The sender reads its outcomes all the time.

**Promise** M10, and the table of promise 4: a cut that ends within the timeout gives "None". M16, in a note under that table, allows it, so the two disagree.

**Seen** Of 60,000 confirmed and 60,000 expired, about 49,000 were `unknown`, half of each kind: 2 of 2. Control (no cut): all exact, 2 of 2.

**Cause** (read) `Gaps::advance` (src/protocol/messages/outcomes/gaps.cpp) gives up a full table's oldest ranges after 2 s in which their sender learns of none, also if it is only out of reach.

**The finder's idea for a fix** Wait `delivery_timeout` for a sender whose machine is unheard, unless other senders are held up. Or put the exception in the table's row.

## Fix

See [the rule](../../rules/wait-before-blurring.md). A cut still costs outcomes if the stopped reader holds up a third worker for 2 s.
