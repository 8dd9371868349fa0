# After the loss of every disk and of most witnesses, their write-offs found the fleet only once the file is copied to every machine

- Rank: 2
- State: open
- Found by: an independent tester (a model), of the operator's tools
- Promises: W8, R1
- Test: tests/bugs/refounding-ignores-write-offs-of-most-witnesses.sh
- Cost: none

## How it showed

Three of five witnesses were gone for good, and were written off on one machine. Each edit said that the running fleet had taken it up, but the other agents went on waiting, and `restore` exited with 4.

## Cause

Before the first entry, each agent's fleet is its own file. The others need a majority of their own file's witnesses for an era, so they are never in reach, and [a founder that knows better](write-off-before-record-is-ignored.md) cannot help.

## Fix

Only the false word is fixed. An edit of a fleet with no record says that the file must reach every machine, as do the obstacle's text and the manual (`test_an_edit_of_a_fleet_with_no_record_says_that_it_must_reach_every_machine`). That cures it.

## A failed attempt

It was built, in about 50 lines. An agent without a record sent the ids that its file writes off, on errands too. Each that heard them marked those lines of its own file as written off, and passed them on. The finder's script then held, in its one run. Two more runs, with a worker on each lost machine, restored too, but showed that a write-off cannot travel alone:

- An agent that had taken one refused the next version of its own file, since "m2 was retired and cannot come back". So it took no change of settings or addresses. That was so in both runs.
- The moves that went with the write-offs did not travel, so each such agent had workers in service on a retired machine. Where the edits were made on a machine that was no witness, the other three then had their files refused by the new record. The workers came back only by the edited file.

By reading, an id alone also cannot tell [a namesake](old-file-writes-off-namesake-machine.md), and what was heard is forgotten at a restart. The attempt was not run in the simulator, and was dropped.

It is no counter-example: to take all the entries of the other file would do what the manual's copy does, and may well be safe. That needs a way to send a whole file before there is a record, and a rule for which of two files wins.
