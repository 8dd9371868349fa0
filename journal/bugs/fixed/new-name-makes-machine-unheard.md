# `silent` calls a machine unheard when word of its worker overtakes its roll

- Rank: 2
- State: fixed
- Found by: the benchmark, on 125 real machines
- Promises: none
- Test: `EarlyWord.*` and `EarlyStamp.ASuccessorBegan*` in tests/sim/early_word_test.cpp
- Cost: none

## How it showed

Under churn, one poll in seven listed a worker with a new name as `machine_unheard`. One in a reused column stayed so until it opened. So did a successor, while the asker knew it only by hearsay.

## Cause

The record and messages can both be quicker than a roll. A worker that no roll had named was taken to be on a machine that is not heard.

## Fix

What a roll lacks had not started by its machine's last beat. [The journal](../../unusable-polls.md) has the limits of that rule.
