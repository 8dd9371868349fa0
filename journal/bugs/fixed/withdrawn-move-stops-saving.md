# A move that reached one machine and was taken back stops that worker's saves for good, in silence, through any rolling restart

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to saved state
- Promises: S16
- Test: `Moved.AMoveStandsThoughItsOnlyFileIsTakenBack` and `Moved.AMoveThatTheRecordNeverMadeLeavesNoTrace`
- Cost: A move needs the witnesses

## How it showed

A file that moved a worker reached one machine, which was then restarted with the old one. The worker never saved again, and nothing said why.

## Cause

Agents pass on every move that they have heard of, and nothing lowers it.

## Fix

Only the record moves a worker, so a move is made everywhere or nowhere. The argument below assumed that only files say whose a move is.

## Why it was thought impossible

None is possible. The first argument was that the new home might be cut off, which does not fit the script: there every machine answers. This one does.

- A: the file reaches m4 alone, and is taken back.
- B: it also reaches the new home, which is cut off just then. The worker starts there, with a number that has one more move. That machine then boots from a backup with the old file.

Afterwards every disk and every agent is the same in both. If the old home starts the worker by its file in A, it does so in B, and the number falls with one disk rolled back, against promise 3. Nor can it count a move of its own: the operator's next `fleet move` would give another machine the same count, and [the fence](../../rules/moves-is-a-fence.md) could not part the two. Only a file can say whose that move is.

The worker is evicted, and its machine logs the cause and the cure. The test shows both.

**Checked by a second model: it holds,** as long as numbers may not fall. A survey could show that the other stay never saved, but not that it never started, and promise 3 is about starts. A third way fails too: if the old home took the higher count with a new era, the next real move would have that count as well, and only clocks would order the two. The manual does not allow the step: `fleet check --after` refuses the old file.
