# An agent that was held up for 0.2 s once a second failed no message, and never let go of dead machines

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: M7, M16, O1
- Test: `Stalling.AnAgentStillFailsMessagesToAWorkerThatIsNotRunning` in tests/sim/passing_trouble_test.cpp
- Cost: none

## How it showed

With the agent stopped for 0.25 s in each second, a message to a worker that was not running had no outcome after 15 s, at a timeout of 1 s.

## Cause

After a gap the agent listens for a second before it gives up on anybody, and wanted that second in one piece. So did the waits before it abandons a session or calls a disk hung.

## Fix

`Wakefulness` adds up the time that the agent has run. Until it has caught up, it judges timeouts as of the last moment since which it has run for a second. After one long gap that is the same as before.
`Stalling.AnAgentStillGivesUpOnADeadMachine` then still failed: each long stall gave a dead link a fresh 300 ms, which brought its route back. A link now gets that once until it is heard.
The test failed before the fix. The script failed before, and holds now.
