# `history` dates crashes and stalls by the return of the asker's agent, not by when they happened

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: L26, T22
- Test: `HealthOfAFleet.WhatHappenedBeforeTheAskersBootKeepsItsTime` in tests/sim/health_test.cpp
- Cost: none

## How it showed

With the asking agent away for 8 s, a crash was dated 8.0 s late, and a stall 7.1 s.

## Cause

An incident took the time of the change that told of it.

## Fix

The same as for [dashboard-false-all-clear](dashboard-false-all-clear.md). The test failed before the fix, and the script now holds.
