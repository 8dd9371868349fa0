# A backup with many workers of departed machines cannot be restored

- Rank: 2
- State: open
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: W7, W8
- Test: none
- Cost: none

## How it showed

Of 96 such states, 18 found no room on three machines, and no new worker could join afterwards.

## Cause

`restore` moves each onto its host for good, where it takes a mailbox.

## Fix

None was tried. It should hand each back to its retired machine. Until then it takes more machines, or a higher `agent_memory`.
