# The line of a retired joiner whose id was reused blocks a write-off that is made while the agent is stopped

- Rank: 3
- State: open
- Found by: an independent tester (a model), who tried the last fixes of saved state and edits
- Promises: R1
- Test: tests/bugs/old-retirement-line-blocks-write-off.sh
- Cost: none

## How it showed

`fleet retire worker` leaves a joined worker's line in the file. Once its id was reused, a retirement and write-off that were made with the local agent stopped exited with 0, and were then refused as too old, in 2 of 2 runs. `hearsay fleet show` gives a file that works.

## Cause

By reading: `may_lack_a_move` cannot tell that the retirement was made. It came with the fix of [a worse bug](rest-of-refused-file-fires-later.md).

## Left to try

Nothing was built. The command could warn of such lines when it has no agent.
