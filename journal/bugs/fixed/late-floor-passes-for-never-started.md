# Just after a cut heals, keepers that started behind it pass for never started

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), as a lead; shown in the simulator by the model that fixed it
- Promises: S4
- Test: `LateWordOfEight.AKeeperDoesNotPassForNeverStartedWhileItsFloorIsOnItsWay` in tests/sim/late_word_test.cpp
- Cost: while a listed machine has never started, each witness's answer to a survey lists those that have

## How it showed

Three machines started, saved a version and lost power, while the asker was cut off. The other agents restarted, and the cut healed. For about a second, a fetch said `empty`.

The lead named a power loss of the whole fleet. That alone does not do it, since a machine that boots gathers the witnesses' floors.

## Cause

A survey checked that the witnesses had answered, and then went by the asker's own floors. Those spread by a hop a second.

## Fix

An asker that takes any machine for never started asks the witnesses, in the same question, which have.
