# Settling one message twice, among thousands that expired, stops its channel's outcomes

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), explicit settling
- Promises: M2, M31
- Test: `Settling.ASecondSettlementDoesNothingAmongThousandsThatExpired` in tests/runtime/settling_test.cpp
- Cost: none

## How it showed

A Python receiver under `INDIVIDUAL` had 5,000 messages in hand, and one had expired before each. It rejected the first inside its `with` block, which then confirms, and confirmed the rest.
The sender got 3 outcomes of 10,000, and the receiver still had a message unsettled.

## Cause

Each dropped message began a new stretch in the table of unsettled messages. So 4,097 messages filled a table that is meant for two million, and its stretches were merged into sums, which cannot ignore a second settlement.

## Fix

A stretch goes on across messages that were dropped, within its 512 numbers. [The limit of sums](../../confirming.md) remains, but now takes unsettled messages in over 4,096 different stretches.
