# Python: a blocking `send` that succeeds is counted as refused

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: C24, P1
- Test: tests/python/test_refusals.py; `test_a_wait_for_room_is_no_refusal` in tests/cli/test_messages.py
- Cost: One more call for bindings, `Worker::count_refusals`

## How it showed

40,000 blocking sends all succeeded, and `stats().refused` was 49 to 179.

## Cause

Python waits in slices, so as to handle signals, and the library counts each slice that finds no room.

## Fix

A program that waits in slices takes over the counting of sends that found no room, by `count_refusals`. Python counts each
once, when it raises `NoRoom` or `TimedOut`. `hearsay send` had the same mistake.

A flag for "I will try again" would not do: a task that times out behind others in a line makes no attempt at all, and
had not been counted. `test_a_daemon_thread_may_be_sending_at_exit` had used the false count to learn that the channel
was full. It now waits for `NoRoom`.
