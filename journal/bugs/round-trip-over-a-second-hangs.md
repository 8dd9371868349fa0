# Over a round trip of more than a second, a message is never delivered and never fails

- Rank: 2
- State: open
- Found by: an independent tester (a model), fixes to the answers
- Promises: O7, M2
- Test: tests/bugs/round-trip-over-a-second-hangs.sh, expected to fail
- Cost: none

## How it showed

At 1.1 s with no loss, a message had no outcome after 30 s. The link was up, and the channel stuck as `receiver_unreachable`. At 1.4 s, workers once did not open either.

## Cause

From reading: a machine is reachable by when its last bulletin was written, which looks older by the round trip. The timeout does not run, since a route exists.

## Fix

Not tried. Reachability could go by when a bulletin arrived.
