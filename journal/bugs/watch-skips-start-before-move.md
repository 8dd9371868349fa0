# A watch drops a start, with no `missed`, if the worker then moved or its machine rebooted

- Rank: 3
- State: open
- Found by: an independent tester (a model), knowledge and answers
- Promises: A19
- Test: none yet
- Cost: none

## How it showed

A worker restarted and then moved during a cut, and the watch gave one `restarted` for both starts.

## Cause

A skipped start shows in the count of restarts, which begins again with each stay and boot.

## Fix

Not tried. A start would have to name its predecessor, which a booted machine does not know. The other way is to say `missed` whenever a new stay or boot follows a time in which the watcher's own machine was out of touch.
