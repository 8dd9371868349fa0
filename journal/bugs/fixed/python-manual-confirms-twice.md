# Python MANUAL: a large batch with expired messages blocks the channel's outcomes for good, and confirmed messages end `unknown`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: M10, M2, P14
- Test: `test_a_batch_with_many_gaps_is_confirmed_message_by_message` in tests/python/test_batches.py
- Cost: none

## How it showed

A `MANUAL` batch with over 4,096 gaps was confirmed message by message. The sender heard of none, and of all as
`unknown` at the close.

## Cause

Each id was confirmed natively once to check it and once in its run. Past 4,096 stretches the native worker keeps sums,
which a second removal spoils.

## Fix

The id is checked against the newest that was received, and each message leaves its run just as it is confirmed. Under
`AUTOMATIC`, `confirm` takes the message out of the hand. The test failed before and passes now. The script and its
control hold.
