# A move that reached one machine and was taken back stops that worker's saves for good, in silence, through any rolling restart

- Rank: 3
- State: impossible
- Found by: an independent tester (a model), fixes to saved state
- Promises: S16
- Test: tests/bugs/withdrawn-move-stops-saving.sh, expected to fail; `Moved.AMoveThatWasTakenBackIsLoggedAndEndsWithAsManyMoves` in tests/sim/moved_workers_test.cpp
- Cost: A file that was taken back still evicts the worker that it moved

## How it showed

A file that moved a worker reached one machine, which was then restarted with the old one. The worker never saved again, and nothing said why.

## Cause

Agents pass on every move that they have heard of, and nothing lowers it.

## Fix

None is possible: a move that was taken back looks like one whose new home is cut off. The worker is now evicted, and its machine logs the cause and the cure. See [the rule](../rules/moves-is-a-fence.md). The test shows the log and the cure.
