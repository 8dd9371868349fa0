# Python: `leave_group`, and an open that joins, hold off Ctrl-C for 1.5 s

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the clients
- Promises: P8
- Test: `test_awaiting_a_change_of_the_fleet`, and `TestACancellationDoesNotWaitForTheAgentsAnswer`
- Cost: one more call in the C API

## How it showed, and its cause

**Takes** an ordinary fault: the agent is paused (or, by the code, slow to get a ruling from the witnesses).

**Promise** P8: each wait "ends within 100 ms of Ctrl-C, except a burst of rejections".

**Seen** Each call ended 1.4 s after the signal: 3 of 3 runs. Control (`flush`, and opening a worker that is there): 0.00 s, 2 of 2.

**Cause** (read) `Applicant::await_ruling` in src/client/applying.cpp ignores a signal, and waits out the whole lease although the binding passed a timeout of 0. `await_permit` was mended for this before (python-open-holds-off-ctrl-c).

**The finder's idea for a fix** Let bindings poll an application in steps, as `try_retire` does. By the code, an open with a new `group`, and Go's `Open` and `LeaveGroup` when their context ends, are as late.

## Fix

These waits ask the binding every 10 ms whether its caller has given up, by [the rule](../../rules/waits-take-nothing.md). Python runs its signal handlers then, and Go looks whether its context was cancelled. A deadline still lets an attempt finish, as in C++.
