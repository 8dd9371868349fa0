# A fleet that shrinks to two saves on two disks before the others have the file, and they give the old version as sure

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: S3, S4, F11
- Test: `StaleWordOfThree.TwoCopiesSaveNothingUntilMostMachinesKnowThatTheFleetHasShrunk` in tests/sim/stale_word_test.cpp
- Cost: When a fleet shrinks to one or two, a machine with the new file saves nothing until most of the earlier machines or witnesses have it, and for up to 4 s more

## How it showed

One of three machines was down, and the file that retired it had reached only m1, which saved on m0 and itself. Then m1 stopped, m0 lost its disk, and the third came back. They gave the old version as sure.

## Cause

Two copies were enough once the earlier witnesses had a route. Nothing asked whether they had the file, and without it they count on three copies. It was left of [shrunk-fleet-saves-on-two](shrunk-fleet-saves-on-two.md).

## Fix

Fewer than three copies save only once a survey has found that most of [the agreed machines](../../rules/agreed-machines.md), or of each set of witnesses in use, want no more, or the retirements are accounted for. Any conclusive survey then hears one of those. The test failed before.

**Not built:** the finder's idea, to have each receipt say how many copies its file wants. A fleet that shrinks to one machine has no receipts.
