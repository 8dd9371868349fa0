# Two halves of the witnesses that each retire one of the other both have a majority

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), breaking fixes, as a lead
- Promises: S3, S4
- Test: `LookalikesWithFourWitnesses.HalvesThatEachRetireAWitnessSplitNoFleet` in tests/sim/agreed_machines_test.cpp
- Cost: With half of the witnesses dead, a change of one helps only while most machines run

## How it showed

On the simulator's rig, five machines with four witnesses were cut, with two witnesses on each side. Each side retired a witness of the other. One added machines, moved a worker and saved. The other gave the old version as sure.

## Cause

Half of the earlier witnesses were enough across a single change. That holds for one line of files, and here there were two.

## Fix

Half is enough only together with most of [the agreed machines](../../rules/agreed-machines.md), which only one side has. The test failed before.

**A wrong first try** asked for most of the earlier witnesses to be in reach. Then a fifth witness no longer helped while two of four were down, which an older test demands.
