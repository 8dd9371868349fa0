# Four of seven machines vouch for nothing even after two of the others are written off

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: S9
- Test: `LookalikesOfSeven.FourVouchAgainOnceOneOfTheOtherThreeIsWrittenOff` in tests/sim/agreed_machines_test.cpp
- Cost: none

## How it showed

Three of seven machines were down, and two of those were retired and written off. With four of five up, no fetch was sure.

## Cause

[The rule for four of seven](../five-of-seven-cannot-save.md) allows for two clones, and went on doing so until the retirements were accounted for.

## Fix

A disk that is written off is one of the two that may be lost, so a plain majority then vouches. The test fails without that.

Adding machines does not end the rule, and must not: the other five may be saving behind a cut whatever this side adds.
