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

For one file to be enough, agents without a record would have to take write-offs from each other's files. That was not attempted.
