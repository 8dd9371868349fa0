# A watch drops the crashes and restarts that happened while its agent was down, and does not say `missed`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: L17
- Test: `PresenceOfAWorker.AWatchSaysWhenItHasMissedAnIncarnation` in tests/sim/presence_test.cpp
- Cost: a very quick crash loop now gives `missed` too

## How it showed

The watcher's agent was down for 4 s, while a worker elsewhere crashed and restarted three times. The watch said `restarted` once, so two incarnations were never named.

## Cause

The roster recorded one change for any newer incarnation. Only a reader that had been overrun made `missed`.

## Fix

A report counts the restarts since its machine booted. If that is more than one past the count that was known, the roster records `missed` before `restarted`. The test failed before the fix, and the script now holds.

An incarnation that nobody heard of before its machine lost power leaves no count anywhere, so no watch can tell of it.
