# The line of a retired joiner whose id was reused blocks a write-off that is made while the agent is stopped

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), who tried the last fixes of saved state and edits
- Promises: R1
- Test: `test_a_retirement_that_was_made_holds_up_no_other_once_its_id_is_reused`
- Cost: a line of 25 bytes on the disk for each such line of the file

## How it showed

`fleet retire worker` leaves a joined worker's line in the file. Once its id was reused, a retirement and write-off that were made with the local agent stopped exited with 0, and were then refused as too old, in 2 of 2 runs. `hearsay fleet show` gives a file that works.

## Cause

`may_lack_a_move` cannot tell that the retirement was made. It came with the fix of [a worse bug](rest-of-refused-file-fires-later.md).

## Fix

The machine remembers which retirements of joined workers were in the last file that it wholly took up. That file had nothing refused in it, so such a line is no ground against what is added later.

A machine that first meets the line after the id was reused still cannot tell it from one that the others refused. It refuses the file's other retirements, and its log names the cure.

| Option that lost | Why |
|---|---|
| The command deletes the line once it is in force | It does not help a file that is edited on a host with no agent, and copied |
| Take such a line for harmless | That is the worse bug again, on a machine that was away |
