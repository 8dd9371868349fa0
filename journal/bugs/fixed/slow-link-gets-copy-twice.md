# A copy of published state that took over 2 s to cross a link was sent again

- Rank: 3
- State: fixed
- Found by: a reviewer (a model), by reading
- Promises: S11
- Test: `SlowCopies.AreSentOnce` in tests/sim/slow_copies_test.cpp
- Cost: none

## How it showed

In the simulator, one version for two keepers behind a narrow link took three copies.

## Cause

After 2 s with no receipt the agent sent an offer. That went by the small lane, overtook the copy, and was told that the version was lacking.

## Fix

An offer follows an unanswered copy down its lane, as [a channel's question](../../rules/the-question-repairs-a-drop.md) does. The test failed before the fix.
