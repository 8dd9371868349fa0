# A machine that joins from the member's own host may never get in while the fleet is slow

- Rank: 2
- State: fixed
- Found by: the model that looked for the races of `cli.test_record_is_truth`
- Promises: R11
- Test: `test_a_joiner_tries_again_from_the_same_port` in tests/cli/test_record_is_truth.py
- Cost: none

## How it showed

With agents that stalled for up to 1.2 s, two joiners had not started after a minute. With syncs of up to 1.5 s too, most had not.

## Cause

The first try timed out, but its entry was made. Each further try took another free port, and so came as a stranger that wants the place of the first. That takes 3 s in which the member does not stall, and then another entry, which could time out in turn.

## Fix

A joiner takes the port that `joined-with` notes, if that is free. The test failed without that.
