# Python: the manual said that a caught Ctrl-C confirms no message of a drain, but only those in hand at its start are checked

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), answers
- Promises: none (a sentence of the manual, now corrected)
- Test: `test_ctrl_c_leaves_any_message_of_a_drain_unconfirmed_and_not_only_the_first`
- Cost: none

## How it showed

A Ctrl-C came during a drain, and the loop caught it and went on. That message was `delivered`.

## Cause

The sentence read as if it held for every later message. Those are like any other: a Ctrl-C that is caught and followed by a receive counts as dealt with, as [python-callee-catches-ctrl-c](python-callee-catches-ctrl-c.md) explains.

## Fix

The manual now names the messages that are in hand at the call. To check each later one would leave the whole drain of such a loop `unknown`, with or without a Ctrl-C.

The tester also showed a cost of the check: a loop that runs each job under `asyncio.timeout` leaves the message in hand `unknown` when a signal begins the drain, and those behind it. The upgrade steps say to confirm there.

Messages are now settled explicitly, so that check is gone, and a Ctrl-C leaves any message of a drain unconfirmed.
