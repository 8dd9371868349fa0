# A new machine opens a worker that the record lacks, if its file moves that worker there

- Rank: 1
- State: fixed
- Found by: the simulator, with seed 941006387 on 194552ac
- Promises: M1
- Test: `BeforeItsEntry.AWorkerThatAFileMovesToANewMachineWaitsForTheRecord`
- Cost: none

## How it showed

A machine was added to a fleet of one, with a worker for the old machine. It started first, and got a record that had neither. Behind a cut, its file then moved the worker to it, and it opened the worker. The old machine got the earlier file, and opened it too.

## Cause

A worker of the file that an agent began with stays in force while the record lacks it, and follows that file's edits. `Handovers` held such a worker only while there was no record at all.

## Fix

It holds any worker that no record places, unless that was let run already.
