# Go: a message is received after its `Expires` if its sender was paused

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: M23, O4
- Test: `TestAnExpiryReachesCAsAMoment` in go/times_test.go, and `test_a_pause_in_a_send_does_not_put_off_the_expiry` in tests/python/test_held_up_calls.py
- Cost: a flag in the C API, and three more readings of the clock for each Go send that expires

## How it showed

A sender was paused in the middle of sends, and 12 messages were received up to 410 ms after their `Expires`.

## Cause

Go turned the moment into a span, and C added that to a later reading of the clock. Requests and Python did the same.

## Fix

Both pass a moment on `CLOCK_MONOTONIC`, by [the rule](../../rules/waits-take-nothing.md).

The tester's script still counted 3 late messages in 60 pauses. Go's `time.Now` reads the wall clock and then the monotonic one, and the script judged by the first. Once it skips a `Time` whose two readings a pause has parted, it holds in 3 of 3 runs, and still fails without the fix. Heeding the earlier reading would let a step of the wall clock expire messages.

A second copy of the script skips nothing: it judges by a wall clock that is read after `Expires` was made. It fails on the preview (3 late in 24 pauses) and holds with the fix (0 in 120), where the original still counts 1 in 60. So the original is wrong: by Go's own comparison of times, that message had not expired.
