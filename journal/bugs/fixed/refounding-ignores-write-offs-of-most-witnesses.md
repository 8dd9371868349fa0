# After the loss of every disk and of most witnesses, their write-offs found the fleet only once the file is copied to every machine

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), of the operator's tools
- Promises: W8, R1
- Test: `LostWitnesses` in tests/sim/founding_test.cpp
- Cost: one more kind of record on the wire, sent only before the first entry

## How it showed

Three of five witnesses were gone for good, and were written off on one machine. Each edit said that the running fleet had taken it up, but the other agents went on waiting, and `restore` exited with 4.

## Cause

Before the first entry, each agent's fleet is its own file. The others need a majority of their own file's witnesses for an era, so they are never in reach, and [a founder that knows better](write-off-before-record-is-ignored.md) cannot help.

## Fix

An agent with no record tells which machines its file writes off, and which are its witnesses. Others pass that on. One whose own file has no majority left by those write-offs borrows the other file's witnesses, for its era and for its vote on the first entry, as if it had been given that file. Its own file and its fleet in force do not change. The machine with the edited file leads the founding, so the moves come with the entry.

It borrows nothing unless its own file has all of those witnesses in service, or if it is itself written off. So an edit that makes a witness of a new machine must still be copied, as must any other edit before the first entry. The command and the manual say so (`test_an_edit_of_a_fleet_with_no_record_says_that_it_must_reach_every_machine`).

| Option that lost | Why |
|---|---|
| Count the votes of one's own witnesses that are left | Two emptied disks, one with an old file, would take an era without the three that had replaced the others. Read, not built. `NoEraIsTakenWithoutMostOfThatFilesWitnesses` stages that |
| Borrow only three witnesses or more | Built. `fleet retire` marks no successor, so the finder's file had two, and the script still failed |

## An earlier attempt

It was built, in about 50 lines. An agent without a record sent the ids that its file writes off, on errands too. Each that heard them marked those lines of its own file as written off, and passed them on. The finder's script then held, in its one run. Two more runs, with a worker on each lost machine, restored too, but showed that a write-off cannot travel alone:

- An agent that had taken one refused the next version of its own file, since "m2 was retired and cannot come back". So it took no change of settings or addresses. That was so in both runs.
- The moves that went with the write-offs did not travel, so each such agent had workers in service on a retired machine. Where the edits were made on a machine that was no witness, the other three then had their files refused by the new record. The workers came back only by the edited file.

By reading, an id alone also cannot tell [a namesake](old-file-writes-off-namesake-machine.md), and what was heard is forgotten at a restart. The attempt was not run in the simulator, and was dropped.
