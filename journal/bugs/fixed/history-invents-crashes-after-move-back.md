# `history` invents two crashes a second for a worker that crashed, and was then moved away and back

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the core
- Promises: L25
- Test: `HealthOfAFleet.AMoveAwayAndBackInventsNoCrashAndHidesNone` in tests/sim/health_test.cpp
- Cost: a crash loop is counted afresh after a move back

## How it showed

A worker crashed three times, was moved away and back, and ran in peace. Six seconds later every machine's history had 15 to 17 crashes.

## Cause

Its agent went on reporting the crashes of the earlier stay. The incident log began a new count whenever the last crash that it knew was from another stay than the present life, and so took each repeat of that report for news.

## Fix

A new count begins only with a crash that is from another stay or boot than the last. A start in a new stay also [clears the agent's record](watch-misses-nothing-after-move-back.md).
