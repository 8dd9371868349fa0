# A worker that is moved away and back can make its saved log unreadable

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `TwoHistories.MakeNoCopyOfAHeadThatSpansBoth` and `MovedBackLog.*` in tests/sim/log_histories_test.cpp
- Cost: none

## How it showed

With the steps of [old-ring-commit-is-saved-unreadable](old-ring-commit-is-saved-unreadable.md) among four machines, the rewrite was never saved, and every later read and successor got `io`.

## The cause

The worker's machine admitted a head over two histories. It was trimmed, so that machine dropped the saved head, and gave the new one to every reader.

## The fix

Those of that bug, and of [the claim](moved-back-worker-gets-old-ring.md).
