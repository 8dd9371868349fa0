# A refused file that stays installed makes its retirements once it is touched, or edited while its agent is stopped

- Rank: 1
- State: open
- Found by: an independent tester (a model), who tried the last fixes of saved state and edits
- Promises: R4, S1
- Test: tests/bugs/edit-beside-stopped-agent-fires-refused-file.sh
- Cost: none

## How it showed

A file that retired m3 with its workers was refused, and the ground for that later went. An unrelated `fleet mark optional` with the agent stopped, or a bare `touch` while it ran, then retired m3 and deleted a worker's saved state, in 7 of 7 runs. Plain restarts held.

## Cause

By reading: [the fix before](rest-of-refused-file-fires-later.md) remembers a digest of the whole text. The command never reads that, and a reload ignores it.

## Left to try

Nothing was built. Remember the refused retirements themselves, and have the command read them.
