# A pledge stands again once the machine that ended it is retired, and `fetch` says `empty`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: S3, S4
- Test: `StaleWordOfSix.APledgeStaysEndedWhenTheMachineThatEndedItIsRetired` in tests/sim/stale_word_test.cpp
- Cost: Each retirement that is accounted for has pledges made again, and ends a set of three or more leavers

## How it showed

Two holders of a pledge were paused, and a third machine ended it. That one was retired and stopped. The maker then saved with the machines that it had shunned, and lost its copies while those were down. It caught up by the stale pledge, and a fetch said `empty`.

## Cause

The word of one machine ends a pledge because every later survey hears or misses that machine. One whose retirement is accounted for is not missed.

## Fix

A pledge says how many retirements were accounted for, and stands only while its holder knows of no more. The asker's question tells the holder. The test failed before.

[Leavers](../../rules/leavers-hold-nothing-alone.md) join by pledges, so a set of three or more ends then too. That case was found by reading, and has no test.

**Not built:** the finder's idea, to check the pledge against what the maker shuns. A maker that has booted no longer knows.
