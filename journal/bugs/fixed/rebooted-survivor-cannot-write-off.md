# After a power loss, the last machine of three never starts though the other two are written off, and nothing says what to do

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was disks and power loss
- Promises: R19
- Test: `test_the_last_of_three_boots_once_its_file_writes_off_the_others`
- Cost: none

## How it showed, and its cause

**Takes** Ordinary faults together: a power loss of all, from which two machines do not return.

**Promise** R19, and docs/reference/operations.md: "A fleet of two or three needs no recovery to give up all but one", and after a power loss, "Retire and write off one that will not return".

**Seen** Each command exits with 0 and says that the log will tell if it waits. The agent is still `waiting` 20 s later, and has logged nothing of it: 2 of 2 runs. The control (the survivor did not boot): 0 of 1.

**Cause** (read; it predicted the run) `Steward::update` reviews the file only once `context_.ready()`. That takes `Reservation::advance`, which counts most of the record's witnesses, written off in the file or not. By reading, one dead machine of two does the same.

## Fix

A witness of up to three takes an era alone if its file is not joinable, and writes off every other machine that it knows. The finder's script failed before, and holds.

Counting every write-off as a vote would be wrong. A founder that boots from an old backup behind a cut, with the present file of a fleet that has grown and given up the other two founders, would then go on alone. That takes only one lost disk.
