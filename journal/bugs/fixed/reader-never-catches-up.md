# After one short pause, a reader on a one-core machine fell behind for ever

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), known
- Promises: O5
- Test: `PassingTrouble.AReaderThatIsBehindDoesNotWakeItsAgentForEachMessage` in tests/sim/passing_trouble_test.cpp
- Cost: room that a reader frees is granted up to 1 ms later, unless it is a quarter of the inbox or all of it

## How it showed

60 senders sent 24,000 messages a second to a reader that needed half of its core. After a pause of 2 s its agent took 23,000 turns a second, and the reader was 6 to 13 s behind after 20 s.

## Cause

While any sender waited for room, each `receive` rang for the agent, which outranks the reader. Each such turn sent a small grant.

## Fix

The agent keeps looking by its timer, and the worker rings only once it has freed a quarter of its inbox, or emptied it.
That alone left 5,500 turns a second, and the reader still 1.7 to 2.0 s behind: a grant was a thirty-second of a 64 KiB ring, or seven messages. While the machine has no CPU left, a grant is now at least an eighth of a small ring.
The test failed before the fix. The script failed before, and holds now: 0.09 s behind. The test covers the wake-ups, and only the script the size of grants.
