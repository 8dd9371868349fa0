# Messages are handed over after they expire, in a time namespace whose boot clock is behind its monotonic clock

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: M36
- Test: `Deadlines.OfExpiryHoldWhicheverClockIsAhead` in tests/runtime/deadlines_test.cpp, as `runtime.WithTheBootClockBehind`
- Cost: One more reading of the clock for each message that expires

## How it showed

In a time namespace with its boot clock set back, a message with 200 ms to live was received 1.3 s late.

## Cause

`to_time_no_later` took the boot clock never to be behind the monotonic one.

## Fix

The clamp is gone. The readings are taken again if they were over 10 µs apart, so that a lost core does not make the
expiry early. The test failed before and passes now. The script and its control hold.
