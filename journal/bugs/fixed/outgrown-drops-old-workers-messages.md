# A machine with no room for new worker ids dropped messages between old workers, though no new one had ever run

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to messages
- Promises: O7, R8
- Test: `Outgrown.IdsThatNobodyHasHeardOfKeepNoMessageOut` in tests/sim/turnover_test.cpp
- Cost: none

## How it showed

With a full run folder, another machine's file added the id 1,000. All 67 messages of a busy sender there ended `unknown`.

## Cause

A row was judged by its length, which is that of its machine's fleet, and not by what it knows.

## Fix

A row that is too long is cut to fit, if that loses nothing. The test failed before the fix. The script failed before, and holds now.
