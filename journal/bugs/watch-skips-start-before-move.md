# A watch drops a start, with no `missed`, if the worker then moved or its machine rebooted

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A19
- Test: `PresenceOfAWorker.AWatchSaysWhenItHasMissedTheLastStartBeforeABootOrAMove` and `AWatchSaysSoWhenAnOldHomeTellsLateOfAStartBehindItsCut`
- Cost: 8 bytes an id in an agent. After its machine was out of touch, a watch can say `missed` though it missed nothing

## How it showed

A worker restarted and then moved during a cut, and the watch gave one `restarted` for both starts.

## Cause

A skipped start shows in the count of restarts, which begins again with each stay and boot.

## Fix

The end of a count is never told. So a start in a new count comes with `missed` if, since the worker last showed life, the watcher's machine has heard no majority, or its agent was away for a second. An old home that tells late of a start in between gives `missed` too.

A start that no other machine ever hears of, because its machine is cut off and then reboots, is still not told. Only `missed` at every reboot would cover that, and it would say nothing that `restarted` does not.
