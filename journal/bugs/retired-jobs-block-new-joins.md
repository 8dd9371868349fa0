# Quick jobs leave no room for the next

- Rank: 3
- State: open
- Found by: an independent tester (a model), whose part was bounds and bad input
- Promises: Y6, Y4
- Test: none
- Cost: none

## How it showed

After 26 of them, one at a time, a join waited on a machine where nothing ran.

## Cause

A retired worker's mailbox is kept for twice `delivery_timeout`.

## Fix

None was tried. One with nothing under way could go when a newcomer waits.
