# Both halves of an even cut are reliable, and list each other's workers

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), as an operator
- Test: `EvenCut`, and the simulator's `two sides`
- Cost: if exactly half of the machines die, with most witnesses among them, the rest are only `reliable_in_view`

## How it showed

Eight machines were cut four against four. The manual says to replace workers on a reliable answer, and the rule was "at least half".

## Fix

At exactly half, the side with more witnesses is reliable, and at a tie of those the side with the first. That side can change the record, so it can act on what it sees. A fleet of two keeps both, or it could not report the loss of its first machine.

| Option | Why not |
|---|---|
| More than half | A fleet in two equal zones would have no reliable answer after losing either |
| The lowest machine breaks the tie | It can pick the side that cannot move a worker |
| Always ask for most witnesses too | Three lost machines of a thousand would end all reliable answers |

Only the last is exact when the fleet changes during the cut. As it is, a lesser side that has most witnesses can add or retire machines until it is the greater side of its own fleet, while the other counts by the old one. The other cannot change the record, so it cannot move a worker. The check compares only machines that agree on the fleet.
