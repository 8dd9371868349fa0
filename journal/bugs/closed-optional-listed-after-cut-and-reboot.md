# A machine that missed an optional worker's last run lists it as silent once its home has rebooted, though it closed

- Rank: 3
- State: open
- Found by: an independent tester (a model), who tried [the fix for `presence`](fixed/previous-is-presences-current.md)
- Promises: A18
- Test: `UnseenRun.OfAnOptionalWorkerThatClosedLeavesItExcused`, which is expected to fail
- Cost: none

## How it shows

While one machine is cut off, or its agent is down, an optional worker runs and closes, and then its home reboots. The first machine lists it as `never_started`, and the others excuse it. By reading, that lasts until the worker next starts, or that machine boots.

## Cause

Other machines pass on that the incarnation started, but not how it ended, and its home has forgotten. An end that nobody here saw may be a crash, so it is not excused.

Before that fix, only a run that had sent a message showed this.

## Why that fix stays

We built the tree without it. The closed worker is then excused, but so is one that crashed in the same run, which a reliable `silent` must list: `UnseenRun.OfAnOptionalWorkerThatCrashedLeavesItSilent` fails. That is the worse answer.

## Left to try

Add "closed" to the word of the newest incarnation in an extract, and keep it with the standings. That changes the wire and the view, and the find came too late for it.
